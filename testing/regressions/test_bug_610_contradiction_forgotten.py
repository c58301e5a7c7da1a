"""After a swap away from a contradicted executor, `swap` must refuse to return to the same build."""

from cluster import Cluster
from cluster_operations import send_trace_transfer
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


def test_bug_610_swap_refuses_a_contradicted_build():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.paged.path": find_program("qledger-bug-paged-zero-amount")}, 2)
        cluster.start_network()
        send_trace_transfer(cluster, 0, sender=1, recipient=2, amount=0)
        wait_for_value(lambda: cluster.get_status(2, "state") == "diverged")
        cluster.wait_for_blocks(0, 5)
        swap = "swap --config=nodes/2/node.toml --operator-key=operators/2.key"
        cluster.run_command(f"{swap} --to=sharded")
        cluster.wait_until_voting(2)
        cluster.wait_for_blocks(2, 10)
        result = cluster.try_command(f"{swap} --to=paged")
        api_result = cluster.try_command("swap --validators=2 --to=paged --operator-key=operators/2.key", nodes=[0])
        with check_regression():
            assert (result.returncode, api_result.returncode) == (1, 1)
            assert "contradicted paged" in result.stderr
            assert "contradicted paged" in api_result.stderr
