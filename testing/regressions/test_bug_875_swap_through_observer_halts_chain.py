"""With validator 3 down, `swap` through an observer's API must refuse a swap that needs validator 3."""

from cluster import Cluster
from cluster_operations import add_observer
from regression import check_regression, mark_known_bug

OBSERVER = 4


@mark_known_bug(875)
def test_bug_875_swap_through_an_observer_considers_stopped_validators():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_blocks(OBSERVER, 20)
        result = cluster.try_command(
            "swap --validators=2 --to=sharded --operator-key=operators/2.key", nodes=[OBSERVER]
        )
        with check_regression():
            assert cluster.poll_for_blocks(0, 10, 20)
            assert result.returncode == 1
