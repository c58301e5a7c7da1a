"""After the documented restore procedure, a node must not run a program that was replaced since its backup."""

import re
import shutil
from pathlib import Path

import pytest

from cluster import Cluster
from devnet_process import find_program
from regression import check_regression, mark_known_bug


def list_files_to_delete() -> list[str]:
    """The files that the procedure's step for `swap --program` deletes from the data directory."""
    manual = (Path(__file__).parents[2] / "docs/storage.md").read_text()
    [step] = re.findall(r"^\d\. If you ran `swap --program`.*", manual, re.MULTILINE)
    return re.findall(r"`([\w.]+\.json)`", step.partition("delete")[2])


@pytest.mark.parametrize("has_manual_step", [True, pytest.param(False, marks=mark_known_bug(1069))])
def test_bug_1069_restore_procedure_starts_the_current_program(has_manual_step: bool) -> None:
    with Cluster() as cluster:
        current_path, swap = find_program("qledger-executor-flat"), "swap --config=nodes/0/node.toml --program"
        data_directory, backup_directory = cluster.get_data_directory(0), cluster.directory / "backup"
        cluster.configure_nodes({"executors.flat.path": current_path}, 0)
        cluster.start_network()
        cluster.run_command(swap, find_program("qledger-bug-flat-shared-mint"))
        cluster.stop_processes(0)
        cluster.copy_data_directory(0, backup_directory)
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        cluster.run_command(swap, current_path)
        cluster.stop_processes(0)

        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
        for name in list_files_to_delete() if has_manual_step else []:
            (data_directory / name).unlink()
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        result = cluster.try_command("transfer --from=1 --to=2 --amount=7777777")
        with check_regression():
            assert result.returncode == 0, result
