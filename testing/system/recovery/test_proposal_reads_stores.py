"""`restart propose` writes no manifest that drops an archived block without a report (F12)."""

import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import (
    abandon_blocks_after_backups,
    get_head,
    propose_manifest,
    restart_chain,
    restore_backups,
    take_backups,
    wait_for_manifest_request,
)
from cluster_restore import list_packs, pay_and_get_height, wait_for_upload
from polling import wait_for_value

GENESIS_BALANCE, AMOUNT = 1_000_000_000, 777_123


def start_with_backups(cluster: Cluster) -> None:
    cluster.start_network()
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()


def try_proposal(cluster: Cluster, *options: str) -> subprocess.CompletedProcess[str]:
    for index in cluster.indexes:
        get_head(cluster, index)
    return cluster.try_command("restart propose --output=manifest.json", *options, nodes=cluster.indexes)


def damage_file(path: Path, offset: int) -> bytes:
    """Invert one byte, and return the former content."""
    content = path.read_bytes()
    path.write_bytes(content[:offset] + bytes([content[offset] ^ 0xFF]) + content[offset + 1 :])
    return content


def assert_damage_stops_proposal(cluster: Cluster, source: str, damaged_name: str) -> None:
    result = try_proposal(cluster, f"--source={source}")
    assert f"{damaged_name} of --source {source} is damaged" in result.stdout
    assert (result.returncode, f"--omit-damaged {source}" in result.stderr) == (1, True)
    assert not (cluster.directory / "manifest.json").exists()


@pytest.mark.bug(1580)
def test_damage_at_the_end_of_a_source_stops_the_proposal() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        settings = build_archive_settings(store := cluster.directory / "store", local_seconds=None)
        cluster.configure_nodes(settings, 0)
        start_with_backups(cluster)
        wait_for_upload(cluster, pay_and_get_height(cluster, AMOUNT))
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, name="later")
        restore_backups(cluster, *cluster.indexes)
        cluster.configure_nodes(dict.fromkeys(settings), 0)
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)

        newest_segment = max((cluster.directory / "later-0/blocks").iterdir())
        damage_file(newest_segment, newest_segment.stat().st_size - 1)
        assert_damage_stops_proposal(cluster, "later-0", "a recent block or checkpoint")
        (cluster.directory / "later-1/checkpoints/000001000000.head").write_text("damaged")
        assert_damage_stops_proposal(cluster, "later-1", "a recent block or checkpoint")

        for path in [*list_packs(store), *store.glob("*/v1/checkpoints/*")]:
            damage_file(path, 0)
        assert_damage_stops_proposal(cluster, "store", list_packs(store)[-1].name)
        propose_manifest(cluster, "--source=store", "--omit-damaged=store", discards_heads=True)


@pytest.mark.bug(1920)
def test_directory_of_backups_adds_the_head_of_its_latest_backup() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        start_with_backups(cluster)
        backup_command = "node backup --config=nodes/0/node.toml --output=backups"
        cluster.run_command(backup_command)
        payment_height = pay_and_get_height(cluster, AMOUNT)
        cluster.stop_processes(*cluster.indexes)
        cluster.run_command(backup_command)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)

        result = try_proposal(cluster, "--source=backups")
        discarded_heights = [int(height) for height in re.findall(r"--discard (\d+):", result.stderr)]
        assert (result.returncode, max(discarded_heights, default=0) >= payment_height) == (1, True)
        assert str(AMOUNT) in (cluster.directory / "manifest.json.payments.jsonl").read_text()


@pytest.mark.bug(1510)
def test_unread_store_of_a_listed_node_stops_the_proposal() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 3)
        start_with_backups(cluster)
        wait_for_upload(cluster, payment_height := pay_and_get_height(cluster, AMOUNT), 3)
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        unmounted = store.rename(cluster.directory / "unmounted")
        cluster.start_nodes(*cluster.indexes)
        key = cluster.wait_for_json(3, "/v1/restart")["key"]

        result = try_proposal(cluster)
        assert f"NOT COLLECTED: the archive store of the node with key {key}" in result.stdout
        assert (result.returncode, re.findall(r"--omit (\w+)", result.stderr)) == (1, [key])
        (cluster.directory / "empty").mkdir()
        (cluster.directory / "store.toml").write_text(f'[archive_store]\ndirectory = "{cluster.directory}/empty"\n')
        result = try_proposal(cluster, "--source=store.toml", f"--omit={key}")
        assert (result.returncode, "NOT COLLECTED: --source store.toml" in result.stdout) == (0, True)

        unmounted.rename(store)
        cluster.wait_for_height(payment_height, 3)
        wait_for_value(lambda: try_proposal(cluster).returncode == 0)
        restart_chain(cluster)
        assert cluster.get_balance(2) == GENESIS_BALANCE + AMOUNT


@pytest.mark.bug(1511)
@pytest.mark.parametrize("is_discarded_branch_longer", [False, True])
def test_source_shows_a_restart_that_the_nodes_have_lost(is_discarded_branch_longer: bool) -> None:
    """The backups are of the branch that the first restart discarded, and no restored node has the store."""
    with Cluster(interval_ms=50, account_count=16) as cluster:
        settings = build_archive_settings(cluster.directory / "store", local_seconds=None)
        cluster.configure_nodes(settings, 0)
        start_with_backups(cluster)
        wait_for_upload(cluster, cluster.get_height() + (320 if is_discarded_branch_longer else 1))
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes, name="discarded")
        abandon_blocks_after_backups(cluster)
        wait_for_upload(cluster, pay_and_get_height(cluster, AMOUNT) + (0 if is_discarded_branch_longer else 128))
        cluster.kill_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes, name="discarded")
        cluster.configure_nodes(dict.fromkeys(settings), 0)
        cluster.start_nodes(*cluster.indexes)
        wait_for_manifest_request(cluster, *cluster.indexes)

        result = try_proposal(cluster, "--source=store")
        assert (result.returncode, "DISCARDED, with 1 receipts" in result.stdout) == (1, True)
        assert str(AMOUNT) in (cluster.directory / "manifest.json.payments.jsonl").read_text()
        if is_discarded_branch_longer:
            assert_hidden_restart_stops_proposal(cluster, settings)


def assert_hidden_restart_stops_proposal(cluster: Cluster, store_settings: Mapping[str, object]) -> None:
    """Bug 1580: only the store's manifest shows that it has later blocks below the nodes' heads."""
    [manifest_path] = (cluster.directory / "store").glob("*/v1/restarts/*")
    content = damage_file(manifest_path, 0)
    assert_damage_stops_proposal(cluster, "store", manifest_path.name)
    for stored_content in (manifest_path.read_bytes(), content):
        cluster.stop_processes(0)
        manifest_path.write_bytes(stored_content)
        cluster.configure_nodes(store_settings, 0)
        cluster.start_nodes(0)
        key = cluster.wait_for_json(0, "/v1/restart")["key"]
        result = try_proposal(cluster)
        assert f"NOT COLLECTED: the archive store of the node with key {key}" in result.stdout
        assert (result.returncode, f"--omit {key}" in result.stderr) == (1, True)
