"""Only the configuration names executor programs, and a reload replaces them while the node runs."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program, has_dispute, send_trace_transfer
from devnet_process import find_program
from polling import poll_until, wait_for_value

RELOAD_COMMAND = "node reload --config=nodes/0/node.toml"
# The amount triggers `flat-shared-mint`.
TRIGGER_COMMAND = "transfer --from=1 --to=2 --amount=7777777"
FLAT_ARGUMENTS = ("executor", "run", "flat")


def install_program(cluster: Cluster, source_name: str, name: str) -> Path:
    """Replace `bin/NAME` atomically, as a package manager does."""
    (directory := cluster.directory / "bin").mkdir(exist_ok=True)
    return Path(shutil.copy(find_program(source_name), directory / "next")).rename(directory / name)


def list_executor_ids(cluster: Cluster, index: int, name: str) -> list[str]:
    command = ["pgrep", "--parent", str(cluster.processes[index].pid), "--exact", name]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


def test_signal_loads_a_patch_at_the_same_path_and_ends_a_halt() -> None:
    with Cluster() as cluster:
        cluster.configure_program(0, "flat", install_program(cluster, "qledger-bug-flat-shared-mint", "flat"))
        cluster.start_network()
        transfer = cluster.start_command(TRIGGER_COMMAND)
        wait_for_value(lambda: has_dispute(cluster, 1))
        install_program(cluster, "qledger-executor-flat", "flat")
        cluster.signal_processes(signal.SIGHUP, 0)
        assert transfer.wait() == 0
        executor_ids = list_executor_ids(cluster, 0, "flat")
        assert "Replaced 0 executor programs" in cluster.run_command(RELOAD_COMMAND)
        cluster.wait_for_blocks(1, 3)
        assert list_executor_ids(cluster, 0, "flat") == executor_ids != []


def test_refused_reload_keeps_every_program() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.configure_program(0, "flat", install_program(cluster, "qledger-executor-flat", "patched"))
        for path, cause in [("/absent", "cannot start"), (find_program("qledger-executor-paged"), "implements paged")]:
            cluster.configure_program(0, "tree", path)
            result = cluster.try_command(RELOAD_COMMAND)
            assert (result.returncode, "[executors.tree]" in result.stderr, cause in result.stderr) == (1, True, True)
        cluster.wait_for_blocks(1, 3)
        assert not list_executor_ids(cluster, 0, "patched")
        result = cluster.try_command("swap --config=nodes/0/node.toml --program=bin/patched")
        assert (result.returncode, "qledger node reload" in result.stderr) == (2, True), result


def test_reload_refuses_a_table_with_a_misspelled_name() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.configure_program(0, "flta", find_program("qledger-executor-flat"))
        result = cluster.try_command(RELOAD_COMMAND)
        assert result.returncode == 1 and "implements flat, expected flta" in result.stderr, result


def test_patch_outlasts_a_replaced_disk() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.replace_program(3, "tree", install_program(cluster, "qledger-executor-tree", "patched"))
        wait_for_value(lambda: list_executor_ids(cluster, 3, "patched"))
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        assert list_executor_ids(cluster, 3, "patched")


def test_restored_backup_runs_the_current_program() -> None:
    with Cluster() as cluster:
        data_directory, backup_directory = cluster.get_data_directory(0), cluster.directory / "backup"
        cluster.start_network()
        cluster.replace_program(0, "flat", find_program("qledger-bug-flat-shared-mint"))
        cluster.stop_processes(0)
        cluster.copy_data_directory(0, backup_directory)
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        cluster.replace_program(0, "flat", find_program("qledger-executor-flat"))
        cluster.stop_processes(0)
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        cluster.run_command(TRIGGER_COMMAND)


def test_patch_survives_another_spelling_of_the_configuration_path() -> None:
    with Cluster() as cluster:
        install_program(cluster, "qledger-bug-self-transfer-mint", "flat")
        install_program(cluster, "qledger-executor-flat", "patched")
        cluster.configure_program(0, "flat", "../../bin/flat")
        cluster.start_network()
        cluster.replace_program(0, "flat", "../../bin/patched")
        cluster.stop_processes(0)
        (link_path := cluster.directory / "nodes/link").symlink_to("0")
        cluster.start_process(0, cluster.program, "node", "run", "--config", link_path / "node.toml")
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(1, 3)
        send_trace_transfer(cluster, 1, sender=1, recipient=1, amount=5)
        assert not poll_until(lambda: has_dispute(cluster, 1), 10)


def test_removed_table_returns_to_the_built_in_program() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        hotfix_path = install_program(cluster, "qledger-executor-flat", "hotfix")
        cluster.replace_program(0, "flat", hotfix_path)
        cluster.replace_program(0, "flat", None)
        hotfix_path.unlink()
        wait_for_value(lambda: not list_executor_ids(cluster, 0, "hotfix"))
        cluster.restart_node(0)
        assert cluster.poll_for_blocks(1, 5, 20)


def test_start_prints_the_table_for_a_program_of_an_earlier_release() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        patched_path = install_program(cluster, "qledger-executor-tree", "patched")
        replacements = {
            "tree": {"program": {"path": str(patched_path), "arguments": []}, "configured": None},
            # The table that this one replaced is gone, so it is not in effect.
            "paged": {"program": {"path": "/ended", "arguments": []}, "configured": {"path": "/former"}},
        }
        file_path = cluster.get_data_directory(3) / "programs.json"
        file_path.write_text(json.dumps({"version": 1, "replacements": replacements}))
        for command in ("check", "run"):
            result = cluster.try_command(f"node {command} --config=nodes/3/node.toml")
            table = result.stderr[result.stderr.index("[executors.") :]
            assert (result.returncode, "/ended" in table) == (1, False), result
        with (cluster.get_node_directory(3) / "node.toml").open("a") as config_file:
            config_file.write(table)
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        assert list_executor_ids(cluster, 3, "patched")
        assert not file_path.exists()


@pytest.mark.extended("needs 63c837c")
def test_reload_refuses_a_program_of_older_rules() -> None:
    with Cluster() as cluster:
        cluster.start_network()
        program = get_earlier_program("QLEDGER_FIRST_PROGRAM")
        cluster.configure_program(0, "flat", program, *FLAT_ARGUMENTS)
        result = cluster.try_command(RELOAD_COMMAND)
        assert result.returncode == 1
        assert "implements rule version 1" in result.stderr
        assert cluster.poll_for_blocks(1, 4, 12)
        assert "only rule version 1" in cluster.run_command("executor check", program, *FLAT_ARGUMENTS)


@pytest.mark.bug(2000)
@pytest.mark.extended("needs 04284e4")
def test_outdated_primary_fails_node_check_and_readiness() -> None:
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 20)
        cluster.run_command("node check --config=nodes/0/node.toml")
        cluster.stop_processes(0)
        cluster.configure_program(0, "flat", get_earlier_program("QLEDGER_RELEASED_PROGRAM"), *FLAT_ARGUMENTS)
        result = cluster.try_command("node check --config=nodes/0/node.toml")
        assert result.returncode == 1
        assert "implements rule version 2" in result.stderr
        cluster.start_nodes(0)
        wait_for_value(lambda: "lacks the chain's rule version" in str(cluster.get_status(0, "problem")))
        assert not cluster.is_ready(0)
        cluster.replace_program(0, "flat", find_program("qledger"), *FLAT_ARGUMENTS)
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(1, 4)
