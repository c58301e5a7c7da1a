"""Submission through a node that has no lane."""

import subprocess
from pathlib import Path

from api_node import is_ready
from devnet_process import find_program, run_devnet, wait_until
from ports import find_free_port
from qledger import Client, SecretKey, Settled, Transfer

CONFIGURATION = """
version = 1
genesis_path = "genesis.json"
genesis_checkpoint_path = "genesis.checkpoint"
key_path = "observer.key"
data_dir = "observer"
network.listen_address = "127.0.0.1:0"
api.listen_address = "127.0.0.1:{port}"
"""


def test_transfers_through_an_observer_settle(tmp_path: Path) -> None:
    with run_devnet(tmp_path, "--block-interval-ms=200") as devnet:
        observer_key = SecretKey.generate_key()
        observer_key.write_file(tmp_path / "observer.key")
        (tmp_path / "observers.txt").write_text(f"observer {observer_key.public_key.hex()}\n")
        account, key = devnet.open_funded_account()
        port = find_free_port()
        (tmp_path / "observer.toml").write_text(CONFIGURATION.format(port=port))
        url = f"http://127.0.0.1:{port}"
        with subprocess.Popen([find_program("qledger"), "node", "run", "--config", tmp_path / "observer.toml"]) as node:
            try:
                wait_until(lambda: is_ready(url))
                with Client(devnet.genesis, [url]) as client:
                    transactions = client.sign_transactions(key, account, [Transfer(1, 1)] * 5000)
                    assert {type(outcome) for outcome in client.submit_transactions(transactions)} == {Settled}
            finally:
                node.kill()
