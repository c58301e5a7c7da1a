"""An import file takes space only during the import."""

import os
import shutil
import subprocess

import pytest

from cluster import Cluster
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug


@pytest.mark.bug(3590)
@mark_known_bug(3590)
@pytest.mark.extended("mounts a tmpfs")
@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
def test_deleted_import_file_takes_no_space() -> None:
    with Cluster(account_count=16) as cluster:
        directory = cluster.get_data_directory(0) / "checkpoints"
        directory.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", directory], check=True)
        cluster.resources.callback(lambda: subprocess.call(["umount", "--lazy", directory]))
        cluster.configure_nodes({"storage.checkpoint_interval": 100_000})
        cluster.start_network()
        wait_for_value(lambda: not list(directory.glob("import-*")))

        def count_unlinked_bytes() -> int:
            linked_bytes = sum(path.stat().st_blocks * 512 for path in directory.iterdir() if path.suffix != ".tmp")
            return shutil.disk_usage(directory).used - linked_bytes

        is_freed = poll_until(lambda: count_unlinked_bytes() == 0, 5)
        with check_regression():
            assert is_freed, count_unlinked_bytes()
