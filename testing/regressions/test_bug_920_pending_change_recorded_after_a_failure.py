"""A pending change must wait while a validator that it needs is down."""

from cluster import Cluster
from devnet_process import find_program
from polling import wait_for_value


def test_bug_920_pending_change_waits_for_the_validator_that_it_needs():
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        cluster.start_network()
        wait_for_value(lambda: len(cluster.wait_for_json(1, "/v1/membership/readiness")["ready_nodes"]) == 4)
        cluster.run_command("membership propose parameters --min-implementations=4 --output=change.json")
        for index in (0, 1):
            cluster.run_command(f"membership approve change.json --operator-key=operators/{index}.key")
        # The dispute keeps the change pending until validator 3 is down.
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777")
        wait_for_value(lambda: cluster.get_json(1, "/v1/halt").get("cause") == "dispute")
        submit_command = "membership submit change.json --config=nodes/1/node.toml"
        cluster.run_command(submit_command, "--timeout=1", expected_status=3)
        cluster.kill_processes(3)
        cluster.run_command("swap --config=nodes/0/node.toml --program", find_program("qledger-executor-flat"))
        assert cluster.poll_for_blocks(1, 15, 60)
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.try_command(submit_command).returncode == 0)
        cluster.wait_for_blocks(1, 5)
