"""A trusted header that the listed nodes have pruned must not disable their confirmation of an archive."""

import shutil

from cluster import Cluster
from cluster_clients import create_client
from proxies import start_http_proxy

PRUNED_RESPONSE = 410, b'{"error": {"code": "history_unavailable", "message": "the block is pruned"}}'


def test_listed_nodes_decide_although_they_lack_the_trusted_header():
    def prune_first_block(path, body, forward):
        return PRUNED_RESPONSE if path.partition("?")[0] == "/v1/blocks/1" else forward(0)

    with Cluster() as cluster:
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        abandoned_header = cluster.run_command("header 1").split()[0]
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, cluster.directory / "abandoned")
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        true_header = cluster.run_command("header 1", machine="b").split()[0]
        nodes = [start_http_proxy(cluster, prune_first_block)]

        def audit_archive(name, header):
            command_line = f"audit {name} --to-height=4 --trusted-header={header}"
            return cluster.try_command(command_line, nodes=nodes, machine=name)

        result = audit_archive("abandoned", abandoned_header)
        assert result.returncode == 1 and "CONFLICT" in result.stderr, result.stdout
        # No trusted header vouched for the nodes' answers.
        assert create_client(cluster, machine="abandoned").verified_height == 0
        cluster.stop_processes(3)
        cluster.copy_data_directory(3, cluster.directory / "current")
        result = audit_archive("current", true_header)
        assert result.returncode == 0 and "from the listed nodes" in result.stdout, result.stderr
