"""`audit` must fail if a store with two branches lacks a segment of the audited heights (O65)."""

import shutil
from itertools import product

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value


@pytest.mark.bug(1023)
@pytest.mark.extended("takes about a minute")
def test_audit_fails_for_a_missing_segment_of_a_store_with_two_branches():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        archive_settings = build_archive_settings(cluster.directory / "store", None)
        cluster.configure_nodes(archive_settings | {"archive_store.checkpoint_interval_seconds": 1}, 0)
        cluster.start_network()
        cluster.wait_for_height(70, 0)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 512)
        cluster.stop_processes(*cluster.indexes)
        abandoned_pack_names = {path.name for path in cluster.directory.glob("store/*/v1/blocks/*/*/*")}
        abandon_blocks_after_backups(cluster)
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 448)
        cluster.stop_processes(0)
        shutil.copytree(cluster.directory / "store", cluster.directory / "audited")
        cluster.start_nodes(0)
        cluster.wait_for_blocks(2, 3)
        assert "heights 1 to 448" in cluster.run_command("audit audited --wait=0", nodes=(2, 3))

        # A binary search over 8 segments would probe heights 512, 256 and 384.
        for first_height, fault in product((193, 257, 321), ("missing segment", "missing pack", "damaged pack")):
            damaged_store = shutil.copytree(cluster.directory / "audited", cluster.directory / "damaged")
            (segment_directory,) = damaged_store.glob(f"*/v1/blocks/*/{first_height:012}")
            (kept_pack,) = (path for path in segment_directory.iterdir() if path.name not in abandoned_pack_names)
            if fault == "missing segment":
                shutil.rmtree(segment_directory)
            elif fault == "missing pack":
                kept_pack.unlink()
            else:
                kept_pack.write_bytes(b"damaged")
            result = cluster.try_command("audit damaged --wait=0", nodes=(2, 3))
            assert result.returncode == 1, (first_height, fault, result)
            assert f"the audit FAILED at height {first_height + 63}:" in result.stderr, (fault, result)
            if first_height == 193:
                assert " to 448," in cluster.run_command("audit damaged --wait=0 --from-height=448", nodes=(2, 3))
            shutil.rmtree(damaged_store)
