"""A node without a spare is an observer that no peer lists while its signer is away, and then votes again (G15)."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value
from proxies import TcpProxy

OBSERVER_MESSAGE = "is_assigned=false"


@pytest.mark.parametrize(("validator", "fault"), [(0, "killed"), (0, "unreachable"), (3, "killed")])
def test_single_node_votes_again_when_its_signer_returns(validator: int, fault: str) -> None:
    """The quorum needs validator 0, so its outage is also a halt. Validator 3 misses blocks instead."""
    with Cluster() as cluster:
        address = cluster.reserve_address()
        command = configure_remote_signer(cluster, address, validator, validator=validator)
        proxy = TcpProxy(cluster, address)
        cluster.configure_nodes({"signer.address": proxy.address}, validator)
        cluster.start_process("signer", *command)
        cluster.start_network()
        cluster.wait_until_voting(validator)
        demotion_count = cluster.read_log(validator).count(OBSERVER_MESSAGE)
        if fault == "killed":
            cluster.kill_processes("signer")
        else:
            proxy.is_discarding = True
        wait_for_value(lambda: cluster.read_log(validator).count(OBSERVER_MESSAGE) > demotion_count)
        wait_for_value(lambda: not cluster.is_voting(validator))
        if fault == "killed":
            cluster.start_process("signer", *command)
        else:
            proxy.is_discarding = False
        cluster.wait_until_voting(validator)
        # Every quorum now needs the validator's vote.
        cluster.kill_processes(2)
        cluster.wait_for_blocks(1, 5)
        assert "settled" in cluster.run_command("transfer --from=1 --to=2 --amount=5", nodes=[validator])
