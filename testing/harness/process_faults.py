"""Wrong clocks, damaged files, bad sectors and memory limits for a test's own processes."""

import resource
import subprocess
from functools import cache
from pathlib import Path

from devnet_process import require_program
from polling import wait_for_value

SECTOR_BYTES = 4096


@cache
def find_faketime_library() -> str:
    # The wrapper fails if a stale semaphore has its process id.
    command = [require_program("faketime"), "-f", "+0", "printenv", "LD_PRELOAD"]
    return wait_for_value(lambda: subprocess.run(command, capture_output=True, text=True).stdout.strip(), 10)


def build_clock_environment(offset_path: Path) -> dict[str, str]:
    """The process reads its clock offset, such as `-6` (seconds) or `-3d`, from `offset_path` every second."""
    return {
        "LD_PRELOAD": find_faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def build_fixed_clock_environment(offset: str) -> dict[str, str]:
    return build_clock_environment(Path("/dev/null")) | {"FAKETIME": offset, "FAKETIME_CACHE_DURATION": "86400"}


def build_library(directory: Path, name: str) -> str:
    library_path, source_path = directory / f"{name}.so", Path(__file__).with_name(f"{name}.c")
    subprocess.run([require_program("cc"), "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    return str(library_path)


def build_slow_sync_environment(signal_path: Path, delay_ms: int) -> dict[str, str]:
    """Each sync takes `delay_ms` longer while `signal_path` exists. The library is built in its directory."""
    library_path = build_library(signal_path.parent, "slow_sync")
    return {"LD_PRELOAD": library_path, "SYNC_DELAY_PATH": str(signal_path), "SYNC_DELAY_MS": str(delay_ms)}


def build_slow_read_environment(signal_path: Path, delay_ms: int) -> dict[str, str]:
    """Creating `signal_path` delays one read of a block file by `delay_ms`. The library is built in its directory."""
    library_path = build_library(signal_path.parent, "slow_block_read")
    return {"LD_PRELOAD": library_path, "READ_DELAY_PATH": str(signal_path), "READ_DELAY_MS": str(delay_ms)}


def build_bad_sector_environment(directory: Path, path: Path, offset: int) -> dict[str, str]:
    """Reads of the sector at `offset` of `path` fail until it is written. The library is built in `directory`."""
    library_path = build_library(directory, "bad_sector")
    return {"LD_PRELOAD": library_path, "BAD_SECTOR_PATH": str(path.resolve()), "BAD_SECTOR_OFFSET": str(offset)}


def flip_bit(path: Path, offset: int) -> None:
    """Change the file in place. A negative `offset` counts from its end."""
    with path.open("r+b") as file:
        position = file.seek(offset % path.stat().st_size)
        byte = file.read(1)[0]
        file.seek(position)
        file.write(bytes([byte ^ 1]))


def limit_memory_growth(process: subprocess.Popen[bytes], growth_mib: int) -> None:
    """Make allocations fail once the data of `process` has grown by `growth_mib`."""
    assert process.poll() is None, f"the process has exited with {process.returncode}"
    data_kib = int(Path(f"/proc/{process.pid}/status").read_text().partition("VmData:")[2].split()[0])
    limit_bytes = (data_kib << 10) + (growth_mib << 20)
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))


def read_anonymous_mib(process: subprocess.Popen[bytes]) -> int:
    assert process.poll() is None, f"the process has exited with {process.returncode}"
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10
