"""An observer publishes a block before it has the batches. A read of them must not fail like one of pruned history."""

from cluster import Cluster
from cluster_clients import create_genesis_sender, format_current_time, settle_transactions
from cluster_operations import add_observer

OBSERVER = 4


def test_bug_1029_observer_supplies_transactions_of_new_block():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 3)
        sender = create_genesis_sender(cluster, 3)
        (cluster.directory / "rows.csv").write_text("from,to,amount\n1,2,7\n")
        http_statuses, exit_statuses = [], []
        for index in range(5):
            height = settle_transactions(cluster, OBSERVER, [sender.sign_transaction(cluster.get_height(OBSERVER))])
            path = f"/v1/blocks/{height}/transactions?min_height={height}"
            http_statuses.append(cluster.send_request(OBSERVER, path).status)
            command_line = f"pay rows.csv --cancel --batch-id={index} --total=7 --created-at={format_current_time()}"
            exit_statuses.append(cluster.try_command(command_line, nodes=[OBSERVER]).returncode)
        assert (http_statuses, exit_statuses) == ([200] * 5, [1] * 5)
