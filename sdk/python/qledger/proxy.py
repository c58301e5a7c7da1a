"""The HTTP proxy through which a connection to a node is tunnelled, from `https_proxy` and `no_proxy`."""

import ipaddress
from base64 import b64encode
from typing import NamedTuple
from urllib.parse import SplitResult, unquote, urlsplit
from urllib.request import getproxies, proxy_bypass


class Proxy(NamedTuple):
    host: str
    port: int
    headers: dict[str, str]


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def find_proxy(node: SplitResult) -> Proxy | None:
    url = getproxies().get("https")
    if not url or node.scheme != "https" or is_loopback(node.hostname or "") or proxy_bypass(node.netloc):
        return None
    proxy = urlsplit(url if "://" in url else f"http://{url}")
    if proxy.scheme != "http" or not proxy.hostname:
        # The value may hold a password.
        raise ValueError("https_proxy is not http://[USER:PASSWORD@]HOST[:PORT]")
    headers = {}
    if proxy.username:
        credentials = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}"
        headers["Proxy-Authorization"] = f"Basic {b64encode(credentials.encode()).decode()}"
    return Proxy(proxy.hostname, proxy.port or 80, headers)
