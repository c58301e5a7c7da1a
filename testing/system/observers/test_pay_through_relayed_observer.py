"""`pay` must work through an observer that no supermajority lists, as `transfer` does."""

import pytest
from test_submission_through_relayed_observer import OBSERVER, start_with_observer_of_one_validator

from cluster import Cluster
from cluster_clients import format_current_time, upgrade_rules
from cluster_payments import pay_rows

UNKNOWN_ACCOUNT = 5000


@pytest.mark.bug(969)
@pytest.mark.parametrize("case", ["new batch", "new batch after upgrade", "correction"])
def test_pay_settles_through_an_observer(case):
    with Cluster(f"--rule-version={2 if case == 'new batch after upgrade' else 4}") as cluster:
        start_with_observer_of_one_validator(cluster)
        if case == "new batch after upgrade":
            upgrade_rules(cluster)
            cluster.wait_for_blocks(OBSERVER, 3)
        cluster.run_command("transfer --from=3 --to=4 --amount=1", nodes=[OBSERVER])
        rows, flags = [(1, 5, 10)], f"--created-at={format_current_time()}"
        if case == "correction":
            assert pay_rows(cluster, "a", [*rows, (1, UNKNOWN_ACCOUNT, 700)], flags, nodes=[OBSERVER]) == 1
            rows = [*rows, (1, 6, 700)]
        assert pay_rows(cluster, "a", rows, flags, nodes=[OBSERVER]) == 0
