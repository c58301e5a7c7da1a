"""The transfers in a former key's batches must settle although the rotated validator restarts a second time."""

from cluster import Cluster
from polling import poll_until
from regression import check_regression
from test_bug_1012_batch_log_forgets_deferred_copies import OWNER, rotate_only_holder


def test_bug_1013_deferred_copies_settle_after_a_second_restart():
    with Cluster(interval_ms=50) as cluster:
        _, expected_balance = rotate_only_holder(cluster)
        cluster.wait_for_blocks(OWNER, 40)
        cluster.restart_node(OWNER)
        cluster.wait_until_voting(OWNER)
        with check_regression():
            assert poll_until(lambda: cluster.get_balance(1) == expected_balance, 25)
