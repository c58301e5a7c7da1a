"""Without client state, `verify` and `audit` must get their trusted header from the nodes in a halt too (O67)."""

import json

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression

COMMAND_LINES = ["verify receipt.json", "audit nodes/1/data"]


def save_receipt(cluster):
    cluster.start_network()
    receipt = json.loads(cluster.run_command("transfer --from=0 --to=1 --amount=1 --json --timeout=120"))
    cluster.run_command(f"receipt {receipt['id']} --output=receipt.json")
    cluster.wait_for_blocks(1, 3)


@pytest.mark.bug(1059)
@pytest.mark.parametrize("command_line", COMMAND_LINES)
def test_new_machine_verifies_in_a_halt(command_line):
    with Cluster() as cluster:
        save_receipt(cluster)
        cluster.stop_processes(0)
        wait_for_value(lambda: cluster.send_request(1, "/v1/accounts/1").status == 503)
        result = cluster.try_command(command_line, nodes=[1, 2, 3], machine="b")
        with check_regression():
            assert result.returncode == 0, result.stderr
            assert result.stderr.count("a later block may exist") == 1, result.stderr
            assert "only their certificates" not in result.stderr
