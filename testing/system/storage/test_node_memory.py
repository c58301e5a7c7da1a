"""With full windows and caches, a node's memory must neither grow nor stay higher after a halt."""

import time

import pytest

from cluster import Cluster
from polling import wait_for_value
from process_faults import read_anonymous_mib
from regression import check_regression

LIFETIME_S, RATE, HALT_S = 20, 10_000, 90
PERIOD_S, PERIOD_COUNT = 240, 10
MAX_GROWTH_MIB = 64


def create_cluster():
    return Cluster("--custody-keys=1", f"--max-lifetime-ms={LIFETIME_S * 1000}", account_count=1 << 20, interval_ms=200)


def start_network(cluster):
    """The load fills each cache within one lifetime."""
    cluster.configure_nodes({f"storage.{name}_cache_bytes": 16 << 20 for name in ("block", "batch")})
    cluster.configure_nodes({"api.limits.max_recent_admissions": 100_000, "storage.retain_heights": 256})
    cluster.start_network()


def start_load(cluster, duration_s):
    options = f"--rate={RATE} --seconds={duration_s} --bulk=16 --unique --threads=1 --drain-timeout={2 * HALT_S}"
    cluster.start_load(options, [0, 1])


def measure_medians_mib(cluster, duration_s):
    """The median of each of the nodes 0 and 1, which are the entry nodes."""
    samples = []
    for _ in range(duration_s):
        samples.append([read_anonymous_mib(cluster.processes[index]) for index in (0, 1)])
        time.sleep(1)
    assert cluster.processes["bench"].poll() is None, cluster.read_log("bench")[-1000:]
    medians_mib = [sorted(column)[duration_s // 2] for column in zip(*samples, strict=True)]
    print(f"height {cluster.get_height()}: {medians_mib} MiB", flush=True)
    return medians_mib


def assert_no_growth(before_mib, after_mib):
    with check_regression():
        assert all(after <= before + MAX_GROWTH_MIB for before, after in zip(before_mib, after_mib, strict=True)), (
            before_mib,
            after_mib,
        )


@pytest.mark.bug(701)
@pytest.mark.extended("takes 5 minutes and 4 GB")
def test_memory_is_released_after_a_halt():
    with create_cluster() as cluster:
        start_network(cluster)
        start_load(cluster, 900)
        time.sleep(3 * LIFETIME_S)
        before_mib = measure_medians_mib(cluster, 2 * LIFETIME_S)
        cluster.stop_processes(2, 3)
        measure_medians_mib(cluster, HALT_S)
        assert cluster.get_status(0, "backlog_count") > RATE * HALT_S // 2
        cluster.start_nodes(2, 3)
        wait_for_value(lambda: cluster.get_status(0, "backlog_count") in range(2 * RATE))
        # The window drops the backlog's ids after one lifetime.
        cluster.wait_for_blocks(0, 3 * LIFETIME_S * 5)
        assert_no_growth(before_mib, measure_medians_mib(cluster, 2 * LIFETIME_S))


@pytest.mark.bug(701)
@pytest.mark.extended("takes 40 minutes and 4 GB")
def test_memory_is_flat_once_the_windows_are_full():
    with create_cluster() as cluster:
        start_network(cluster)
        periods_mib = []
        # The memory of `bench` grows with its schedule, so each period has its own process.
        for _ in range(PERIOD_COUNT):
            start_load(cluster, 2 * PERIOD_S)
            periods_mib.append(measure_medians_mib(cluster, PERIOD_S))
            cluster.kill_processes("bench")
        assert_no_growth(periods_mib[1], periods_mib[-1])
