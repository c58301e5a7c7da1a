"""Observers that depend on one relaying validator must pass their read barriers, whatever their number (L7)."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from regression import check_regression

OBSERVER_INDEXES, RELAY_INDEX, READ_COUNT = range(4, 24), 3, 10


def start_observers(cluster):
    cluster.configure_nodes({}, *OBSERVER_INDEXES)
    keys = [cluster.run_command(f"key generate nodes/{index}/validator.key") for index in OBSERVER_INDEXES]
    (cluster.get_node_directory(RELAY_INDEX) / "observers.txt").write_text("".join(f"observer {key}\n" for key in keys))
    cluster.start_network()
    cluster.start_nodes(*OBSERVER_INDEXES)
    for index in OBSERVER_INDEXES:
        cluster.wait_for_json(index, "/v1/accounts/2")


def count_refused_reads(cluster, indexes):
    def count_refusals(index):
        return sum(cluster.send_request(index, "/v1/accounts/2").status != 200 for _ in range(READ_COUNT))

    with ThreadPoolExecutor(len(indexes)) as pool:
        return sum(pool.map(count_refusals, indexes))


@pytest.mark.bug(1058)
@pytest.mark.extended("needs several cores")
def test_twenty_observers_of_one_relay_answer_consecutive_reads():
    with Cluster(interval_ms=1000) as cluster:
        start_observers(cluster)
        assert count_refused_reads(cluster, OBSERVER_INDEXES[:8]) <= 1
        with check_regression():
            assert count_refused_reads(cluster, OBSERVER_INDEXES) <= 1
