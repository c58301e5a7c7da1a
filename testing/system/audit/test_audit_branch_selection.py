"""`audit` must pass the kept branch of a store whose abandoned branch is as long, or longer."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value


@pytest.mark.bug(929)
def test_audit_selects_the_branch_of_the_listed_nodes_or_the_trusted_header():
    with Cluster(interval_ms=50) as cluster:
        store, audited = cluster.directory / "store", cluster.directory / "audited"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None))

        def copy_segments(first_heights):
            wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") > first_heights[-1])
            for height in first_heights:
                (directory,) = store.glob(f"*/v1/blocks/*/{height:012}")
                # An unfinished upload has `#` in its name.
                ignore = shutil.ignore_patterns("*#*")
                shutil.copytree(directory, audited / directory.relative_to(store), ignore=ignore, dirs_exist_ok=True)

        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        copy_segments([1, 65, 129])
        abandon_blocks_after_backups(cluster)
        copy_segments([1, 65])

        assert "heights 1 to 128" in cluster.run_command("audit audited --wait=0")
        assert "expected --to-height 192" in cluster.try_command("audit audited --wait=0 --to-height=192").stderr
        trusted_header = f"100:{cluster.wait_for_json(0, '/v1/blocks/100')['hash']}"
        for options, last_height in [("", 100), ("--to-height=90", 90)]:
            command = f"audit audited --wait=0 --trusted-header={trusted_header} {options}"
            assert f"heights 1 to {last_height}," in cluster.run_command(command, nodes=(), machine="offline")
        shutil.rmtree(next(audited.glob("*/v1/blocks/*/000000000129")))
        for options in ("", "--from-height=70"):
            assert " to 128" in cluster.run_command(f"audit audited --wait=0 {options}")
