"""The API behind nginx's default proxy settings, and under its ecosystems' conformance tools."""

import json
import subprocess
import sys
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import httpx
import openapi_spec_validator
import pytest

from api_node import is_ready
from devnet_process import find_program, require_program, run_command, run_devnet, wait_until
from lag_refusals import repeating_client
from ports import find_free_port
from qledger import Client, Receipt, Settled, Transfer
from qledger.devnet import Devnet
from qledger.stream import Cursor

# One process, with every path in the prefix directory. `proxy_pass` is the only proxy setting.
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy;
  fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream qledger_nodes {{ server {node_address}; }}
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://qledger_nodes; }} }}
}}
"""
# 1.2 MB of signed transactions, which exceeds nginx's limit on one body.
TRANSFER_COUNT = 7000
# Their ids exceed nginx's limit on a request line.
MANY_ACCOUNTS = [1, *range(30_000_000, 30_001_023)]


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("devnet"), "--block-interval-ms=300") as devnet:
        devnet.open_funded_account()
        yield devnet


@pytest.fixture
def short_wait_devnet(tmp_path: Path) -> Iterator[Devnet]:
    """Generated requests wait for arbitrary heights and ids. These limits also bound each read barrier."""
    settings = ["--set=api.limits.min_height_timeout_ms=200", "--set=api.limits.max_wait_ms=500"]
    with run_devnet(tmp_path / "net", "--block-interval-ms=300", *settings) as devnet:
        devnet.open_funded_account()
        yield devnet


@pytest.fixture
def proxy_url(devnet: Devnet, tmp_path: Path) -> Iterator[str]:
    port = find_free_port()
    node_address, url = devnet.urls[0].removeprefix("http://"), f"http://127.0.0.1:{port}"
    (tmp_path / "nginx.conf").write_text(NGINX_CONFIGURATION.format(node_address=node_address, port=port))
    with subprocess.Popen([require_program("nginx"), "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            wait_until(lambda: is_ready(url))
            yield url
        finally:
            process.kill()


def fetch_path(url: str, path: str) -> httpx.Response:
    return repeating_client.get(url + path).raise_for_status()


def test_every_read_works_behind_nginx(proxy_url: str) -> None:
    genesis_time_ms = fetch_path(proxy_url, "/v1/blocks/0").json()["time_ms"]
    queries = {
        "/v1/height": f"?time_ms={genesis_time_ms}",
        "/v1/accounts/1/balance": "?height=1",
        "/v1/ancestry": "?heights=1,2",
    }
    for path, methods in fetch_path(proxy_url, "/v1/openapi.json").json()["paths"].items():
        path = path.replace("transactions/{id}", f"transactions/{'0' * 64}")
        path = path.replace("{id}", "1").replace("{height}", "1")
        path += queries.get(path, "")
        if "get" in methods and path != "/v1/stream" and "{" not in path:
            fetch_path(proxy_url, path)
    assert "qledger" in fetch_path(proxy_url, "/").text


@pytest.mark.parametrize(("method", "body"), [("GET", None), ("POST", {"accounts": MANY_ACCOUNTS})])
def test_nginx_does_not_buffer_the_stream(proxy_url: str, method: str, body: object) -> None:
    with repeating_client.stream(method, f"{proxy_url}/v1/stream", json=body, timeout=10) as response:
        assert "event: block" in response.raise_for_status().iter_lines()


def test_member_exports_work_behind_nginx(devnet: Devnet, proxy_url: str) -> None:
    run_command(devnet, "membership", "propose", "member", "bank", "--account=10")
    run_command(devnet, "account", "join", "12", "--member=1")
    assert fetch_path(proxy_url, "/v1/members/1/balances?format=csv").text.split()[1] == "12,1000000000,0,1"
    with repeating_client.stream("GET", f"{proxy_url}/v1/members/1/stream?after_height=0", timeout=30) as stream:
        assert json.loads(next(filter(None, stream.iter_lines())))["kind"] == "join_member"
    with Client(devnet.genesis, [proxy_url]) as client:
        assert list(client.cutoff.get_member_snapshot(1, client.get_latest_header().height).balances) == [12]


def test_sdk_works_behind_nginx(devnet: Devnet, proxy_url: str) -> None:
    account, key = devnet.open_funded_account()
    with Client(devnet.genesis, [proxy_url]) as client:
        cursor = Cursor(client.get_latest_header().height + 1)
        outcomes = client.submit_transactions(client.sign_transactions(key, account, [Transfer(1, 1)] * TRANSFER_COUNT))
        assert {type(outcome) for outcome in outcomes} == {Settled}
        assert any(isinstance(event, Receipt) for event in client.stream_receipts(MANY_ACCOUNTS, cursor))


def test_pay_and_bench_work_behind_nginx(devnet: Devnet, proxy_url: str, tmp_path: Path) -> None:
    def run_qledger(*arguments: str) -> str:
        connection = [f"--node={proxy_url}", f"--genesis={devnet.directory / 'genesis.json'}"]
        return subprocess.check_output([find_program("qledger"), *arguments, *connection], cwd=tmp_path, text=True)

    account, key = devnet.open_funded_account(100_000_000)
    key.write_file(tmp_path / "account.key")
    rows = "".join(f"{amount},2,{amount}\n" for amount in range(1, TRANSFER_COUNT + 1))
    (tmp_path / "batch.csv").write_text(f"id,to,amount\n{rows}")
    total = sum(range(TRANSFER_COUNT + 1))
    batch = ["--batch-id=b", f"--created-at={datetime.now(UTC).isoformat()}"]
    run_qledger("pay", "batch.csv", *batch, f"--from={account}", "--key=account.key", f"--total={total}")
    (tmp_path / "trace.csv").write_text("0,0,3,4,1,\n" * TRANSFER_COUNT)
    assert json.loads(run_qledger("bench", "--trace=trace.csv", "--json"))["settled"] == TRANSFER_COUNT


def test_metrics_pass_promtool(devnet: Devnet) -> None:
    subprocess.run(
        [require_program("promtool"), "check", "metrics"],
        input=fetch_path(devnet.urls[0], "/metrics").content,
        check=True,
    )


def test_openapi_document_is_valid(devnet: Devnet) -> None:
    openapi_spec_validator.validate(fetch_path(devnet.urls[0], "/v1/openapi.json").json())


def test_api_passes_schemathesis(short_wait_devnet: Devnet, tmp_path: Path) -> None:
    program, config_path = Path(sys.executable).with_name("schemathesis"), Path(__file__).with_name("schemathesis.toml")
    command = [str(program), f"--config-file={config_path}", "run", f"{short_wait_devnet.urls[0]}/v1/openapi.json"]
    # A stream's response never ends.
    command += ["--exclude-path=/v1/stream", "--max-examples=15", "--generation-deterministic", "--workers=1"]
    subprocess.run(command, cwd=tmp_path, check=True)
