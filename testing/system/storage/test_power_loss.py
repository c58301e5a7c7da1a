"""No confirmed transfer may be lost when every node's file system drops its unsynced writes at once (P2)."""

import ctypes
import fcntl
import os
import random
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import list_evidence
from devnet_process import require_program
from isolation import call_in_subprocess, start_call
from polling import wait_for_value

SEED, POWER_LOSS_COUNT, CLIENT_COUNT = 712, 20, 8
IMAGE_BYTES = 512 << 20
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class LoopDisk:
    """An ext4 image that is mounted at `directory` until its `Cluster` ends."""

    def __init__(self, cluster, directory):
        self.directory, self._image_path = directory, directory.with_suffix(".img").resolve()
        directory.mkdir()
        with self._image_path.open("wb") as file:
            file.truncate(IMAGE_BYTES)
        subprocess.run([require_program("mkfs.ext4"), "-q", self._image_path], check=True)
        self._mount_image()
        cluster.resources.callback(self._unmount_image)

    def _mount_image(self):
        subprocess.run(["mount", "-o", "loop", self._image_path, self.directory], check=True)

    def _unmount_image(self):
        # A killed node's executors exit a moment after it.
        wait_for_value(lambda: subprocess.run(["umount", self.directory], capture_output=True).returncode == 0, 60)

    def drop_unsynced_writes(self):
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            device = os.fstat(descriptor).st_dev
            backing_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            assert backing_path.read_text().strip() == str(self._image_path), "the file system is not this image's"
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self):
        self._unmount_image()
        self._mount_image()


def cut_power(cluster, disks):
    cluster.signal_processes(signal.SIGSTOP, *cluster.indexes)
    for index in cluster.indexes:
        os.waitid(os.P_PID, cluster.processes[index].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    for disk in disks:
        (disk.directory / "unsynced").write_text("control")
        disk.drop_unsynced_writes()
    cluster.kill_processes(*cluster.indexes)
    for disk in disks:
        disk.remount_image()
        path = disk.directory / "unsynced"
        assert not path.exists() or not path.read_text(), "an unsynced write survived"


def send_transfers(cluster, sender, index, is_stopped):
    """Return the height at which node `index` confirmed each transaction, by id."""
    heights = {}
    while not is_stopped.is_set():
        transaction = sender.sign_transaction()
        (result,) = submit_transactions(cluster, index, [transaction], wait_ms=2000)
        if result.outcome == "settled":
            heights[transaction.id.hex()] = result.height
        else:
            time.sleep(0.05)
    return heights


def check_power_losses():
    # Another process's copy of a shared mount would keep a file system alive after its `umount`.
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    generator, is_stopped = random.Random(SEED), threading.Event()
    with Cluster(interval_ms=50) as cluster:
        disks = [LoopDisk(cluster, cluster.get_node_directory(index) / "disk") for index in cluster.indexes]
        cluster.configure_nodes({"data_dir": "disk/data", "storage.checkpoint_interval": 8})
        cluster.resources.callback(is_stopped.set)
        cluster.start_network()
        senders = [create_genesis_sender(cluster, 2 + index) for index in range(CLIENT_COUNT)]
        clients = [start_call(send_transfers, cluster, sender, sender.id % 4, is_stopped) for sender in senders]
        for _ in range(POWER_LOSS_COUNT):
            cluster.wait_for_blocks(0, 5)
            time.sleep(generator.uniform(0, 2))
            cut_power(cluster, disks)
            cluster.start_network()
        is_stopped.set()
        heights = {id: height for client in clients for id, height in client.result().items()}
        print(f"{len(heights)} confirmed transfers")
        assert len(heights) > POWER_LOSS_COUNT * CLIENT_COUNT
        for index in cluster.indexes:
            assert not list_evidence(cluster, index)
            for id, height in heights.items():
                answer = cluster.wait_for_json(index, f"/v1/transactions/{id}?min_height={height}")
                assert (answer["status"], (answer.get("receipt") or {}).get("height")) == ("settled", height), index
            cluster.run_command(f"audit nodes/{index}/disk/data")


@pytest.mark.bug(712)
@pytest.mark.extended("needs root and loop devices")
def test_confirmed_transfers_survive_a_power_loss_of_every_node():
    call_in_subprocess(check_power_losses)
