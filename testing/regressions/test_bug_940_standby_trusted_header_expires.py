"""A standby first looks for its `trusted_header` at the failover, when that may be pruned or too old."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, rotate_validator_key
from polling import wait_for_value
from process_faults import build_clock_environment
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4


def start_pruning_network(cluster):
    """Return the height of the standby's `trusted_header`."""
    cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
    cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
    cluster.start_network()
    cluster.wait_for_height(10, 1)
    header = cluster.run_command("header").split()[0]
    cluster.configure_nodes({"trusted_header": header}, STANDBY)
    return int(header.split(":")[0])


def test_bug_940_standby_takes_over_after_its_header_is_pruned():
    with Cluster(interval_ms=50) as cluster:
        trusted_height = start_pruning_network(cluster)
        cluster.start_nodes(STANDBY)
        cluster.wait_for_pruning(trusted_height, 1, 2, 3)
        cluster.kill_processes(PRIMARY)
        cluster.wait_until_voting(STANDBY)
        cluster.stop_processes(STANDBY)
        cluster.start_nodes(STANDBY)
        assert cluster.poll_for_blocks(1, 5, 60)


def stop_standby_and_primary_after_pruning(cluster):
    trusted_height = start_pruning_network(cluster)
    cluster.start_nodes(STANDBY)
    wait_for_value(lambda: "node started" in cluster.read_log(STANDBY))
    cluster.wait_for_pruning(trusted_height, 1, 2, 3)
    cluster.wait_for_blocks(PRIMARY, 20)
    cluster.kill_processes(STANDBY, PRIMARY)


def test_bug_940_restarted_standby_takes_over_after_its_header_is_pruned():
    with Cluster(interval_ms=50) as cluster:
        stop_standby_and_primary_after_pruning(cluster)
        cluster.start_nodes(STANDBY)
        assert cluster.poll_for_blocks(1, 5, 60)


@pytest.mark.parametrize("settings", [{"trusted_header": f"8:{'ab' * 32}"}, {"replica.resolved_fork_height": 1}])
def test_bug_940_standby_distrusts_signer_headers_from_before_a_change_of_settings(settings):
    with Cluster(interval_ms=50) as cluster:
        stop_standby_and_primary_after_pruning(cluster)
        cluster.configure_nodes(settings, STANDBY)
        cluster.start_nodes(STANDBY)
        # A fallback to the signer's header would follow the first of these errors.
        wait_for_value(lambda: cluster.read_log(STANDBY).count("no connected peer holds the trusted header") >= 3)
        assert "trusting the signer's header" not in cluster.read_log(STANDBY)


def test_bug_940_standby_without_a_usable_header_yields_the_signer():
    with Cluster(interval_ms=50) as cluster:
        cluster.wait_for_pruning(start_pruning_network(cluster), 1, 2, 3)
        cluster.stop_processes(PRIMARY)
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: "no connected peer holds the trusted header" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        assert cluster.poll_for_blocks(1, 5, 60)
        assert "reached the trusted header" not in cluster.read_log(STANDBY)


def test_bug_940_standby_takes_over_after_its_header_exceeds_the_trust_period(monkeypatch):
    with Cluster() as cluster:
        offset_path = cluster.directory / "clock-offset"
        offset_path.write_text("-15d")
        cluster.genesis["time_ms"] -= 15 * 86_400_000
        cluster.write_genesis()
        environment = build_clock_environment(offset_path)
        start_nodes = cluster.start_nodes
        monkeypatch.setattr(cluster, "start_nodes", lambda *indexes: start_nodes(*indexes, environment=environment))
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        cluster.start_network()
        # A key of the genesis is exempt from the trust period.
        rotate_validator_key(cluster, PRIMARY)
        cluster.stop_processes(PRIMARY)
        (cluster.directory / "nodes/0/next.key").replace(cluster.directory / "nodes/0/validator.key")
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.start_nodes(PRIMARY)
        cluster.wait_for_blocks(1, 5)
        cluster.configure_nodes({"trusted_header": cluster.run_command("header").split()[0]}, STANDBY)
        cluster.start_nodes(STANDBY)
        offset_path.write_text("+0")
        cluster.wait_for_blocks(1, 40)
        cluster.kill_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        assert cluster.poll_for_blocks(1, 5, 60), cluster.read_log(STANDBY)
        cluster.wait_until_voting(STANDBY)


@pytest.mark.extended("takes a minute")
@mark_known_bug(940)
def test_bug_940_standby_that_starts_with_a_pruned_header_replaces_a_stopped_primary():
    with Cluster(interval_ms=50) as cluster:
        cluster.wait_for_pruning(start_pruning_network(cluster), 1, 2, 3)
        cluster.stop_processes(PRIMARY)
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 40)
