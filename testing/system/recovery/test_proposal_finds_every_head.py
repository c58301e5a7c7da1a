"""`restart propose` names every head that its nodes and sources show, before a manifest discards it (F12)."""

import json
import os
import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import approve_manifest, propose_manifest, restore_backups, take_backups, wait_for_manifest_request
from cluster_restore import list_packs, pay_and_get_height, wait_for_upload
from polling import wait_for_value

RECIPIENT = 2
PROPOSAL_COMMAND = "restart propose --output=manifest.json"


def list_discarded_recipients(cluster: Cluster) -> list[int]:
    lines = (cluster.directory / "manifest.json.payments.jsonl").read_text().splitlines()
    return [line["to"] for line in map(json.loads, lines) if line["is_discarded"]]


def start_with_backups(cluster: Cluster) -> None:
    cluster.start_network()
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()
    cluster.wait_for_blocks(3, 3)


def restore_blocks(cluster: Cluster, *kept_names: str) -> None:
    """Restore the backups without their guard records, but with the current files `kept_names`. Start the nodes."""
    cluster.stop_processes(*cluster.indexes)
    for index in cluster.indexes:
        backup = cluster.directory / f"backup-{index}"
        (backup / "signing-guard").unlink()
        for name in kept_names:
            (cluster.get_data_directory(index) / name).replace(backup / name)
    restore_backups(cluster, *cluster.indexes)
    cluster.start_nodes(*cluster.indexes)
    wait_for_value(lambda: all(cluster.get_json(index, "/v1/restart").get("record_id") for index in cluster.indexes))


@pytest.mark.bug(1981)
def test_proposal_lists_a_payment_of_the_shorter_branch_of_a_store() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        first_store, store = cluster.directory / "first-store", cluster.directory / "store"
        start_with_backups(cluster)
        cluster.stop_processes(3)
        cluster.restart_node(0, build_archive_settings(first_store, local_seconds=None))
        cluster.wait_until_voting(0, 1, 2)
        wait_for_upload(cluster, pay_and_get_height(cluster))
        cluster.stop_processes(0, 1, 2)
        first_store_height = max(int(path.name.split("-")[1]) for path in list_packs(first_store))

        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 0)
        cluster.start_nodes(0, 1, 2)
        wait_for_upload(cluster, first_store_height + 1)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))
        cluster.run_command(f"{PROPOSAL_COMMAND} --source=first-store", nodes=cluster.indexes, expected_status=1)
        assert list_discarded_recipients(cluster) == [RECIPIENT]

        # Merged only now, so that no node detects the fork through the store.
        for path in list_packs(first_store):
            shutil.copy(path, store / path.relative_to(first_store))

        result = cluster.try_command(f"{PROPOSAL_COMMAND} --source=store", nodes=cluster.indexes)
        assert "DISCARDED" in result.stdout
        assert list_discarded_recipients(cluster) == [RECIPIENT]


@pytest.mark.bug(1982)
def test_truncated_backup_stops_the_proposal() -> None:
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_height(pay_and_get_height(cluster) + 2, 0)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=later")
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)

        [backup] = (path.parent for path in cluster.directory.glob("later/*/backup.json"))
        cluster.run_command(PROPOSAL_COMMAND, "--source", backup, nodes=cluster.indexes, expected_status=1)
        assert list_discarded_recipients(cluster) == [RECIPIENT]

        former_sizes = {path.stem: path.stat().st_size for path in cluster.directory.glob("backup-0/blocks/*")}
        for path in backup.glob("blocks/*"):
            os.truncate(path, former_sizes.get(path.stem, 0))
        result = cluster.try_command(PROPOSAL_COMMAND, "--source", backup, nodes=cluster.indexes)
        assert (result.returncode, "--omit-damaged" in result.stderr) == (1, True)


@pytest.mark.bug(1984)
@pytest.mark.parametrize("kept_name", ["signing", "signing-guard"])
def test_proposal_names_the_head_of_the_one_record_that_was_kept(kept_name: str) -> None:
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.wait_for_height(pay_and_get_height(cluster) + 2, *cluster.indexes)
        restore_blocks(cluster, kept_name)

        result = cluster.try_command(PROPOSAL_COMMAND, nodes=cluster.indexes)
        assert "KEPT as the base" in result.stdout
        assert (result.returncode, "the signer of" in result.stdout) == (1, True)


@pytest.mark.bug(1983)
def test_local_signers_in_a_lost_membership_adopt_the_manifest() -> None:
    with Cluster(account_count=16) as cluster:
        start_with_backups(cluster)
        cluster.record_change("membership propose member first-bank --account 10")
        cluster.wait_for_height(cluster.get_height() + 2, *cluster.indexes)
        paths = [cluster.get_data_directory(index) / "signing-memberships" for index in cluster.indexes]
        wait_for_value(lambda: all(path.exists() for path in paths))
        restore_blocks(cluster, "signing", "signing-guard", "signing-memberships")

        approve_manifest(cluster, path := propose_manifest(cluster, discards_heads=True))
        result = cluster.try_command("restart apply --config=nodes/0/node.toml", path)
        assert "The node has adopted" in result.stdout
        assert result.returncode == 0
