"""A trusted header that a client has verified must not stop it once the nodes have pruned that block."""

from cluster import Cluster
from cluster_clients import create_client
from isolation import start_call
from polling import SETUP_TIMEOUT_S


def test_bug_521_verified_trusted_header_survives_pruning():
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        header = next(word for word in cluster.run_command("header 3").split() if word.startswith("3:"))
        transfer = f"transfer --from=1 --to=2 --amount=1 --trusted-header={header}"
        cluster.run_command(transfer)
        create_client(cluster, machine="b", trusted_header=header).get_account(1)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"storage.retain_heights": 32})
        cluster.start_network()
        cluster.wait_for_pruning(3, *cluster.indexes)

        result = cluster.try_command(f"{transfer} --timeout=5")
        call = start_call(
            lambda: create_client(cluster, machine="b", trusted_header=header, timeout_s=5).get_account(1)
        )
        assert (result.returncode, call.exception(SETUP_TIMEOUT_S)) == (0, None), result.stderr
