"""`cancel` of an open hold waits only once for the read barrier."""

import json
import time

import pytest

from cluster import Cluster
from polling import wait_for_value

TIMEOUT_S = 10


@pytest.mark.bug(3390)
@pytest.mark.timed
def test_cancel_of_an_open_hold_takes_one_timeout():
    with Cluster() as cluster:
        cluster.start_network()
        hold = json.loads(cluster.run_command("hold create --from=1 --to=3 --amount=9 --json"))
        cluster.wait_for_height(hold["height"], 1, 2)
        cluster.kill_processes(0)
        wait_for_value(lambda: all(cluster.send_request(i, "/v1/accounts/1").status == 503 for i in (1, 2)))
        start_time = time.monotonic()
        command = f"cancel --from=1 --reference={hold['reference']} --timeout={TIMEOUT_S}"
        cluster.run_command(command, nodes=(1, 2), expected_status=3)
        duration_s = time.monotonic() - start_time
        assert duration_s < 2 * TIMEOUT_S
