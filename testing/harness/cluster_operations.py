"""Operators' procedures and incidents on a `Cluster`."""

import os
import shutil
import sys
from collections.abc import Iterable
from pathlib import Path

from cluster import Cluster
from devnet_process import find_program
from polling import wait_for_value
from process_faults import build_fixed_clock_environment


def get_earlier_program(variable: str = "QLEDGER_PREVIOUS_PROGRAM") -> Path:
    assert variable in os.environ, f"set {variable} as docs/testing.md describes"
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
    """Let the nodes `indexes` run `validator` through a signer at `address`, and return the signer's command."""
    key_path = f"nodes/{validator}/validator.key"
    validator_key = cluster.run_command(f"key show {key_path}")
    command: list[object] = [cluster.program, "signer", "--genesis=genesis.json", f"--key={key_path}"]
    command += [f"--data-dir=signer-data{validator or ''}", f"--listen-address={address}"]
    for index in indexes:
        settings = {"address": address, "validator_key": validator_key, "client_key_path": "client.key"}
        cluster.configure_nodes({"key_path": None, **{f"signer.{key}": settings[key] for key in settings}}, index)
        command += ["--client-key", cluster.run_command(f"key generate nodes/{index}/client.key")]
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
    cluster.run_command("membership submit rotation.json --config=nodes/1/node.toml")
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
    """Make validators sign the rounds of one height twice, and return the heights that record evidence."""
    cluster.stop_processes(2, 3)
    wait_for_round(cluster, 0, 8)
    cluster.stop_processes(0, 1)
    for index in cluster.indexes:
        # Only validator 1 keeps the first proposals.
        for name in ["signing", "disputed-block"] + ["proposals", "lost-proposals"] * (index != 1):
            (cluster.get_data_directory(index) / name).unlink(missing_ok=True)
    cluster.start_nodes(*cluster.indexes)
    wait_for_value(lambda: all(map(cluster.is_ready, cluster.indexes)))
    cluster.wait_for_blocks(0, 21)
    return [height for _, _, height in list_evidence(cluster, 0) if height]


def rejoin_until_progress(cluster: Cluster, indexes: Iterable[int]) -> None:
    """Repeat `node rejoin`, which has no effect on a node that is still starting, until finality resumes."""

    def permit_rejoins() -> bool:
        for index in indexes:
            cluster.permit_rejoin(index)
        return cluster.poll_for_blocks(0, 2, 5)

    wait_for_value(lambda: all(map(cluster.get_height, indexes)))
    if not cluster.poll_for_blocks(0, 2, 3):
        wait_for_value(permit_rejoins)


def build_fork(cluster: Cluster, first_length: int, second_length: int) -> None:
    """Leave validator 3 on the first branch, and validators 0 to 2, restored from backups, on the second."""
    cluster.start_network()
    cluster.wait_for_blocks(3, 5)
    cluster.stop_processes(0, 1, 2, 3)
    for index in range(3):
        cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
    cluster.start_network()
    cluster.wait_for_blocks(3, first_length)
    cluster.stop_processes(3, 0, 1, 2)
    for index in range(3):
        shutil.rmtree(cluster.get_data_directory(index))
        shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
    cluster.start_nodes(0, 1, 2)
    rejoin_until_progress(cluster, range(3))
    cluster.wait_for_blocks(0, second_length)
    cluster.start_nodes(3)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(4)))
