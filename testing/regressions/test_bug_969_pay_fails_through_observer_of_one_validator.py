"""`pay` must work through an observer that no supermajority lists, as `transfer` does."""

import pytest

from cluster import Cluster
from cluster_payments import pay_rows
from test_bug_944_observer_of_one_validator_refuses_submissions import OBSERVER, start_with_observer_of_one_validator


@pytest.mark.parametrize("case", ["new batch", "new batch after upgrade", "edit"])
def test_bug_969_pay_settles_through_an_observer(case):
    with Cluster(f"--rule-version={3 if case == 'edit' else 2}") as cluster:
        start_with_observer_of_one_validator(cluster)
        if case == "new batch after upgrade":
            cluster.record_change("upgrade")
            cluster.wait_for_blocks(OBSERVER, 3)
        cluster.run_command("transfer --from=3 --to=4 --amount=1", nodes=[OBSERVER])
        rows, flags = [(1, 5, 10)], f"--unused-through={cluster.get_height(OBSERVER)}"
        if case == "edit":
            assert pay_rows(cluster, "a", rows, flags, nodes=[OBSERVER]) == 0
            rows = [*rows, (1, 6, 700)]
        assert pay_rows(cluster, "a", rows, flags, nodes=[OBSERVER]) == 0
