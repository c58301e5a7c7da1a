"""A validator that loses its disk in a halt, and rejoins while another is down, must not be convicted later."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import list_evidence, wait_for_round
from cluster_restart import restart_chain, wait_for_manifest_request
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(416)
@pytest.mark.extended("can take over two minutes")
def test_rejoined_validator_is_not_convicted():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        # From round 4 on, validator 0 proposes where height + round is a multiple of 4, and signs again from round 6.
        for remainder in (1, 2, 3):
            cluster.wait_for_blocks(0, 2)
            wait_for_value(lambda remainder=remainder: (cluster.get_height() + 1) % 4 == remainder)
            # Validators 0 and 3 hold 69% of the stake, so they advance rounds without a quorum.
            cluster.stop_processes(1, 2)
            wait_for_round(cluster, 0, 10)
            cluster.kill_processes(0, 3)
            shutil.rmtree(cluster.get_data_directory(0))
            cluster.start_nodes(0, 1, 2)
            wait_for_value(lambda: cluster.get_height(1))
            if not cluster.poll_for_blocks(1, 5, 8):
                wait_for_value(lambda: cluster.permit_rejoin(0).returncode == 0)
            cluster.wait_for_blocks(1, 5)
            cluster.start_nodes(3)
            cluster.wait_until_voting(3)
            time.sleep(6)
            with check_regression():
                assert [entry for entry in list_evidence(cluster, 1) if entry[2]] == []


@pytest.mark.bug(416)
@pytest.mark.extended("waits for 40 failed rounds, which can take over two minutes")
def test_no_validator_is_convicted_if_a_whole_quorum_loses_its_records():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.stop_processes(2, 3)
        # Without its record, validator 3 stores the proposals of validators 0 and 1, but does not vote.
        (cluster.get_data_directory(3) / "signing").unlink()
        cluster.start_nodes(3)
        wait_for_round(cluster, 3, 40)
        cluster.stop_processes(3, 0, 1)
        for index in range(3):
            for name in ("signing", "disputed-block", "proposals", "lost-proposals"):
                (cluster.get_data_directory(index) / name).unlink(missing_ok=True)
        cluster.start_nodes(0, 1, 2)
        wait_for_manifest_request(cluster, 0, 1, 2)
        restart_chain(cluster)
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        with check_regression():
            assert not poll_until(lambda: list_evidence(cluster, 1), 10), list_evidence(cluster, 1)
