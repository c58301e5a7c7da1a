"""A validator with a replaced disk can need the output of `qledger header` to end a halt."""

import pytest

from cluster import Cluster


@pytest.mark.bug(938)
def test_header_needs_no_client_state_in_a_halt():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(1, 3)
        known_header = cluster.run_command("header")
        known_height = int(known_header.partition(":")[0])
        cluster.wait_for_blocks(1, 2)
        cluster.kill_processes(0)
        latest = cluster.try_command("header --allow-stale --timeout=4", nodes=(1, 2, 3), machine="b")
        assert latest.returncode == 0 and "a later block may exist" in latest.stderr
        assert int(latest.stdout.partition(":")[0]) > known_height
        assert cluster.run_command(f"header {known_height} --timeout=4", nodes=(1, 2, 3), machine="c") == known_header
