"""A signal ends a sending command that has its outcome, and waits for a proof or for related receipts."""

import signal
import threading

import pytest

from cluster import Cluster, finish_command
from polling import SETUP_TIMEOUT_S
from proxies import SLOT_LOOKUP_PATH, is_submission, start_http_proxy
from qledger import generate_reference

# Longer than the test's wait for the exit.
TIMEOUT_S = 3600


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as cluster:
        cluster.start_network()
        (cluster.directory / "legs.csv").write_text("from,to,amount\n1,2,5\n")
        cluster.run_command("key generate new.key")
        yield cluster


@pytest.mark.bug(916)
@pytest.mark.parametrize(
    ("command_line", "silent_path", "expected_status"),
    [
        ("transfer --from=1 --to=2 --amount=5 --receipt=proof.json", "/v1/transactions/", 4),
        ("group send legs.csv --total=5 --receipt=proof.json", "/v1/transactions/", 4),
        ("hold create --from=1 --to=2 --amount=5", SLOT_LOOKUP_PATH, 0),
        ("hold create --from=1 --to=2 --amount=5 --receipt=proof.json", SLOT_LOOKUP_PATH, 4),
        pytest.param("account open --from=1 --amount=5 --new-key=new.key", "/v1/accounts/", 0, id="bug_923"),
    ],
)
def test_signal_ends_the_wait_after_the_outcome(cluster, command_line, silent_path, expected_status):
    has_submitted, is_waiting = threading.Event(), threading.Event()

    def handle_request(path, body, forward):
        if is_submission(path, body):
            has_submitted.set()
        elif has_submitted.is_set() and path.startswith(silent_path):
            is_waiting.set()
            return None
        return forward(0)

    options = f"--reference={generate_reference()} --timeout={TIMEOUT_S}"
    process = cluster.start_command(f"{command_line} {options}", nodes=[start_http_proxy(cluster, handle_request)])
    assert is_waiting.wait(SETUP_TIMEOUT_S)
    process.send_signal(signal.SIGINT)
    process.wait(30)
    assert finish_command(process).returncode == expected_status
