"""Checkpoint sectors that are damaged one after another under load, and repaired by parity, must not halt finality."""

import os
import re
import time

import pytest

from cluster import Cluster
from polling import poll_until, wait_for_value
from process_faults import SECTOR_BYTES
from regression import check_regression

SECTORS_PER_BURST, MAX_DURATION_S = 20, 75


@pytest.mark.bug(408)
@pytest.mark.extended("can take over two minutes")
def test_repaired_checkpoint_damage_does_not_halt_finality():
    with Cluster(account_count=200_000, interval_ms=50) as cluster:
        # With a slow scrub, only the blocks' checks find the damage.
        cluster.configure_nodes({"storage.scrub_bytes_per_second": 100_000}, 0)
        cluster.start_network()
        path = cluster.get_data_directory(0) / "checkpoints/000000000000.state"
        wait_for_value(path.with_suffix(".state.parity").exists)
        cluster.start_load(f"--rate=1500 --seconds={MAX_DURATION_S + 10} --shape=uniform --unique --threads=1", [1])
        time.sleep(2)
        original, deadline, burst_count = path.read_bytes(), time.monotonic() + MAX_DURATION_S, 0
        with path.open("r+b", buffering=0) as file:
            while time.monotonic() < deadline and "refusing to precommit" not in cluster.read_log(0):
                first_sector, burst_count = 10 + burst_count * SECTORS_PER_BURST % 2000, burst_count + 1
                for sector in range(first_sector, first_sector + SECTORS_PER_BURST):
                    offset = sector * SECTOR_BYTES
                    os.pwrite(
                        file.fileno(), bytes(byte ^ 1 for byte in original[offset : offset + SECTOR_BYTES]), offset
                    )
                    time.sleep(0.003)
                if not poll_until(lambda: os.pread(file.fileno(), len(original), 0) == original, 3):
                    os.pwrite(file.fileno(), original, 0)
        with check_regression():
            assert cluster.poll_for_blocks(1, 20, 30), re.findall("refusing to precommit.*", cluster.read_log(0))[:1]
