"""`node restore` installs no checkpoint above a head of another branch (O3, AR19)."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import restore_backups, take_backups
from cluster_restore import wait_for_upload
from regression import check_regression, mark_known_bug

pytestmark = pytest.mark.extended("takes about a minute")


@pytest.mark.parametrize(
    "has_trusted_header",
    [pytest.param(True, marks=pytest.mark.bug(3650)), pytest.param(False, marks=mark_known_bug(3650))],
)
def test_restore_refuses_a_head_of_another_branch(has_trusted_header: bool) -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.stop_processes(0, 1, 2, 3)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=777", nodes=[0])
        cluster.wait_for_blocks(3, 3)
        cluster.stop_processes(3, 0, 1, 2)
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.run_command("transfer --from=5 --to=6 --amount=1", nodes=[0], machine="b")
        cluster.wait_for_pruning(128, 0, 1, 2)
        cluster.wait_for_height(200, 0)
        height = cluster.get_height(0)
        header = f"{height}:{cluster.wait_for_json(0, f'/v1/blocks/{height}')['hash']}"
        cluster.wait_for_blocks(0, 40)
        settings = build_archive_settings(cluster.directory / "store", local_seconds=None)
        upload_settings = {"storage.retain_heights": None, "archive_store.checkpoint_interval_seconds": 0}
        cluster.restart_node(0, settings | upload_settings)
        wait_for_upload(cluster, height + 96)
        cluster.configure_nodes(settings | {"trusted_header": header if has_trusted_header else None}, 3)
        result = cluster.try_command("node restore --config=nodes/3/node.toml")
        with check_regression():
            assert result.returncode == 1, result
