"""A quorum that is only slow makes a node report a halt. `swap` must still refuse to halt the chain permanently."""

import signal

import pytest

from cluster import Cluster
from polling import wait_for_value

PAUSED_NODE, STOPPED_NODE = 1, 3


@pytest.mark.bug(3430)
def test_swap_that_needs_a_stopped_validator_is_refused_while_another_is_paused() -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 3_600_000})
        cluster.start_network()
        cluster.kill_processes(STOPPED_NODE)
        cluster.wait_for_blocks(0, 3)

        def has_only_a_delay() -> bool:
            """Pause the node, and resume it unless the halt report counts it as available."""
            cluster.signal_processes(signal.SIGSTOP, PAUSED_NODE)
            wait_for_value(lambda: cluster.get_json(2, "/v1/halt").get("is_halted"))
            reports = [cluster.wait_for_json(index, "/v1/halt") for index in (0, 2)]
            if all(len(report["unavailable_operators"]) == 1 for report in reports):
                return True
            cluster.signal_processes(signal.SIGCONT, PAUSED_NODE)
            cluster.wait_for_blocks(0, 3)
            return False

        wait_for_value(has_only_a_delay)
        for selection in ("--validators=2", "--config=nodes/2/node.toml"):
            result = cluster.try_command(f"swap {selection} --to=sharded --operator-key=operators/2.key", nodes=[0])
            assert result.returncode == 1 and "validators [3] are disconnected" in result.stderr, result
        cluster.signal_processes(signal.SIGCONT, PAUSED_NODE)
        cluster.wait_for_blocks(0, 5)
