"""A node that lacks a final block does not make a client refuse an order (K33)."""

from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
from mock_network import HttpResponse, Request
from proxy_node import ProxyFactory, ProxyNode
from test_order_outcomes import GROUP_SEND, TRANSFER, create_order

from devnet_process import run_devnet, wait_until
from polling import SETUP_TIMEOUT_S
from qledger import RotateKey, SecretKey, Settled
from qledger.devnet import Devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("lagging") / "net", "--block-interval-ms=100") as devnet:
        yield devnet


def create_lagging_node(devnet: Devnet, create_proxy: ProxyFactory, *accounts: int) -> ProxyNode:
    """It repeats its present answers until a read of an account asks for the barrier."""
    with httpx.Client(base_url=f"{devnet.urls[0]}/v1/", trust_env=False, timeout=SETUP_TIMEOUT_S) as http:
        with devnet.create_client() as client:
            min_height = client.get_latest_header().height
        path = f"blocks/latest?min_height={min_height}"
        wait_until(lambda: http.get(path).is_success, SETUP_TIMEOUT_S)
        responses = {"blocks/latest": http.get(path)}
        for account in 0, *accounts:
            responses[f"accounts/{account}"] = http.get(f"accounts/{account}?proof=true&min_height=0")

    def repeat_answer(request: Request) -> HttpResponse | None:
        if request.path.startswith("accounts/") and "min_height" not in request.query:
            responses.clear()
        response = responses.get(request.path)
        return None if response is None else HttpResponse(response.status_code, response.content)

    return create_proxy(devnet.urls[0], on_request=repeat_answer)


def predict_account_id(devnet: Devnet) -> int:
    return create_order(devnet).sender + 1


@pytest.mark.bug(3401)
@pytest.mark.parametrize("command_line", [TRANSFER, GROUP_SEND], ids=["transfer", "group"])
def test_command_sends_from_a_new_account(
    devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path, command_line: str
) -> None:
    proxy = create_lagging_node(devnet, create_proxy, predict_account_id(devnet))
    order = create_order(devnet)
    assert order.run_command(f"{command_line} --timeout={SETUP_TIMEOUT_S}", order.write_files(tmp_path), proxy) == 0


@pytest.mark.bug(3401)
def test_command_sends_with_a_new_key(devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path) -> None:
    order = create_order(devnet)
    proxy = create_lagging_node(devnet, create_proxy, order.sender)
    old_key, order.key = order.key, SecretKey.generate_key()
    with devnet.create_client() as client:
        rotation = client.sign_transaction(old_key, order.sender, RotateKey(order.key.public_key))
        assert isinstance(client.submit_transaction(rotation), Settled)
    assert order.run_command(f"{TRANSFER} --timeout={SETUP_TIMEOUT_S}", order.write_files(tmp_path), proxy) == 0


@pytest.mark.bug(3401)
def test_sdk_prepares_a_group_of_a_new_account(devnet: Devnet, create_proxy: ProxyFactory, tmp_path: Path) -> None:
    proxy = create_lagging_node(devnet, create_proxy, predict_account_id(devnet))
    order = create_order(devnet)
    with order.create_client(proxy, timeout_s=SETUP_TIMEOUT_S, directory=tmp_path) as client:
        assert len(client.prepare_group(order.build_group())) == 2
