"""Adding a validator as the operator guide says must not halt the chain while another validator is down."""

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression

JOINER = 4


def test_bug_406_added_validator_does_not_halt_finality():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.kill_processes(3)
        cluster.wait_for_blocks(0, 3)
        cluster.configure_nodes({}, JOINER)
        joiner_key = cluster.run_command(f"key generate nodes/{JOINER}/validator.key")
        cluster.run_command("key generate joiner-operator.key")
        # The joiner doubles the stake of paged, so that this implementation agrees only with its vote.
        cluster.run_command(
            "genesis entry --name=joiner --operator=joiner --operator-key=joiner-operator.key --output=entry.json",
            f"--network-name={cluster.genesis['network_name']}",
            f"--validator-key=nodes/{JOINER}/validator.key",
            f"--address={cluster.mesh_addresses[JOINER]}",
            f"--stake={cluster.genesis['validators'][2]['stake']}",
            "--implementation=paged",
        )
        (cluster.get_node_directory(0) / "observers.txt").write_text(f"joiner {joiner_key}\n")
        cluster.start_nodes(JOINER)
        wait_for_value(lambda: cluster.get_status(JOINER, "state") == "live")
        cluster.wait_for_blocks(JOINER, 8)
        cluster.submit_change("membership propose add entry.json")
        with check_regression():
            assert cluster.poll_for_blocks(0, 3, 45)
