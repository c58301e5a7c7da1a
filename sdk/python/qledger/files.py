"""Durable and atomic file operations."""

import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl


def sync_directory(directory: Path) -> None:
    """Make the creation or renaming of its entries durable. Windows cannot open a directory."""
    if sys.platform != "win32":
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing ancestors, owner-only and durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(0o700, exist_ok=True)
        sync_directory(directory.parent)


def replace_file(path: Path, data: bytes, is_durable: bool = True) -> None:
    """No reader sees a partial file."""
    descriptor, temporary_path = tempfile.mkstemp(".tmp", path.name, path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            if is_durable:
                os.fsync(descriptor)
        os.replace(temporary_path, path)
    except OSError:
        os.unlink(temporary_path)
        raise
    if is_durable:
        sync_directory(path.parent)


@contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Exclude other threads and processes."""
    with path.open("ab") as file:
        if sys.platform == "win32":
            msvcrt.locking(file.fileno(), msvcrt.LK_LOCK, 1)
        else:
            fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            # Closing does not suffice: a child that was forked meanwhile shares the descriptor and its lock.
            if sys.platform != "win32":
                fcntl.flock(file, fcntl.LOCK_UN)
