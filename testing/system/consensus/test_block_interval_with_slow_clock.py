"""If a needed validator's clock steps back by 6 s, the time between blocks must grow only to about that offset."""

import time

import pytest

from cluster import Cluster
from process_faults import build_clock_environment
from regression import check_regression

OFFSET_S = 6


def list_validators(cluster, name):
    identifiers = (name, cluster.genesis["implementations"].index(name))
    return [index for index in cluster.indexes if cluster.genesis["validators"][index]["implementation"] in identifiers]


@pytest.mark.bug(411)
@pytest.mark.extended("runs 24 validators for up to three minutes")
def test_slow_clock_delays_blocks_only_by_its_offset():
    with Cluster(validator_count=24, interval_ms=1000) as cluster:
        slow_index, offset_path = list_validators(cluster, "tree")[0], cluster.directory / "clock-offset"
        offset_path.write_text("+0\n")
        cluster.start_nodes(slow_index, environment=build_clock_environment(offset_path))
        cluster.start_nodes(*set(cluster.indexes) - {slow_index})
        cluster.wait_until_voting(*cluster.indexes)
        # Without paged, finality needs both validators of tree.
        cluster.kill_processes(*list_validators(cluster, "paged"))
        cluster.wait_for_blocks(slow_index, 3)
        offset_path.write_text(f"-{OFFSET_S}\n")
        time.sleep(2.5)
        for _ in range(8):
            with check_regression():
                assert cluster.poll_for_blocks(0, 1, 8 * OFFSET_S)
