"""`audit` reads the backup of a running observer (O12)."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from polling import wait_for_value
from regression import check_regression, mark_known_bug

OBSERVER = 4


@pytest.mark.extended("audits ten backups under load")
@mark_known_bug(3545)
def test_backups_of_an_observer_under_load_pass_the_audit() -> None:
    with Cluster("--custody-keys=4", account_count=1000, interval_ms=100) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        cluster.start_load("--rate=1000 --seconds=900 --bulk=16 --threads=1", cluster.indexes)
        cluster.wait_for_blocks(OBSERVER, 10)
        for _ in range(10):
            cluster.run_command(f"node backup --config=nodes/{OBSERVER}/node.toml --output=backups")
            result = cluster.try_command("audit --wait=0", max(cluster.directory.glob("backups/*")))
            with check_regression():
                assert result.returncode == 0, result.stderr
