"""A faulty validator's lane of 65,537 batches, whose last one differs for each peer, must not halt finality."""

import time

import pytest

from cluster import Cluster
from mock_validators import FAULTY_INDEX, has_backlog_count, start_mock
from polling import poll_until, wait_for_value
from regression import check_regression

BATCH_COUNT = 65_537


@pytest.mark.bug(402)
@pytest.mark.extended("takes over two minutes")
def test_overlong_lane_does_not_halt_finality():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        start_mock(cluster, "faulty-lane-owner", BATCH_COUNT, "forked")
        wait_for_value((cluster.directory / "sent").exists)
        poll_until(lambda: has_backlog_count(cluster, BATCH_COUNT - 1), 60)
        (cluster.directory / "link").touch()
        wait_for_value((cluster.directory / "linked").exists)
        time.sleep(3)
        cluster.kill_processes(FAULTY_INDEX)
        with check_regression():
            assert cluster.poll_for_blocks(0, 10, 60)
