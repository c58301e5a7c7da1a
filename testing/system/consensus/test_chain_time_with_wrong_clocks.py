"""Wrong clocks with over 2/3 of the stake, but only two implementations, must not decide a deadline."""

import time

import pytest

from cluster import Cluster
from process_faults import build_clock_environment
from regression import check_regression

WRONG_CLOCK_NODES, CORRECT_CLOCK_NODES = (0, 3), (1, 2)
CLOCK_TOLERANCE_S = 10


def start_with_clock_offset(cluster):
    """Return the path of the file that sets the offset of WRONG_CLOCK_NODES."""
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0\n")
    cluster.start_nodes(*WRONG_CLOCK_NODES, environment=build_clock_environment(offset_path))
    cluster.start_nodes(*CORRECT_CLOCK_NODES)
    cluster.wait_until_voting(*cluster.indexes)
    return offset_path


def format_deadline(delay_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + delay_s))


@pytest.mark.bug(1072)
def test_fast_clocks_release_no_hold():
    with Cluster(interval_ms=1000) as cluster:
        offset_path = start_with_clock_offset(cluster)
        cluster.run_command(f"hold create --from=1 --to=2 --amount=500 --expires={format_deadline(1800)}", nodes=[1])
        offset_path.write_text("+3600\n")
        cluster.poll_for_blocks(1, 4, 12)
        offset_path.write_text("+0\n")
        cluster.wait_for_blocks(1, 4)
        with check_regression():
            assert cluster.get_status(1, "block_time_ms") / 1000 < time.time() + 1
            assert int(cluster.wait_for_json(1, "/v1/accounts/1")["held"]) == 500


@pytest.mark.bug(1072)
def test_slow_clocks_settle_no_expired_transfer():
    with Cluster(interval_ms=1000) as cluster:
        offset_path = start_with_clock_offset(cluster)
        cluster.wait_for_blocks(1, 2)
        start_balance = cluster.get_balance(2)
        offset_path.write_text("-3600\n")
        deadline = format_deadline(3)
        time.sleep(3 + CLOCK_TOLERANCE_S + 2)
        result = cluster.try_command(
            f"transfer --from=1 --to=2 --amount=5 --deadline={deadline} --timeout=8", nodes=[0]
        )
        offset_path.write_text("+0\n")
        cluster.wait_for_blocks(1, 4)
        with check_regression():
            assert (result.returncode, cluster.get_balance(2)) == (3, start_balance), result.stderr
