"""Limits the instructions of upgrades and of blocks with many buckets. No machine's speed or load changes that count.

Valgrind's virtual CPU has no SHA or AVX-512 instructions, so a SHA-256 compression takes up to about 3,500 of them.
"""

import re
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from block_costs import BUCKET_COUNT, HEIGHT, WORKLOADS, Workload
from executor_process import EXECUTOR_NAMES, build_model_command, import_checkpoint

from devnet_process import find_program, require_program
from qledger_model.protocol import COMMIT
from qledger_model.version4.checkpoint import encode_checkpoint

# The number of items, and the most instructions for each.
LIMITS = {
    # A block hashes 60 bytes for each bucket of each window.
    "version-2-buckets": (BUCKET_COUNT, 20_000),
    "version-4-buckets": (BUCKET_COUNT, 10_000),
    # One instruction for each nanosecond of CPU time that V6, and then V35, may take on two threads.
    "version-2-upgrade-accounts": (500_000, 15),
    "version-4-upgrade-accounts": (500_000, 30),
    "version-4-upgrade-hashes": (400_000, 2400),
}
TIMEOUT_SECONDS = 600


def write_checkpoint(directory: Path, workload: Workload, item_count: int) -> Path:
    (path := directory / "checkpoint").write_bytes(encode_checkpoint(workload.build_state(item_count)))
    return path


def count_instructions(command: Sequence[str], workload: Workload, checkpoint_path: Path, directory: Path) -> int:
    """The executor has one thread, because the threads of a pool spin for a varying time."""
    output_path, pipe_option = directory / "callgrind", f"--vgdb-prefix={directory / 'vgdb'}"
    valgrind = [require_program("valgrind"), "--tool=callgrind", "--quiet", "--instr-atstart=no", pipe_option]
    command = [*valgrind, f"--callgrind-out-file={output_path}", *command]
    with import_checkpoint(command, checkpoint_path, workload.get_version(), HEIGHT, 1, TIMEOUT_SECONDS) as executor:
        vgdb = [require_program("vgdb"), pipe_option, f"--pid={executor.process_id}"]
        executor.settings = workload.earlier_settings
        executor.run_blocks([[]])
        subprocess.run([*vgdb, "instrumentation", "on"], check=True, capture_output=True, timeout=TIMEOUT_SECONDS)
        executor.settings = workload.settings
        executor.run_blocks([[]], [COMMIT])
        subprocess.run([*vgdb, "dump"], check=True, capture_output=True, timeout=TIMEOUT_SECONDS)
    (count,) = re.findall(r"^totals: (\d+)$", output_path.with_suffix(".1").read_text(), re.MULTILINE)
    return int(count)


@pytest.fixture(scope="module", params=WORKLOADS)
def workload_name(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(scope="module")
def checkpoint_path(workload_name: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    path = write_checkpoint(tmp_path_factory.mktemp("state"), WORKLOADS[workload_name], LIMITS[workload_name][0])
    yield path
    path.unlink()


@pytest.mark.parametrize("name", EXECUTOR_NAMES)
def test_block_stays_within_its_instruction_limit(name, workload_name, checkpoint_path, tmp_path):
    command, (item_count, limit) = [str(find_program(f"qledger-executor-{name}"))], LIMITS[workload_name]
    count = count_instructions(command, WORKLOADS[workload_name], checkpoint_path, tmp_path)
    print(f"{name} takes {count / item_count:.2f} instructions for each item of {workload_name}")
    assert 0 < count <= limit * item_count


def test_upgrade_that_hashes_every_account_is_detected(tmp_path):
    """The model computes each state root from the whole state."""
    workload, account_count = WORKLOADS["version-2-upgrade-accounts"], 2000
    path = write_checkpoint(tmp_path, workload, account_count)
    item_count, limit = LIMITS["version-2-upgrade-accounts"]
    assert count_instructions(build_model_command(""), workload, path, tmp_path) > limit * item_count
