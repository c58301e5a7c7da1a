"""What `restart propose` and `status` tell an operator who follows docs/operating/recovery.md."""

import os

import pytest

from cluster import Cluster
from cluster_restart import (
    apply_manifest,
    approve_manifest,
    propose_manifest,
    restore_backups,
    take_backups,
    wait_for_manifest_request,
)
from cluster_restore import pay_and_get_height
from polling import wait_for_value
from regression import check_regression, mark_known_bug


def start_with_backups(cluster: Cluster) -> None:
    cluster.start_network()
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()


def restore_all_validators(cluster: Cluster) -> None:
    """Keep a plain copy of node 0's current data directory in `later-0`."""
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, 0, name="later")
    restore_backups(cluster, *cluster.indexes)
    cluster.start_nodes(*cluster.indexes)
    wait_for_manifest_request(cluster, *cluster.indexes)


def run_proposal(cluster: Cluster, source: object) -> tuple[int, str]:
    """Return the exit status and the output."""
    result = cluster.try_command("restart propose --output=manifest.json --source", source, nodes=cluster.indexes)
    return result.returncode, result.stdout + result.stderr


@pytest.mark.extended("waits for the default restart delay")
@pytest.mark.bug(2070)
@mark_known_bug(2070, is_strict=True)
def test_status_does_not_report_a_fault_during_the_restart_delay() -> None:
    with Cluster(account_count=16) as cluster:
        cluster.configure_nodes({"replica.restart_delay_ms": None})
        start_with_backups(cluster)
        restore_all_validators(cluster)
        approve_manifest(cluster, path := propose_manifest(cluster, discards_heads=True))
        assert apply_manifest(cluster, path, 0).returncode == 0
        wait_for_value(lambda: all(cluster.get_status(index, "is_voting") for index in cluster.indexes))
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "halted" for index in cluster.indexes))
        output = cluster.run_command("status", nodes=cluster.indexes)
        with check_regression():
            assert "too few validators vote" not in output


@pytest.mark.bug(2071)
def test_truncated_copy_of_a_data_directory_stops_the_proposal() -> None:
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_height(pay_and_get_height(cluster) + 3, 0)
        restore_all_validators(cluster)
        assert "DISCARDED, with 1 receipts" in run_proposal(cluster, "later-0")[1]

        former_sizes = {path.stem: path.stat().st_size for path in cluster.directory.glob("backup-0/blocks/*")}
        for path in cluster.directory.glob("later-0/blocks/*"):
            os.truncate(path, former_sizes.get(path.stem, 0))
        exit_status, output = run_proposal(cluster, "later-0")
        assert (exit_status, "the signer of later-0" in output) == (1, True)


@pytest.mark.bug(2072)
def test_proposal_reports_a_discarded_membership_change() -> None:
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.record_change("membership propose member first-bank --account 10")
        cluster.wait_for_blocks(0, 3)
        restore_all_validators(cluster)
        _, output = run_proposal(cluster, "later-0")
        assert "DISCARDED" in output
        assert "Its membership differs from the base's" in output


@pytest.mark.bug(2073)
def test_proposal_reads_the_latest_backup_although_an_earlier_one_is_higher() -> None:
    backup_command = "node backup --config=nodes/0/node.toml --output=backups"
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_blocks(0, 100)
        cluster.run_command(backup_command)
        [first_backup] = cluster.directory.glob("backups/*/backup.json")
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes, name="first-branch")

        restore_backups(cluster, *cluster.indexes, is_rollback=True)
        cluster.start_network()
        cluster.wait_for_height(pay_and_get_height(cluster) + 2, 0)
        cluster.run_command(backup_command)
        [latest_backup] = set(cluster.directory.glob("backups/*/backup.json")) - {first_backup}
        assert latest_backup < first_backup, "expected the latest backup to have the lower height"
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes, name="first-branch")
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)

        assert "DISCARDED, with 1 receipts" in run_proposal(cluster, latest_backup.parent)[1]
        _, output = run_proposal(cluster, "backups")
        assert "DISCARDED, with 1 receipts" in output
