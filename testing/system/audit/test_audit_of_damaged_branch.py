"""`audit` must fail at a damaged pack of the kept branch, although the store also has an abandoned branch (O65)."""

import re
import shutil
import subprocess

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value

pytestmark = pytest.mark.extended("takes about a minute")


def audit_damaged_store(kept_height: int, damaged_height: int) -> subprocess.CompletedProcess[str]:
    """Archive the abandoned branch to 512 and the kept one to `kept_height`. Damage the pack at `damaged_height`."""
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", None), 0)
        cluster.start_network()
        cluster.wait_for_height(70, 0)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 512)
        cluster.stop_processes(*cluster.indexes)
        abandoned_pack_names = {path.name for path in cluster.directory.glob("store/*/v1/blocks/*/*/*")}
        abandon_blocks_after_backups(cluster)
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= kept_height)
        cluster.stop_processes(0)
        audited_store = shutil.copytree(cluster.directory / "store", cluster.directory / "audited")
        cluster.start_nodes(0)
        cluster.wait_for_blocks(2, 3)
        assert f"heights 1 to {kept_height}," in cluster.run_command("audit audited --wait=0", nodes=(2, 3))

        pack_paths = audited_store.glob(f"*/v1/blocks/*/{damaged_height:012}/*")
        (kept_pack,) = (path for path in pack_paths if path.name not in abandoned_pack_names)
        kept_pack.write_bytes(b"damaged")
        return cluster.try_command("audit audited --wait=0", nodes=(2, 3))


@pytest.mark.bug(1040)
def test_audit_fails_for_a_damaged_last_pack_of_the_shorter_branch():
    result = audit_damaged_store(kept_height=448, damaged_height=385)
    assert result.returncode == 1 and "the audit FAILED" in result.stderr, result.stdout + result.stderr


@pytest.mark.bug(1041)
def test_audit_names_a_height_of_the_damaged_pack_of_the_longer_branch():
    result = audit_damaged_store(kept_height=640, damaged_height=449)
    match = re.search(r"the audit FAILED at height (\d+):", result.stderr)
    assert result.returncode == 1 and match, result
    assert 449 <= int(match[1]) <= 512, result.stderr
