"""Forks, losses and the restart procedure of docs/operating/recovery.md on a `Cluster`."""

import json
import re
import shutil
import struct
import subprocess
import time
import uuid
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path

from cluster import Cluster
from polling import wait_for_value

SECTOR_BYTES = 512
# In a slot's first sector: the sector's header, the record's marker and its version precede the file's identity.
IDENTITY_OFFSET = 20 + 8 + 4


def hide_record_copy(data_directory: Path) -> None:
    """Give the signing record the identity of its file, as a rollback of a block device leaves it (spec/signer.md)."""
    path = data_directory / "signing"
    birth_time = subprocess.run(["stat", "--format=%.9W", path], capture_output=True, text=True, check=True).stdout
    birth_time_ns, data = int(birth_time.replace(".", "")), bytearray(path.read_bytes())
    identity = struct.pack("<Q", path.stat().st_ino)
    identity += b"\x01" + birth_time_ns.to_bytes(16, "little") if birth_time_ns else b"\x00"
    identity += (time.time_ns() + 60 * 10**9).to_bytes(16, "little")
    for start in (0, len(data) // 2):
        data[start + IDENTITY_OFFSET : start + IDENTITY_OFFSET + len(identity)] = identity
        checked = struct.pack("<Q", start // SECTOR_BYTES) + data[start + 4 : start + SECTOR_BYTES]
        struct.pack_into("<I", data, start, zlib.crc32(checked))
    path.write_bytes(data)


def take_backups(cluster: Cluster, *indexes: int, name: str = "backup") -> None:
    """The nodes must be stopped."""
    for index in indexes:
        cluster.copy_data_directory(index, cluster.directory / f"{name}-{index}")


def restore_backups(cluster: Cluster, *indexes: int, name: str = "backup", is_rollback: bool = False) -> None:
    """With `is_rollback`, no signer can tell the restore from a restart, so a quorum of them forks the chain."""
    for index in indexes:
        shutil.rmtree(cluster.get_data_directory(index), ignore_errors=True)
        shutil.copytree(cluster.directory / f"{name}-{index}", cluster.get_data_directory(index))
        if is_rollback:
            hide_record_copy(cluster.get_data_directory(index))


def get_head(cluster: Cluster, index: int) -> str:
    """Return the stored head as HEIGHT:HASH, in any state of the node."""
    view = wait_for_value(lambda: (view := cluster.get_json(index, "/v1/restart")).get("head") and view)
    certified = view["head"]["certified"]
    if not certified:
        return f"0:{view['chain_id']}"
    return f"{certified['header']['height']}:{certified['certificate']['value']['block_hash']}"


def get_incarnation(cluster: Cluster, index: int) -> int:
    """Return the incarnation of the node's head, or 0 if it does not answer."""
    certified = (cluster.get_json(index, "/v1/restart").get("head") or {}).get("certified")
    return int(certified["header"].get("incarnation", 0)) if certified else 0


def list_running(cluster: Cluster) -> list[int]:
    return [name for name in cluster.processes if isinstance(name, int)]


def propose_manifest(
    cluster: Cluster, *options: object, nodes: Sequence[int] | None = None, discards_heads: bool = False
) -> Path:
    """With `discards_heads`, name each head that the command refuses to discard."""
    nodes = list_running(cluster) if nodes is None else nodes
    for index in nodes:
        get_head(cluster, index)
    path = cluster.directory / f"manifest-{uuid.uuid4()}.json"
    # The heads move while restored nodes still catch up with each other.
    for _ in range(5 if discards_heads else 1):
        result = cluster.try_command("restart propose --output", path, *options, nodes=nodes)
        if result.returncode != 0 and discards_heads:
            heads = [f"--discard={head}" for head in re.findall(r"--discard (\d+:\w+)", result.stderr)]
            result = cluster.try_command("restart propose --output", path, *options, *heads, nodes=nodes)
        if "names no head" not in result.stderr:
            break
    if result.returncode != 0:
        raise RuntimeError(f"expected a manifest, got {result}")
    return path


def approve_manifest(cluster: Cluster, path: Path, operators: Iterable[int] | None = None) -> None:
    """By default, every operator of the genesis signs."""
    indexes = cluster.indexes if operators is None else operators
    for key_path in dict.fromkeys(map(cluster.get_operator_key_path, indexes)):
        cluster.run_command("restart approve", path, "--operator-key", key_path)


def apply_manifest(cluster: Cluster, path: Path, index: int) -> subprocess.CompletedProcess[str]:
    """Return at the adoption. A member's order needs `wait_for_incarnation` first (F13)."""
    return cluster.try_command(f"restart apply --timeout=0 --config=nodes/{index}/node.toml", path)


def read_incarnation(path: Path) -> int:
    return int(json.loads(path.read_text())["restart"]["manifest"]["incarnation"])


def wait_for_incarnation(cluster: Cluster, path: Path, *indexes: int, timeout_s: float = 120) -> None:
    wait_for_value(
        lambda: all(get_incarnation(cluster, index) == read_incarnation(path) for index in indexes), timeout_s
    )
    wait_for_value(lambda: all(map(cluster.is_ready, indexes)), timeout_s)


def restart_chain(
    cluster: Cluster, *options: object, nodes: Sequence[int] | None = None, discards_heads: bool = False
) -> Path:
    """Propose from `nodes`, by default all that run, approve, apply at the first one, and wait until they follow."""
    nodes = list_running(cluster) if nodes is None else nodes

    def try_manifest() -> Path | None:
        """Return None if the first node is still catching up, and so has a head that the manifest cannot name."""
        former_head = get_head(cluster, nodes[0])
        path = propose_manifest(cluster, *options, nodes=nodes, discards_heads=discards_heads)
        approve_manifest(cluster, path)
        if (result := apply_manifest(cluster, path, nodes[0])).returncode == 0:
            return path
        if "which it does not name" in result.stderr and get_head(cluster, nodes[0]) != former_head:
            return None
        raise RuntimeError(f"expected node {nodes[0]} to adopt the manifest, got {result}")

    path = wait_for_value(try_manifest)
    assert path
    wait_for_incarnation(cluster, path, *nodes)
    return path


def build_store_options(cluster: Cluster, store: Path) -> list[str]:
    """Read `store` directly, instead of through forked nodes, which never replay a store that has the other branch."""
    keys = [cluster.wait_for_json(index, "/v1/restart")["key"] for index in cluster.indexes]
    return [f"--source={store}", *(f"--omit={key}" for key in keys)]


def keep_branch(cluster: Cluster, holder: int, *options: object, nodes: Sequence[int] | None = None) -> Path:
    """Restart the chain from the head of `holder`, and discard every other branch."""
    return restart_chain(cluster, f"--base={get_head(cluster, holder)}", *options, nodes=nodes, discards_heads=True)


def abandon_blocks_after_backups(cluster: Cluster) -> None:
    """Restore all validators, and restart the chain from their backups. An archive store then has both branches."""
    cluster.stop_processes(*set(cluster.indexes) & set(cluster.processes))
    restore_backups(cluster, *cluster.indexes)
    # With its store, a node would replay the later blocks.
    for config_path in (cluster.get_node_directory(index) / "node.toml" for index in cluster.indexes):
        config_path.write_text(re.sub(r"(?m)^archive_store\..*\n", "", config_path.read_text()))
    cluster.start_nodes(*cluster.indexes)
    wait_for_manifest_request(cluster, *cluster.indexes)
    path = propose_manifest(cluster, nodes=cluster.indexes, discards_heads=True)
    approve_manifest(cluster, path)
    cluster.stop_processes(*cluster.indexes)
    cluster.configure_nodes({})
    assert [apply_manifest(cluster, path, index).stderr for index in cluster.indexes] == [""] * len(cluster.indexes)
    cluster.start_network()


def wait_for_manifest_request(cluster: Cluster, *indexes: int) -> None:
    """Wait until the validators have found that they can vote only after a manifest."""

    def is_requested(index: int) -> bool:
        return "could form a quorum, so a final block may be missing" in json.dumps(cluster.get_json(index, "/v1/halt"))

    wait_for_value(lambda: all(map(is_requested, indexes)), 120)
