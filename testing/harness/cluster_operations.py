"""Operators' procedures and incidents on a `Cluster`."""

import json
import os
import shutil
import sys
from collections.abc import Iterable
from contextlib import nullcontext
from pathlib import Path

from cluster import Cluster
from cluster_restart import restore_backups, take_backups
from cluster_restore import hide_objects
from devnet_process import find_program
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment

# `SIGNAL_AMOUNT` of testing/chaos/src/byzantine/equivocation.rs.
EQUIVOCATION_SIGNAL_AMOUNT = 31_337


def get_earlier_program(variable: str = "QLEDGER_PREVIOUS_PROGRAM") -> Path:
    assert variable in os.environ, f"set {variable} as docs/internals/testing.md describes"
    return Path(os.environ[variable]).absolute()


def build_archive_settings(store: Path, local_seconds: int | None) -> dict[str, object]:
    store.mkdir(exist_ok=True)
    return {
        "archive_store.directory": store,
        "archive_store.local_seconds": local_seconds,
        "archive_store.volume_heights": 64,
    }


def restore_widest_catalog(cluster: Cluster, index: int, store: Path) -> None:
    cluster.get_data_directory(index).mkdir(exist_ok=True)
    # An upload in progress has a `#` in its name.
    path = max(path for path in store.glob("*/v1/catalogs/*") if "#" not in path.name)
    shutil.copy(path, cluster.get_data_directory(index) / "archive-catalog")


def start_network_in_the_past(cluster: Cluster, offset_s: int = 3 * 86_400) -> None:
    """Each node's clock is `offset_s` behind until its next start."""
    cluster.genesis["time_ms"] -= offset_s * 1000
    cluster.write_genesis()
    cluster.start_nodes(*cluster.indexes, environment=build_fixed_clock_environment(f"-{offset_s}"))
    cluster.wait_until_voting(*cluster.indexes)


def override_address(cluster: Cluster, index: int, peer: int, address: str | None) -> None:
    name = cluster.genesis["validators"][peer]["name"]
    cluster.configure_nodes({f'network.address_overrides."{name}"': address}, index)


def add_observer(cluster: Cluster, observer_index: int) -> None:
    cluster.configure_nodes({}, observer_index)
    public_key = cluster.run_command(f"key generate nodes/{observer_index}/validator.key")
    for index in cluster.indexes:
        (cluster.get_node_directory(index) / "observers.txt").write_text(f"observer {public_key}\n")


def configure_remote_signer(cluster: Cluster, address: str, *indexes: int, validator: int = 0) -> list[object]:
    """Let the nodes `indexes` run `validator` through a signer at `address`, and return the signer's command.

    The first is assigned. If there are spares, every validator and each of `indexes` lists them all as observers.
    """
    key_path = f"nodes/{validator}/validator.key"
    validator_key = cluster.run_command(f"key show {key_path}")
    command: list[object] = [cluster.program, "signer", "--genesis=genesis.json", f"--key={key_path}"]
    command += [f"--data-dir=signer-data{validator or ''}", f"--listen-address={address}"]
    for index in indexes:
        settings = {"address": address, "validator_key": validator_key, "client_key_path": "client.key"}
        cluster.configure_nodes({"key_path": None, **{f"signer.{key}": settings[key] for key in settings}}, index)
        client_key = cluster.run_command(f"key generate nodes/{index}/client.key")
        command += ["--client-key", client_key]
        for peer in {*cluster.indexes, *indexes} if len(indexes) > 1 else ():
            cluster.configure_nodes({}, peer)
            with (cluster.get_node_directory(peer) / "observers.txt").open("a") as file:
                file.write(f"node-{index} {client_key}\n")
    return command


# For `wrap_tree_executor`. Forwards the handshake to the real executor, and exits at the first import.
FAILING_IMPORT_SOURCE = """
import struct, subprocess, sys
IMPORT_FRAME_TYPE = 2
child = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
while (header := sys.stdin.buffer.read(9)) and header[0] != IMPORT_FRAME_TYPE:
    child.stdin.write(header + sys.stdin.buffer.read(struct.unpack("<BQ", header)[1]))
    child.stdin.flush()
    header = child.stdout.read(9)
    sys.stdout.buffer.write(header + child.stdout.read(struct.unpack("<BQ", header)[1]))
    sys.stdout.buffer.flush()
sys.exit(1)
"""


