"""`qledger node backup` and `qledger node restore`."""

import re
import shutil
import time
from pathlib import Path

from cluster import Cluster
from cluster_operations import build_archive_settings, rotate_validator_key
from cluster_restore import erase_disks, list_packs, pay_and_get_height, start_restored_validators, wait_for_upload
from polling import wait_for_value


def back_up_node(cluster: Cluster, index: int) -> Path:
    output = cluster.run_command(f"node backup --config=nodes/{index}/node.toml --output=backups-{index}")
    return Path(cluster.directory, re.findall(r"to (\S+):", output)[0])


def get_backup_height(path: Path) -> int:
    return int(path.name.split("-")[1])


def restore_node(cluster: Cluster, index: int, *options: object) -> tuple[int, str]:
    """Return the height and hash of the restored head."""
    output = cluster.run_command(f"node restore --config=nodes/{index}/node.toml", *options)
    height, block_hash = re.findall(r"up to block (\d+):(\w+)", output)[0]
    return int(height), block_hash


def check_refusal(cluster: Cluster, command_line: str, expected_text: str) -> None:
    result = cluster.try_command(command_line)
    assert result.returncode == 1 and expected_text in result.stderr, result


def test_each_backup_of_a_pruning_node_under_load_restores_its_height() -> None:
    with Cluster(interval_ms=50, account_count=1000) as cluster:
        settings = {"checkpoint_interval": 1, "retain_heights": 32, "batch_segment_bytes": 65536}
        cluster.configure_nodes({f"storage.{name}": value for name, value in settings.items()}, 3)
        cluster.configure_nodes({"genesis_checkpoint_path": None}, 4)
        cluster.start_network()
        cluster.start_load("--rate=500 --seconds=900 --threads=1")
        backups = [back_up_node(cluster, 3)]
        while cluster.get_first_local_height(3) <= 64 or len(backups) < 10:
            cluster.wait_for_blocks(3, 5)
            height = cluster.get_height(3)
            backups.append(back_up_node(cluster, 3))
            assert get_backup_height(backups[-1]) >= height
        assert cluster.processes["bench"].poll() is None
        assert not [path for path in backups if (path / "signing").exists()]
        assert any(path.stat().st_nlink > 1 for path in backups[1].glob("checkpoints/*"))
        for path in backups:
            height, block_hash = restore_node(cluster, 4, "--backup", path)
            assert height == get_backup_height(path)
            assert cluster.wait_for_json(0, f"/v1/blocks/{height + 1}")["header"]["parent_hash"] == block_hash
            shutil.rmtree(cluster.get_data_directory(4))
        erase_disks(cluster, 3)
        assert restore_node(cluster, 3, "--backup=backups-3")[0] == get_backup_height(backups[-1])
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        assert not cluster.wait_for_json(0, "/v1/evidence")["evidence"]


def test_restore_is_safe_to_interrupt_and_repeat_and_refuses_wrong_input() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster, Cluster(account_count=17) as other:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None), 3)
        restore, data = "node restore --config=nodes/3/node.toml --backup=", cluster.get_data_directory(3)
        check_refusal(cluster, "node backup --config=nodes/3/node.toml --output=backups-3", "no node has started")
        check_refusal(cluster, "node restore --config=nodes/0/node.toml", "nothing to restore from")
        cluster.start_network()
        backup = back_up_node(cluster, 3)
        height = pay_and_get_height(cluster)
        wait_for_upload(cluster, height, 3)
        check_refusal(cluster, "node backup --config=nodes/3/node.toml --output=nodes/3/data/x", "inside data_dir")
        check_refusal(cluster, f"{restore}backups-3", "locked by another process")
        cluster.stop_processes(*cluster.indexes)
        check_refusal(cluster, f"{restore}backups-3", "A restore deletes no block")
        check_refusal(cluster, f"{restore}nodes/0/data", "holds no complete backup")
        check_refusal(other, f"{restore}{backup}", "is a backup of chain")

        shutil.rmtree(data)
        segment = next(backup.glob("blocks/*"))
        content = segment.read_bytes()
        segment.write_bytes(content[::-1])
        check_refusal(cluster, f"{restore}backups-3", f"{segment.name} has changed")
        segment.unlink()
        check_refusal(cluster, f"{restore}backups-3", "the backup is damaged")
        segment.write_bytes(content)

        # A directory in the way of one file ends the copy halfway.
        (data / "membership.log").mkdir()
        check_refusal(cluster, f"{restore}backups-3", "membership.log")
        for command in ("run", "check", "restore"):
            check_refusal(cluster, f"node {command} --config=nodes/3/node.toml", "was interrupted")
        (data / "membership.log").rmdir()
        for delay_ms in range(0, 200, 10):
            process = cluster.start_command(f"{restore}backups-3")
            time.sleep(delay_ms / 1000)
            process.kill()
            process.wait()
        head = restore_node(cluster, 3, "--backup=backups-3")
        assert head[0] == int(list_packs(cluster.directory / "store")[-1].name.split("-")[1]) >= height
        assert restore_node(cluster, 3, "--backup=backups-3") == restore_node(cluster, 3) == head
        cluster.run_command(f"audit --to-height={head[0]} --trusted-header={head[0]}:{head[1]}", data, nodes=())
        cluster.start_network()


def test_archive_alone_restores_the_chain_from_a_checkpoint_after_a_key_rotation() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        settings = {**build_archive_settings(store, None), "archive_store.checkpoint_interval_seconds": 0}
        cluster.configure_nodes(settings)
        cluster.start_network()
        rotate_validator_key(cluster, 0)
        lost_height = (cluster.get_height() // 64 + 1) * 64
        wait_for_value(lambda: cluster.get_metric(0, "archive_checkpoint_height") > lost_height)
        balance = cluster.get_balance(2)
        height = pay_and_get_height(cluster)
        wait_for_upload(cluster, height)
        erase_disks(cluster, *cluster.indexes)
        # Only the stored transition leads from the genesis to the checkpoint's keys.
        for path in list_packs(store):
            if int(path.name.split("-")[1]) <= lost_height:
                path.unlink()
        cluster.configure_nodes({"genesis_checkpoint_path": None}, 0)
        assert restore_node(cluster, 0)[0] >= height
        start_restored_validators(cluster)
        assert cluster.get_balance(2) == balance + 777
