"""Once `node rejoin` exits with 0 the halt must end, also if the node was still catching up."""

import shutil
import signal
import threading
import time

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(603)
def test_accepted_rejoin_ends_the_halt():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.wait_for_height(100, *cluster.indexes)
        for index in (3, 1):
            cluster.kill_processes(index)
            time.sleep(1)
        shutil.rmtree(cluster.get_data_directory(1))
        # The peers' pause stands for the download of a large state.
        for index in (0, 2):
            cluster.signal_processes(signal.SIGSTOP, index)
            threading.Timer(2, cluster.processes[index].send_signal, [signal.SIGCONT]).start()
        cluster.start_nodes(1)
        wait_for_value(lambda: cluster.permit_rejoin(1).returncode == 0)
        with check_regression():
            assert cluster.poll_for_blocks(0, 3, 40)
