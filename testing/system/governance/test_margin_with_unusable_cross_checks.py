"""The margin and the checks of a change or swap count no cross-check whose program is unusable."""

import json

import pytest

from cluster import Cluster
from polling import wait_for_value


def count_unusable_programs(cluster: Cluster, index: int) -> dict[int, int]:
    """By validator, as node `index` sees them."""
    states = cluster.wait_for_json(index, "/v1/halt")["swap_states"]
    return {state["validator"]: state["unusable"].bit_count() for state in states}


def start_without_cross_checks(cluster: Cluster, names: list[str]) -> None:
    """The programs `names` exit at once on validator 0, which has 62% of the stake."""
    cluster.configure_nodes({f"executors.{name}.path": "/bin/false" for name in names}, 0)
    cluster.start_network()
    wait_for_value(lambda: all(count_unusable_programs(cluster, index).get(0) == len(names) for index in (0, 1)))


def get_live_margin(cluster: Cluster, options: str = "") -> int:
    return int(json.loads(cluster.run_command(f"quorum analyze --json {options}"))["live_margin"])


@pytest.mark.bug(945)
def test_margin_excludes_unusable_cross_checks():
    with Cluster() as cluster:
        start_without_cross_checks(cluster, ["sharded", "paged", "tree"])
        assert get_live_margin(cluster, "--without=operator-1") == 0
        total_stake = sum(validator["stake"] for validator in cluster.genesis["validators"])
        other_stake = total_stake - cluster.genesis["validators"][0]["stake"]
        wait_for_value(lambda: get_live_margin(cluster) == other_stake - (total_stake - 1) // 3)


@pytest.mark.bug(945)
def test_change_that_needs_unusable_cross_checks_stays_staged():
    with Cluster() as cluster:
        start_without_cross_checks(cluster, ["sharded", "paged", "tree"])
        result = cluster.submit_change("membership propose remove 1", timeout_s=10)
        assert result.returncode == 3 and "Staged: remove validator 1" in result.stderr, result
        cluster.wait_for_blocks(0, 5)


@pytest.mark.bug(945)
def test_one_usable_cross_check_suffices():
    with Cluster() as cluster:
        start_without_cross_checks(cluster, ["sharded", "paged"])
        wait_for_value(lambda: get_live_margin(cluster, "--without=operator-1") > 0)
        cluster.record_change("membership propose remove 1")
        cluster.wait_for_blocks(0, 5)


@pytest.mark.bug(945)
def test_swap_that_needs_unusable_cross_checks_is_refused():
    with Cluster() as cluster:
        cluster.configure_nodes({f"executors.{name}.path": "/bin/false" for name in ["sharded", "paged"]}, 3)
        start_without_cross_checks(cluster, ["sharded", "paged"])
        wait_for_value(lambda: all(count_unusable_programs(cluster, index).get(3) == 2 for index in (0, 1)))
        # Then validators 0 and 3 run `tree` with 69% of the stake. `flat` has none, so it is no cross-check.
        result = cluster.try_command("swap --validators=0 --to=tree --operator-key=operators/0.key")
        assert cluster.poll_for_blocks(1, 5, 30), result
        assert result.returncode == 1 and "programs are unusable" in result.stderr, result
