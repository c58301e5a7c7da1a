"""A standby's unconfirmed swap, signed by a replaced operator key, must not replace a confirmed one."""

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression
from test_bug_927_unconfirmed_swap_replaces_confirmed import PRIMARY, STANDBY, start_primary_and_standby


def test_bug_983_confirmed_swap_survives_a_failover_to_a_standby_with_a_void_one():
    with Cluster() as cluster:
        start_primary_and_standby(cluster)
        options = "--genesis=genesis.json --validator=0 --operator-key=operators/0.key --output=swap.json"
        cluster.run_command(f"swap sign --to=paged --sequence=2 {options}")
        cluster.run_command(
            "swap --config=nodes/4/node.toml --declaration=swap.json --allow-no-quorum", expected_status=3
        )
        cluster.run_command("key generate new.key")
        cluster.record_change("membership propose operator-key 0 new.key")
        cluster.wait_for_blocks(PRIMARY, 3)
        # No block can record the swap before the failover.
        cluster.stop_processes(1, 2, 3)
        cluster.run_command("swap --operator-key=new.key --config=nodes/0/node.toml --to=tree --allow-no-quorum")
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_voting(STANDBY)
        cluster.wait_for_blocks(STANDBY, 5)
        with check_regression():
            assert cluster.get_status(STANDBY, "implementation") == "tree"
