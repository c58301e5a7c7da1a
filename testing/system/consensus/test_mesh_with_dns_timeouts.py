"""DNS timeouts for one failed operator's validators must not keep healthy ones from reconnecting and catching up."""

import signal
import time

import pytest

from cluster import Cluster
from isolation import DnsServer, call_in_subprocess
from polling import poll_until

HEALTHY_STAKES, FAILED_VALIDATOR_COUNT = [6200, 2000, 1100, 700], 16
PAUSE_S, MAX_RECOVERY_S = 8, 8


def measure_recoveries():
    with Cluster(validator_count=4 + FAILED_VALIDATOR_COUNT) as cluster:
        dns_server, durations_s = DnsServer(cluster.directory), []
        for index, validator in enumerate(cluster.genesis["validators"]):
            zone, stake, implementation = ("healthy", HEALTHY_STAKES[index], index) if index < 4 else ("failed", 10, 0)
            address = validator["address"].replace("127.0.0.1", f"node{index}.{zone}.test")
            validator |= {"address": address, "stake": stake, "implementation": implementation}
        cluster.write_genesis()
        cluster.start_network()
        cluster.wait_for_blocks(0, 10)
        dns_server.dropped_label = b"failed"
        cluster.kill_processes(*cluster.indexes[4:])
        cluster.wait_for_blocks(0, 15)
        for index in (0, 3):
            cluster.signal_processes(signal.SIGSTOP, index)
            time.sleep(PAUSE_S)
            cluster.signal_processes(signal.SIGCONT, index)
            start_time = time.monotonic()
            cluster.poll_for_blocks(index, 3, 45)
            durations_s.append(time.monotonic() - start_time)
            poll_until(lambda: all(cluster.get_status(peer, "connected_validator_count") == 3 for peer in range(4)), 20)
        return durations_s


@pytest.mark.bug(410)
@pytest.mark.extended("needs namespaces")
def test_dns_timeouts_do_not_delay_healthy_validators():
    durations_s = call_in_subprocess(measure_recoveries, has_namespaces=True)
    assert max(durations_s) <= MAX_RECOVERY_S
