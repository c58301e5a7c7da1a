"""A proposal must not report a payment of the shared history as discarded, because a member would pay it again."""

import json

import pytest

from cluster import Cluster
from cluster_restart import get_head, restore_backups, take_backups


@pytest.mark.bug(1781)
def test_receipt_below_the_headers_of_a_pruned_base_is_not_listed_as_discarded() -> None:
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1, "storage.retain_heights": 16}, 3)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=7 --amount=777", machine="shared")
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        cluster.wait_for_pruning(max(map(cluster.get_height, cluster.indexes)) + 3, 3)
        cluster.stop_processes(0, 1, 2)
        cluster.restart_node(3)
        base = get_head(cluster, 3)
        cluster.stop_processes(3)

        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_for_height(int(base.partition(":")[0]), 0, 1, 2)
        cluster.run_command("transfer --from=1 --to=9 --amount=777", nodes=[0], machine="discarded")
        cluster.stop_processes(0, 1, 2)

        cluster.start_nodes(3)
        base = get_head(cluster, 3)
        result = cluster.try_command(f"restart propose --output=m.json --base={base} --source=nodes/0/data", nodes=[3])
        lines = map(json.loads, (cluster.directory / "m.json.payments.jsonl").read_text().splitlines())
        verdicts = {line["to"]: line["is_discarded"] for line in lines}
        assert verdicts == {7: None, 9: True}, verdicts
        assert "MAY BE ON BOTH branches" in result.stdout
