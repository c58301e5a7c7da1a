"""The scrub must repair a flipped bit in a few MB of checkpoints within a minute, also with many expiry heights."""

import pytest

from cluster import Cluster
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression


@pytest.mark.bug(326)
@pytest.mark.extended("takes about three minutes")
def test_scrub_repairs_small_checkpoints_within_a_minute():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.start_load("--rate=200 --seconds=300 --unique --threads=1")
        wait_for_value(lambda: cluster.get_metric(3, "checkpoint_height") >= 2048)
        sizes = {path: path.stat().st_size for path in cluster.get_data_directory(3).glob("checkpoints/*.part")}
        path = max((path for path in sizes if sizes[path] > 100_000), key=lambda path: (path.name[:12], sizes[path]))
        original = path.read_bytes()
        flip_bit(path, -100)
        with check_regression():
            assert poll_until(lambda: not path.exists() or path.read_bytes() == original, 60)
