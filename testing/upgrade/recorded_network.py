"""Writes and restores the fixtures, which are stopped networks of earlier releases."""

import json
import os
import shutil
import tarfile
from pathlib import Path

from cluster import Cluster
from cluster_operations import build_archive_settings, override_address
from cluster_restart import hide_record_copy

ARCHIVING_INDEX, GENESIS_BALANCE = 3, 1_000_000_000
RECORDED_NAMES = ["genesis.json", "genesis.checkpoint", "operators", "nodes", "store", "member", "state-a"]


def configure_archive(cluster: Cluster) -> None:
    cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1), ARCHIVING_INDEX)


def write_fixture(cluster: Cluster, output_path: Path) -> None:
    # The link to the journal must survive a move.
    for path in list(cluster.directory.glob("state-a/**/*.pay-journal")):
        target = os.path.relpath(path.readlink(), path.parent)
        path.unlink()
        path.symlink_to(target)
    with tarfile.open(output_path, "w:xz") as archive:
        for name in RECORDED_NAMES:
            if (cluster.directory / name).exists():
                archive.add(cluster.directory / name, name, filter=exclude_configuration)


def exclude_configuration(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith((".toml", ".sock")) else member


def extract_fixture(cluster: Cluster, name: str) -> None:
    """Replace the network of `cluster`, and configure its nodes without starting them."""
    for directory_name in "nodes", "operators":
        shutil.rmtree(cluster.directory / directory_name)
    with tarfile.open(Path(__file__).with_name(f"release-{name}.tar.xz")) as archive:
        archive.extractall(cluster.directory, filter="data")
    cluster.genesis = json.loads((cluster.directory / "genesis.json").read_text())
    for index in cluster.indexes:
        # An upgrade keeps the signing record's file, so the extracted one must not count as a restored copy.
        hide_record_copy(cluster.get_data_directory(index))
        # Another process may use the ports of the genesis.
        for peer in set(cluster.indexes) - {index}:
            override_address(cluster, index, peer, cluster.mesh_addresses[peer])
    if (cluster.directory / "store").exists():
        configure_archive(cluster)
