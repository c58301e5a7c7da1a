"""After a restore, no validator votes below a certified block of its archive store or of a connected peer (C33)."""

import subprocess
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_operations import add_observer, build_archive_settings
from cluster_restart import abandon_blocks_after_backups, get_incarnation, hide_record_copy, wait_for_manifest_request
from cluster_restore import (
    erase_disks,
    hide_objects,
    list_packs,
    pay_and_get_height,
    start_restored_validators,
    wait_for_upload,
)
from polling import poll_until, wait_for_value

# Over three times what a restored network needs to resume.
SILENCE_S = 8


def get_backup_path(cluster: Cluster, index: int) -> Path:
    return cluster.directory / f"backup-{index}"


def copy_directory(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", source, target], check=True)


def start_and_back_up(cluster: Cluster) -> None:
    cluster.start_network()
    cluster.stop_processes(*cluster.indexes)
    for index in cluster.indexes:
        copy_directory(cluster.get_data_directory(index), get_backup_path(cluster, index))
    cluster.start_network()


def restore_backups(cluster: Cluster) -> None:
    erase_disks(cluster, *cluster.indexes)
    for index in cluster.indexes:
        copy_directory(get_backup_path(cluster, index), cluster.get_data_directory(index))


def configure_store(cluster: Cluster, *indexes: int) -> Path:
    store = cluster.directory / "store"
    cluster.configure_nodes(build_archive_settings(store, local_seconds=None), *indexes)
    return store


def wait_for_problem(cluster: Cluster, index: int, text: str) -> None:
    wait_for_value(lambda: text in (cluster.get_status(index, "problem") or ""), 60)


def check_no_block(cluster: Cluster, height: int) -> None:
    """No running node may pass `height`, or say that it is live."""

    def has_resumed() -> bool:
        return any(cluster.get_height(index) > height or cluster.is_voting(index) for index in cluster.indexes)

    assert not poll_until(has_resumed, SILENCE_S)


@pytest.mark.bug(1201, 3080)
@pytest.mark.parametrize("archiving_indexes", [(0, 1, 2, 3), (3,)], ids=["all-archive", "smallest-archives"])
def test_archived_payment_survives_the_restore_of_plain_copies(archiving_indexes: tuple[int, ...]) -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        configure_store(cluster, *archiving_indexes)
        start_and_back_up(cluster)
        balance = cluster.get_balance(2)
        height = pay_and_get_height(cluster)
        block = cluster.wait_for_json(0, f"/v1/blocks/{height}")
        wait_for_upload(cluster, height, archiving_indexes[0])
        restore_backups(cluster)
        start_restored_validators(cluster)
        assert cluster.get_balance(2) == balance + 777
        cluster.wait_for_blocks(0, 3)
        assert cluster.wait_for_json(0, f"/v1/blocks/{height}")["header"] == block["header"]
        # This client has stored a header from before the restore.
        pay_and_get_height(cluster, 1)


@pytest.mark.bug(3081)
def test_emptied_validators_replay_their_store() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        configure_store(cluster)
        cluster.start_network()
        wait_for_upload(cluster, height := pay_and_get_height(cluster))
        erase_disks(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        # No validator votes without a manifest, so only the store can have supplied those blocks.
        wait_for_manifest_request(cluster, *cluster.indexes)
        cluster.wait_for_height(height, *cluster.indexes)
        assert not any(map(cluster.is_voting, cluster.indexes))


def test_rolled_back_quorum_of_an_old_membership_replays_the_store() -> None:
    """The scenario of bug 422, with a store. The signing records look intact."""
    with Cluster(interval_ms=50, account_count=16) as cluster:
        configure_store(cluster)
        cluster.start_network()
        cluster.stop_processes(*cluster.indexes)
        # The original files keep their inodes and times, as in a block device's snapshot. The nodes continue on copies.
        for index in cluster.indexes:
            directory = cluster.get_data_directory(index)
            copy_directory(directory.rename(get_backup_path(cluster, index)), directory)
        start_restored_validators(cluster)
        cluster.record_change("membership propose stake 1 2000000")
        height = pay_and_get_height(cluster)
        wait_for_upload(cluster, height)
        erase_disks(cluster, 0, 2, 3)
        cluster.kill_processes(1)
        for index in (0, 2, 3):
            get_backup_path(cluster, index).rename(cluster.get_data_directory(index))
        cluster.start_nodes(0, 2, 3)

        def has_replayed() -> bool:
            account = cluster.get_json(0, "/v1/accounts/2")
            assert not account or account["height"] >= height
            return all(cluster.get_height(index) >= height for index in (0, 2, 3))

        wait_for_value(has_replayed, 60)
        cluster.start_nodes(1)
        cluster.wait_until_voting(*cluster.indexes)


def test_only_a_restored_validator_waits_for_an_unreadable_store() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, unmounted = configure_store(cluster), cluster.directory / "unmounted"
        start_and_back_up(cluster)
        balance = cluster.get_balance(2)
        height = pay_and_get_height(cluster)
        wait_for_upload(cluster, height)
        cluster.stop_processes(*cluster.indexes)
        store.rename(unmounted)
        assert "does not vote" not in cluster.run_command("node check --config=nodes/0/node.toml")
        cluster.start_network()

        restore_backups(cluster)
        assert "restored or empty, so a validator does not vote" in cluster.run_command(
            "node check --config=nodes/0/node.toml"
        )
        # The second start must not take the record of the first for an intact one.
        for _ in range(2):
            cluster.start_nodes(*cluster.indexes)
            wait_for_problem(cluster, 0, "does not vote until it can read its archive store")
            cluster.kill_processes(*cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        check_no_block(cluster, height - 1)
        cluster.kill_processes(0)
        unmounted.rename(store)
        assert "archive_store reaches height" in cluster.run_command("node check --config=nodes/0/node.toml")
        cluster.wait_for_height(height, 1, 2, 3)
        cluster.kill_processes(1, 2, 3)
        start_restored_validators(cluster)
        assert cluster.get_balance(2) == balance + 777


def test_validators_wait_below_a_gap_in_the_store() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = configure_store(cluster, 3)
        start_and_back_up(cluster)
        gap_height = (cluster.get_height() // 64 + 1) * 64
        wait_for_upload(cluster, gap_height + 128, 3)
        restore_backups(cluster)
        pack = list_packs(store)[gap_height // 64]
        content = pack.read_bytes()
        pack.write_bytes(content[::-1])
        cluster.start_nodes(*cluster.indexes)
        wait_for_problem(cluster, 3, "no intact blocks or checkpoint that lead to it")
        check_no_block(cluster, gap_height)
        pack.write_bytes(content)
        cluster.wait_for_height(gap_height + 128, *cluster.indexes)


def test_two_certified_blocks_in_the_store_stop_the_node() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = configure_store(cluster)
        start_and_back_up(cluster)
        wait_for_upload(cluster, pay_and_get_height(cluster))
        restore_backups(cluster)
        # A rollback that no signer detects starts a second branch without a manifest.
        for index in cluster.indexes:
            hide_record_copy(cluster.get_data_directory(index))
            # With a catalog, the node would refuse the empty store.
            for path in cluster.get_data_directory(index).glob("archive-catalog*"):
                path.unlink()
        with hide_objects(store):
            cluster.start_network()
            wait_for_upload(cluster, cluster.get_height() + 1)
            restore_backups(cluster)

        result = cluster.try_command("node restore --config=nodes/0/node.toml")
        assert result.returncode == 1 and "two different certified blocks at height" in result.stderr
        cluster.start_nodes(*cluster.indexes)
        for index in cluster.indexes:
            assert cluster.processes[index].wait(60) == 1
            assert "two different certified blocks at height" in cluster.read_log(index)


def test_store_with_a_discarded_branch_restores_the_kept_one() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        configure_store(cluster)
        start_and_back_up(cluster)
        balance = cluster.get_balance(2)
        wait_for_upload(cluster, pay_and_get_height(cluster) + 128)
        abandon_blocks_after_backups(cluster)
        cluster.run_command("restart accept", incarnation := get_incarnation(cluster, 0))
        wait_for_upload(cluster, height := pay_and_get_height(cluster, 5))
        # The backups precede the manifest, so only the store shows which branch is kept.
        restore_backups(cluster)
        cluster.run_command("node restore --config=nodes/0/node.toml")
        start_restored_validators(cluster)
        assert cluster.get_balance(2) == balance + 5
        assert cluster.wait_for_json(3, f"/v1/blocks/{height}")["header"]["incarnation"] == incarnation


def test_payment_that_only_an_observer_has_survives_the_restore() -> None:
    observer = 4
    with Cluster(interval_ms=50, account_count=16) as cluster:
        add_observer(cluster, observer)
        start_and_back_up(cluster)
        cluster.start_nodes(observer)
        balance = cluster.get_balance(2)
        cluster.wait_for_blocks(0, 100)
        height = pay_and_get_height(cluster)
        cluster.wait_for_height(height, observer)
        restore_backups(cluster)
        # One validator cannot resume the chain, so the observer connects to it in time.
        cluster.start_nodes(3)
        cluster.wait_for_height(height, 3)
        cluster.kill_processes(3)
        start_restored_validators(cluster)
        assert cluster.get_balance(2) == balance + 777