def wrap_tree_executor(cluster: Cluster, source: str, indexes: Iterable[int] = (3,)) -> Path:
    """Make the nodes run the Python script `source`, whose argument is the real executor. Return the script's path."""
    path = cluster.directory / "wrapper/executor.py"
    path.parent.mkdir()
    path.write_text(source)
    python_path, arguments = Path(sys.executable).resolve(), ["-I", "-S", path, find_program("qledger-executor-tree")]
    cluster.configure_nodes({"executors.tree.path": python_path, "executors.tree.arguments": arguments}, *indexes)
    return path


def prepare_rotation(cluster: Cluster, index: int) -> None:
    """Write the validator's `next.key`, and the change `rotation.json`."""
    cluster.run_command(f"key generate nodes/{index}/next.key")
    command_line = f"membership rotate {index} --validator-key=nodes/{index}/next.key --output=rotation.json"
    cluster.run_command(command_line, "--operator-key", cluster.get_operator_key_path(index))


def rotate_validator_key(cluster: Cluster, index: int) -> None:
    prepare_rotation(cluster, index)
    key_option = f"--validator-key=nodes/{index}/next.key"
    cluster.run_command("membership submit rotation.json --config=nodes/1/node.toml", key_option)
    (cluster.directory / "rotation.json").unlink()
    cluster.restart_node(index, {"key_path": "next.key"})
    cluster.wait_until_voting(index)
    cluster.wait_for_blocks(index, 3)


def send_trace_transfer(cluster: Cluster, index: int, sender: int, recipient: int, amount: int) -> None:
    """Start sending a transfer without the checks of `qledger transfer`."""
    rows = f"offset_ms,node,from,to,amount,retry_of\n0,0,{sender},{recipient},{amount},\n"
    (cluster.directory / "trace.csv").write_text(rows)
    cluster.start_load("--trace=trace.csv --threads=1", [index])


def has_dispute(cluster: Cluster, index: int) -> bool:
    return bool(cluster.get_json(index, "/v1/halt").get("cause") == "dispute")


def wait_for_round(cluster: Cluster, index: int, round_number: int) -> None:
    wait_for_value(lambda: (cluster.get_status(index, "round") or 0) >= round_number)


def list_evidence(cluster: Cluster, index: int) -> list[tuple[int, str, int | None]]:
    """The offender, the kind and the recorded height of each entry."""
    entries = cluster.wait_for_json(index, "/v1/evidence?min_height=0")["evidence"]
    return [(entry["offender"], next(iter(entry["evidence"])), entry["recorded_height"]) for entry in entries]


def cause_double_proposal(cluster: Cluster) -> list[int]:
    """Make validator 2 send a second proposal only to validator 1, and return the heights that record the evidence."""
    plan = {"byzantine": [2], "second_side": [1], "timing": "AfterFinality", "omits_evidence": False}
    options = "--config=nodes/2/node.toml", f"--behavior={json.dumps({'equivocation': plan})}"

    def try_double_proposal() -> bool:
        """The process selects one round. On a loaded machine, that round can end before its proposal."""
        cluster.stop_processes(2)
        cluster.start_process(2, find_program("qledger-chaos"), "byzantine-node", *options)
        cluster.wait_until_voting(2)
        cluster.run_command(f"transfer --from=1 --to=2 --amount={EQUIVOCATION_SIGNAL_AMOUNT}")
        return bool(poll_until(list_recorded_heights, 20))

    def list_recorded_heights() -> list[int]:
        entries = list_evidence(cluster, 0)
        return [height for offender, kind, height in entries if height and (offender, kind) == (2, "double_proposal")]

    wait_for_value(try_double_proposal)
    heights = list_recorded_heights()
    cluster.restart_node(2)
    cluster.wait_until_voting(*cluster.indexes)
    return heights


def build_fork(cluster: Cluster, first_length: int, second_length: int, store: Path | None = None) -> None:
    """Leave validator 3 on the first branch, and validators 0 to 2, rolled back to snapshots, on the second."""
    cluster.start_network()
    cluster.wait_for_blocks(3, 5)
    cluster.stop_processes(0, 1, 2, 3)
    take_backups(cluster, 0, 1, 2)
    cluster.start_network()
    cluster.wait_for_blocks(3, first_length)
    cluster.stop_processes(3, 0, 1, 2)
    restore_backups(cluster, 0, 1, 2, is_rollback=True)
    with hide_objects(store) if store else nullcontext():
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
    cluster.wait_for_blocks(0, second_length)
    cluster.start_nodes(3)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(4)))
