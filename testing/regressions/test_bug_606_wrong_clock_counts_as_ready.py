"""A validator whose clock is 60 s ahead or behind cannot prevote, so a change that needs its votes must be refused."""

import pytest

from cluster import Cluster
from process_faults import build_fixed_clock_environment
from regression import check_regression


@pytest.mark.parametrize("offset", ["+60s", "-60s"])
def test_bug_606_validator_with_a_wrong_clock_is_not_ready(offset):
    with Cluster() as cluster:
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(3, environment=build_fixed_clock_environment(offset))
        cluster.wait_for_blocks(0, 40)
        cluster.submit_change("membership propose remove 2")
        with check_regression():
            assert cluster.poll_for_blocks(0, 5, 25)
            assert "clock" in str(cluster.get_status(3, "problem"))
            assert not cluster.is_ready(3)
