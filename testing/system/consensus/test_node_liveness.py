"""Small bugs that stop a node, halt the chain, or delay a refusal."""

import os
import resource
import shutil
import signal
import time
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, wrap_tree_executor
from devnet_process import find_program
from polling import poll_until, wait_for_value
from process_faults import build_slow_sync_environment

STACK_BYTES = 2 << 30


@pytest.mark.bug(883)
def test_cold_cross_check_that_hangs_in_its_import_is_bypassed():
    with Cluster() as cluster:
        cluster.configure_nodes({"replica.warm_cross_checks": False})
        wrap_tree_executor(cluster, "import time\ntime.sleep(600)", [0])
        cluster.start_network()
        cluster.kill_processes(3)
        cluster.wait_for_blocks(0, 5)
        log = cluster.read_log(0)
        assert 'starting an executor implementation="tree"' in log
        assert "exceeded the timeout" not in log


@pytest.mark.bug(883)
@pytest.mark.parametrize("thread_count", [2, 5, 12, 16, 20, 24, 28, 32])
def test_start_at_a_thread_limit_fails_with_its_cause(thread_count):
    """RLIMIT_NPROC counts the user's other processes and exempts root, so large stacks limit the threads instead."""
    with Cluster() as cluster:
        command = f"ulimit -v {(thread_count * STACK_BYTES + STACK_BYTES // 2) >> 10}; exec $0 node run --config $1"
        environment = {"RUST_MIN_STACK": str(STACK_BYTES), "MALLOC_ARENA_MAX": "1"}
        cluster.start_process(0, "sh", "-c", command, cluster.program, "nodes/0/node.toml", environment=environment)
        assert cluster.processes[0].wait(60) == 1
        assert "RLIMIT_NPROC" in cluster.read_log(0)


@pytest.mark.bug(883)
def test_damage_to_a_downloaded_state_does_not_stop_the_node():
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 40)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.configure_nodes({"genesis_checkpoint_path": None}, 3)
        (signal_path := cluster.directory / "slow-sync").touch()
        cluster.start_nodes(3, environment=build_slow_sync_environment(signal_path, 300))

        def damage_installed_file() -> bool:
            """The file is verified after the sync that follows its rename."""
            for path in cluster.get_data_directory(3).glob("checkpoints/*.state"):
                with suppress(FileNotFoundError):
                    os.truncate(path, 100)
            return "a checkpoint failed verification" in cluster.read_log(3)

        wait_for_value(damage_installed_file)
        signal_path.unlink()
        cluster.wait_until_voting(3)


@pytest.mark.bug(883)
@pytest.mark.parametrize("rule_version", [3, 4])
def test_node_without_space_for_an_import_says_so_and_resumes(rule_version: int) -> None:
    """The import file exceeds the limit of 4 MiB. Under version 4 it has only half a byte per account."""
    account_count = 200_000 if rule_version == 3 else 9_000_000
    with Cluster(
        f"--rule-version={rule_version}", "--custody-keys=1", account_count=account_count, interval_ms=100
    ) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        wait_for_value(lambda: list(cluster.get_data_directory(3).glob("checkpoints/*.manifest")))
        cluster.stop_processes(3)
        command = "trap '' XFSZ; ulimit -S -f 8192; exec $0 node run --config nodes/3/node.toml"
        cluster.start_process(3, "sh", "-c", command, cluster.program)
        wait_for_value(lambda: b"File too large" in cluster.send_request(3, "/v1/status").body)
        assert not cluster.is_voting(3)
        resource.prlimit(cluster.processes[3].pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
        cluster.wait_until_voting(3)


@pytest.mark.bug(883)
def test_read_with_a_paused_signer_names_the_signer():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        cluster.start_network()
        cluster.signal_processes(signal.SIGSTOP, "signer")
        responses = []

        def is_signer_named() -> bool:
            start = time.monotonic()
            responses.append((cluster.send_request(0, "/v1/accounts/1").body, time.monotonic() - start))
            return b"remote signer" in responses[-1][0]

        assert poll_until(is_signer_named, 30), responses
        assert not any(b"replica thread" in body for body, _ in responses), responses


@pytest.mark.bug(883)
def test_start_checks_the_private_paths_of_a_swapped_program():
    with Cluster() as cluster:
        cluster.start_network()
        for name in ("bin", "lib"):
            (cluster.directory / "prefix" / name).mkdir(parents=True)
        program_path = shutil.copy(find_program("qledger-executor-tree"), cluster.directory / "prefix/bin")
        cluster.replace_program(3, "tree", program_path)
        key_path = shutil.copy(cluster.get_node_directory(3) / "validator.key", cluster.directory / "prefix/lib")
        cluster.restart_node(3, {"key_path": key_path})
        assert poll_until(lambda: cluster.processes[3].poll() == 1, 20)
        assert "which executors can read" in cluster.read_log(3)
