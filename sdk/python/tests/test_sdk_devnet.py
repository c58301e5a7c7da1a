"""The SDK against real node processes."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import venv
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from itertools import islice
from pathlib import Path

import pytest

from devnet_process import REPOSITORY, run_command, run_devnet, wait_until
from qledger import (
    ApiError,
    Client,
    Cursor,
    Expired,
    OpenAccount,
    OutcomeUnknown,
    Receipt,
    Refused,
    Rejected,
    RotateKey,
    SecretKey,
    Settled,
    Transaction,
    Transfer,
    sign_transaction,
)
from qledger.devnet import Devnet

FAST_BLOCKS = "--block-interval-ms=200"


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", FAST_BLOCKS) as devnet:
        yield devnet


@pytest.fixture
def client(devnet: Devnet) -> Iterator[Client]:
    with devnet.create_client() as client:
        yield client


def test_transfer_settles_once(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(500)
    transaction = client.sign_transaction(
        key, account, Transfer(1, 120), reference=b"invoice 00000042", created_at=datetime.now(UTC)
    )
    outcome = client.submit_transaction(transaction)
    assert isinstance(outcome, Settled)
    assert (outcome.receipt.sender_balance, outcome.receipt.reference) == (380, b"invoice 00000042")
    assert client.submit_transaction(Transaction(client.chain_id, transaction.data)) == outcome
    assert client.wait_for_outcome(transaction.id) == outcome
    assert client.get_account(account).balance == 380


def test_rejections_refusals_and_missing_account(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(5)
    overdraft = client.sign_transaction(key, account, Transfer(1, 6))
    corrupted = Transaction(client.chain_id, overdraft.data[:8] + b"\x01" + overdraft.data[9:])
    rejected, refused, unknown = client.submit_transactions(
        [overdraft, corrupted, client.sign_transaction(key, 1, Transfer(2, 1))]
    )
    assert isinstance(rejected, Rejected) and rejected.receipt.reason == "insufficient_funds"
    assert isinstance(refused, Refused) and refused.code == "invalid_signature"
    assert isinstance(unknown, OutcomeUnknown) and "wrong_key" in unknown.reason
    with pytest.raises(ApiError, match="not_found"):
        client.get_account(4_000_000)


def test_open_account_and_rotate_key(devnet: Devnet, client: Client, tmp_path: Path) -> None:
    account, key = devnet.open_funded_account()
    new_key = SecretKey.generate_key()
    opened = client.submit_transaction(client.sign_transaction(key, account, OpenAccount(new_key.public_key, 7)))
    assert isinstance(opened, Settled) and opened.receipt.recipient is not None
    assert client.get_account(opened.receipt.recipient).balance == 7
    rotation = client.sign_transaction(key, account, RotateKey(new_key.public_key))
    assert isinstance(client.submit_transaction(rotation), Settled)
    new_key.write_file(tmp_path / "new.key")
    run_command(devnet, "transfer", f"--from={account}", "--to=1", "--amount=1", f"--key={tmp_path / 'new.key'}")


@pytest.mark.parametrize("node_count", [1, 4])
def test_expiry(devnet: Devnet, node_count: int) -> None:
    account, key = devnet.open_funded_account()
    with Client(devnet.genesis, devnet.urls[:node_count]) as client:
        created_at = datetime.now(UTC) - timedelta(hours=1)
        transaction = sign_transaction(client.chain_id, key, account, Transfer(1, 1), created_at=created_at)
        assert client.submit_transaction(transaction) == client.cancel_transaction(key, transaction) == Expired()
        damaged = Transaction(client.chain_id, transaction.data[:32] + bytes(16) + transaction.data[48:])
        assert isinstance(client.submit_transaction(damaged), Refused)


def test_batch_statement_and_resumed_stream(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account()
    cursor, transfer_count = Cursor(client.get_account(account).height + 1), 10_000
    outcomes = client.submit_transactions(client.sign_transactions(key, account, [Transfer(2, 1)] * transfer_count))
    receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Settled)]
    expected = sorted(receipts, key=lambda receipt: receipt.sender_entry_count)
    assert len(expected) == transfer_count
    assert [entry.receipt for entry in client.iterate_statement(account, after_entry=1)] == expected

    def read_receipts(cursor: Cursor, count: int) -> list[Receipt]:
        events = client.stream_receipts([account], cursor)
        return list(
            islice((event for event in events if isinstance(event, Receipt) and event.kind == "transfer"), count)
        )

    first = read_receipts(cursor, 77)
    assert first + read_receipts(Cursor(first[-1].height, first[-1].index + 1), transfer_count - 77) == expected


def test_membership_transition_failover_and_halt(tmp_path: Path) -> None:
    with run_devnet(
        tmp_path / "net", FAST_BLOCKS, "--validators=8", "--stake=flat=25,sharded=25,paged=25,tree=25"
    ) as devnet:
        account, key = devnet.open_funded_account()
        process_ids = [node["pid"] for node in json.loads((devnet.directory / "devnet.json").read_text())["nodes"]]
        run_command(devnet, "swap", "--validators=0", "--to=sharded")
        with devnet.create_client() as client:
            wait_until(
                lambda: client.get_latest_header().height > 0 and client._components.chain.get_latest_epoch() > 0
            )
            os.kill(process_ids[0], signal.SIGKILL)
            assert isinstance(client.submit_transaction(client.sign_transaction(key, account, Transfer(1, 1))), Settled)
            transaction = client.sign_transaction(key, account, Transfer(1, 2))
            try:
                for process_id in process_ids[5:]:
                    os.kill(process_id, signal.SIGSTOP)
                with Client(devnet.genesis, devnet.urls, timeout_s=2) as short_timeout_client:
                    assert isinstance(short_timeout_client.submit_transaction(transaction), OutcomeUnknown)
            finally:
                for process_id in process_ids[5:]:
                    os.kill(process_id, signal.SIGCONT)
            assert isinstance(client.submit_transaction(transaction), Settled)
            assert client.get_account(account).balance == 1_000_000 - 3


def test_state_is_shared_with_the_commands(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with run_devnet(tmp_path / "net", FAST_BLOCKS) as devnet:
        run_command(devnet, "swap", "--validators=0", "--to=sharded")
        with devnet.create_client() as client:
            wait_until(
                lambda: client.get_latest_header().height > 0 and client._components.chain.get_latest_epoch() > 0
            )
        # The command loads the SDK's files first, and then writes its own into an empty directory.
        for state_directory in (os.environ["XDG_STATE_HOME"], str(tmp_path / "state")):
            monkeypatch.setenv("XDG_STATE_HOME", state_directory)
            run_command(devnet, "transfer", "--from=1", "--to=2", "--amount=1")
            with devnet.create_client() as later_client:
                assert later_client.verified_height > client.verified_height
                assert later_client._components.chain.get_latest_epoch() == 1


def test_installed_wheel_runs_readme_example(devnet: Devnet, tmp_path: Path) -> None:
    source_directory = shutil.copytree(REPOSITORY / "sdk/python", tmp_path / "source")
    subprocess.run([sys.executable, "-m", "build", "--wheel", "--outdir", tmp_path, source_directory], check=True)
    venv.create(tmp_path / "venv", with_pip=True)
    python = tmp_path / "venv/bin/python"
    subprocess.run([python, "-m", "pip", "install", "--quiet", *tmp_path.glob("*.whl")], check=True)
    assert list(tmp_path.glob("venv/lib/*/site-packages/qledger/py.typed"))
    example = re.findall(r"```python\n(.*?)```", (source_directory / "README.md").read_text(), re.DOTALL)[0]
    output = subprocess.check_output([python, "-I", "-c", example], cwd=devnet.directory.parent, text=True)
    assert "settled at height" in output and "balance 999500" in output
