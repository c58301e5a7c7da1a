"""In a halt, `swap` through an observer's API must not report a failure for a swap that took effect."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer, has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression

OBSERVER = 8


@pytest.mark.bug(604)
def test_swap_through_an_observer_reports_its_effect():
    with Cluster(validator_count=8) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-wrong-root-at-height")})
        add_observer(cluster, OBSERVER)
        cluster.start_nodes(*cluster.indexes, OBSERVER)
        wait_for_value(lambda: has_dispute(cluster, 3) and cluster.get_height(OBSERVER) == cluster.get_height(3))
        result = cluster.try_command("swap --from=flat --operator-key=operators/0.key", nodes=[OBSERVER])
        swapped = [entry["validator"] for entry in cluster.wait_for_json(3, "/v1/halt")["declarations"]]
        with check_regression():
            assert (result.returncode, swapped) == (0, [0])
