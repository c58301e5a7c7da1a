"""`swap --program` must survive a restart with another spelling of the configuration's path."""

import shutil

from cluster import Cluster
from cluster_operations import has_dispute, send_trace_transfer
from devnet_process import find_program
from polling import poll_until
from regression import check_regression


def test_bug_608_patched_program_survives_another_config_path():
    with Cluster() as cluster:
        (cluster.directory / "bin").mkdir()
        shutil.copy(find_program("qledger-bug-self-transfer-mint"), cluster.directory / "bin/flat")
        cluster.configure_nodes({"executors.flat.path": "../../bin/flat"}, 0)
        cluster.start_network()
        cluster.run_command("swap --config=nodes/0/node.toml --program", find_program("qledger-executor-flat"))
        cluster.stop_processes(0)
        link_path = cluster.directory / "nodes/link"
        link_path.symlink_to("0")
        cluster.start_process(0, cluster.program, "node", "run", "--config", link_path / "node.toml")
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(1, 3)
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        with check_regression():
            assert not poll_until(lambda: has_dispute(cluster, 1), 10)
