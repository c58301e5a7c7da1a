"""A validator keeps voting through the faults of its guards and their records (spec/guard.md)."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from cluster import Cluster
from cluster_operations import configure_remote_signer
from devnet_process import find_program
from executor_faults import ExecutorFaultCluster
from polling import wait_for_value


def list_guard_ids(cluster: Cluster, name: int | str) -> list[int]:
    guard_ids = []
    for path in Path(f"/proc/{cluster.processes[name].pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            commands = {int(child): Path(f"/proc/{child}/cmdline").read_bytes() for child in path.read_text().split()}
            guard_ids += [
                child for child, command in commands.items() if command.endswith((b"guard\0run\0", b"guard\0"))
            ]
    return guard_ids


def count_refusals(cluster: Cluster, index: int) -> int:
    lines = cluster.send_request(index, "/metrics").body.decode().splitlines()
    counts = [int(line.split()[1]) for line in lines if line.startswith("qledger_guard_refusals_total{")]
    assert counts
    return sum(counts)


def test_killed_guards_restart_in_the_node_and_in_the_signer() -> None:
    with Cluster() as cluster:
        guard_path = find_program("qledger-guard")
        cluster.configure_nodes({"guard.path": guard_path}, 1)
        command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.start_process("signer", *command, "--guard", guard_path)
        cluster.start_network()
        # A node with a remote signer has only the block guard.
        guard_counts: dict[int | str, int] = {"signer": 1, 0: 1, 1: 2, 2: 2, 3: 2}
        wait_for_value(lambda: {name: len(list_guard_ids(cluster, name)) for name in guard_counts} == guard_counts)
        for name in guard_counts:
            for guard_id in list_guard_ids(cluster, name):
                os.kill(guard_id, signal.SIGKILL)

        wait_for_value(lambda: cluster.get_metric(1, "guard_failures_total") >= 2)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(0, 5)
        assert "the signing guard failed" in cluster.read_log("signer")
        assert [count_refusals(cluster, index) for index in cluster.indexes] == [0] * 4


def test_whole_network_resumes_with_missing_old_and_damaged_guard_records() -> None:
    with Cluster() as cluster:
        paths = [cluster.get_data_directory(index) / "signing-guard" for index in cluster.indexes]
        cluster.start_network()
        cluster.wait_for_blocks(0, 3)
        cluster.kill_processes(1)
        old_record = paths[1].read_bytes()
        cluster.start_nodes(1)
        cluster.wait_until_voting(1)
        cluster.wait_for_blocks(0, 3)
        cluster.kill_processes(*cluster.indexes)
        paths[0].unlink()
        paths[1].write_bytes(old_record)
        paths[2].write_bytes(b"\xff" * 4096)

        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        assert [count_refusals(cluster, index) for index in cluster.indexes] == [0] * 4


def test_cross_check_with_a_wrong_attestation_does_not_stop_its_validator() -> None:
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("sharded", "paged", "tree", indexes=[0])
        cluster.start_network()
        for name in ("sharded", "paged", "tree"):
            cluster.set_fault(name, "wrong_attestation")

        wait_for_value(lambda: cluster.get_metric(0, 'guard_refusals_total{check="attested"}') > 0)
        wait_for_value(lambda: cluster.get_metric(0, "executor_failures_total") > 0)
        # Every quorum needs validator 0.
        cluster.wait_for_blocks(1, 5)
