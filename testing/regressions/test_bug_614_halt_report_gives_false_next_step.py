"""With validator 2 down in a dispute, a swap from flat to tree leaves no quorum, and the halt report must say so."""

from cluster import Cluster
from cluster_operations import has_dispute, send_trace_transfer
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression, mark_known_bug


@mark_known_bug(614)
def test_bug_614_halt_report_considers_unrecorded_swaps():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-self-transfer-mint")})
        cluster.start_network()
        cluster.kill_processes(2)
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.try_command("swap --from=flat --operator-key=operators/0.key", nodes=[1])
        has_progress = cluster.poll_for_blocks(1, 2, 20)
        remedies = " ".join(cluster.wait_for_json(1, "/v1/halt")["remedies"])
        with check_regression():
            assert has_progress or "Enough validators are connected" not in remedies
