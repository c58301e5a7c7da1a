"""A damaged pack of the kept branch stops the restore, also below a longer discarded branch."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from cluster_restore import erase_disks, list_packs, pay_and_get_height, wait_for_upload


@pytest.mark.bug(3344)
def test_damaged_pack_below_a_discarded_branch_is_reported() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 0)
        cluster.start_network()
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_upload(cluster, 320)
        abandon_blocks_after_backups(cluster)
        discarded_packs = list_packs(store)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=backups")
        [backup_path] = (cluster.directory / "backups").iterdir()
        damaged_height = (int(backup_path.name.split("-")[1]) // 64 + 2) * 64
        cluster.wait_for_height(damaged_height + 1, 0)
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height)
        erase_disks(cluster, *cluster.indexes)
        # The pack of the payment stays intact.
        [path] = [
            path for path in set(list_packs(store)) - set(discarded_packs) if f"-{damaged_height:012}-" in path.name
        ]
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])

        restore = cluster.try_command("node restore --config=nodes/0/node.toml --backup=backups")
        assert restore.returncode == 1 and "the restore ended at height" in restore.stderr, restore
