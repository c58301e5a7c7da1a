"""With validator 2 down in a dispute, a swap from flat to tree leaves no quorum, and the halt report must say so."""

import pytest

from cluster import Cluster
from cluster_operations import has_dispute, send_trace_transfer
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(614)
def test_halt_report_considers_unrecorded_swaps():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-self-transfer-mint")})
        cluster.start_network()
        cluster.kill_processes(2)
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        wait_for_value(lambda: has_dispute(cluster, 1))
        first_remedies = " ".join(cluster.wait_for_json(1, "/v1/halt")["remedies"])
        cluster.run_command("swap --from=flat --operator-key=operators/0.key", nodes=[1])
        remedies = " ".join(cluster.wait_for_json(1, "/v1/halt")["remedies"])
        with check_regression():
            assert "operator-2 must also vote, or the swaps need `--to paged`" in first_remedies
            assert "these operators is enough: operator-2." in remedies
            assert "Enough validators are connected" not in remedies
        cluster.start_nodes(2)
        cluster.wait_for_blocks(1, 2)


@pytest.mark.bug(614)
def test_swap_on_a_live_chain_considers_stopped_validators():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.kill_processes(2)
        cluster.wait_for_blocks(1, 5)
        result = cluster.try_command("swap --from=tree --to=sharded --operator-key=operators/3.key", nodes=[1])
        with check_regression():
            assert result.returncode == 1
            assert "validators [2] are disconnected" in result.stderr
        cluster.wait_for_blocks(1, 3)
