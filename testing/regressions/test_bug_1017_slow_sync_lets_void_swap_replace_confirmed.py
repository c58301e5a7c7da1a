"""A confirmed swap must survive a failover although the block with its operator key was not durable at the primary."""

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value
from process_faults import build_slow_sync_environment

PRIMARY, STANDBY = 0, 4
SIGN_COMMAND = "swap sign --genesis=genesis.json --validator=0"
SWAP_COMMAND = "swap --config=nodes/{}/node.toml --declaration={} --allow-no-quorum"


def test_bug_1017_confirmed_swap_survives_a_failover_from_a_primary_with_a_slow_disk():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        signal_path = cluster.directory / "slow-sync"
        environment = build_slow_sync_environment(signal_path, 4000) | {"SYNC_DELAY_FILTER": "/blocks/"}
        cluster.start_nodes(PRIMARY, environment=environment)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.start_nodes(STANDBY)
        cluster.run_command(f"{SIGN_COMMAND} --to=paged --sequence=2 --operator-key=operators/0.key --output=void.json")
        wait_for_value(lambda: cluster.try_command(SWAP_COMMAND.format(STANDBY, "void.json")).returncode == 3)
        cluster.run_command("key generate new.key")
        cluster.run_command(f"{SIGN_COMMAND} --to=tree --operator-key=new.key --replaced-key --output=swap.json")
        cluster.run_command("membership propose operator-key 0 new.key --output=change.json")
        for index in (0, 1):
            cluster.run_command("membership approve change.json --operator-key", cluster.get_operator_key_path(index))
        signal_path.touch()
        cluster.run_command("membership submit change.json --config=nodes/1/node.toml", nodes=[1])
        # No block can record the swap before the failover.
        cluster.kill_processes(1, 2, 3)
        cluster.run_command(SWAP_COMMAND.format(PRIMARY, "swap.json"))
        cluster.kill_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_voting(STANDBY)
        cluster.wait_for_blocks(STANDBY, 10)
        assert cluster.get_status(STANDBY, "implementation") == "tree"
