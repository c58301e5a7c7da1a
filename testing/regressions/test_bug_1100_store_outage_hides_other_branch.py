"""A node that cannot serve the trusted header's block may be on another branch, so its error confirms nothing."""

import shutil

from cluster import Cluster
from cluster_clients import create_client
from cluster_operations import rejoin_until_progress
from proxies import start_http_proxy
from qledger import QledgerError
from test_bug_1077_store_outage_with_trusted_header import OUTAGE_RESPONSE

PRUNED_RESPONSE = 410, b'{"error": {"code": "history_unavailable", "message": "the block is pruned"}}'


def test_bug_1100_store_outage_does_not_hide_another_branch():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(0, 1, 2, 3)
        for index in range(3):
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77")
        header = cluster.run_command("header")
        cluster.wait_for_blocks(0, 3)
        cluster.run_command(f"balance 2 --trusted-header={header}")
        create_client(cluster, machine="b", trusted_header=header).get_account(2)
        trusted_height, abandoned_height = int(header.split(":")[0]), max(map(cluster.get_height, cluster.indexes))

        cluster.stop_processes(3, 0, 1, 2)
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_nodes(0, 1, 2)
        rejoin_until_progress(cluster, range(3))
        cluster.wait_for_height(abandoned_height + 10, 0)

        # The clients' stored heads must not reveal the fork instead of the trusted header.
        responses = {f"/v1/blocks/{height}": PRUNED_RESPONSE for height in range(abandoned_height + 1)}
        responses[f"/v1/blocks/{trusted_height}"] = OUTAGE_RESPONSE
        nodes = [start_http_proxy(cluster, lambda path, _, forward: responses.get(path.split("?")[0]) or forward(0))]
        result = cluster.try_command(f"balance 2 --trusted-header={header}", nodes=nodes)
        try:
            answer = create_client(cluster, nodes, "b", trusted_header=header, timeout_s=5).get_account(2)
        except QledgerError:
            answer = None
        assert (result.returncode, result.stdout, answer) == (1, "", None)
        assert "the archive is unavailable" in result.stderr
