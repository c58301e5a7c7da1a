"""A forked node refuses every read and submission, so it must not be ready."""

import time

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from regression import check_regression


@pytest.mark.bug(611)
def test_forked_node_is_not_ready():
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, first_length=10, second_length=40)
        time.sleep(8)
        with check_regression():
            assert list(filter(cluster.is_ready, cluster.indexes)) == []
