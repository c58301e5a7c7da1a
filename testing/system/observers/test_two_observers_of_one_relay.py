"""Two observers that depend on one relaying validator must both pass their read barriers (L7)."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster
from regression import check_regression

OBSERVER_INDEXES, RELAY_INDEX, READ_COUNT = (4, 5), 3, 10


def count_refused_reads(cluster, reader_count):
    """Send READ_COUNT consecutive reads to each of the first `reader_count` observers, which only RELAY_INDEX lists."""
    cluster.configure_nodes({}, *OBSERVER_INDEXES)
    keys = [cluster.run_command(f"key generate nodes/{index}/validator.key") for index in OBSERVER_INDEXES]
    (cluster.get_node_directory(RELAY_INDEX) / "observers.txt").write_text("".join(f"observer {key}\n" for key in keys))
    cluster.start_network()
    cluster.start_nodes(*OBSERVER_INDEXES)
    for index in OBSERVER_INDEXES:
        cluster.wait_for_json(index, "/v1/accounts/2")

    def count_refusals(index):
        return sum(cluster.send_request(index, "/v1/accounts/2").status == 503 for _ in range(READ_COUNT))

    with ThreadPoolExecutor(reader_count) as pool:
        return sum(pool.map(count_refusals, OBSERVER_INDEXES[:reader_count]))


@pytest.mark.bug(977)
@pytest.mark.timed
@pytest.mark.parametrize("reader_count", [2, 1])
def test_observers_of_one_relay_answer_consecutive_reads(reader_count):
    with Cluster() as cluster:
        refusal_count = count_refused_reads(cluster, reader_count)
        with check_regression():
            # One read may wait while the relay serves the other observer's query from the set-up.
            assert refusal_count <= 1
