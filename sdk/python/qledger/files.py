"""Durable and atomic file operations."""

import os
import sys
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path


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


def write_temporary_file(directory: Path, name: str, data: bytes, is_durable: bool = True) -> Path:
    descriptor, path = tempfile.mkstemp(".tmp", name, directory)
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            if is_durable:
                os.fsync(descriptor)
    except OSError:
        Path(path).unlink(missing_ok=True)
        raise
    return Path(path)


def replace_file(path: Path, data: bytes, is_durable: bool = True) -> None:
    """No reader sees a partial file."""
    temporary_path = write_temporary_file(path.parent, path.name, data, is_durable)
    try:
        temporary_path.replace(path)
    except OSError:
        temporary_path.unlink()
        raise
    if is_durable:
        sync_directory(path.parent)


def replace_files_if(directory: Path, files: Mapping[str, bytes], is_unchanged: Callable[[], bool]) -> bool:
    """Replace `files` durably, the last one after the others. Return False if another writer intervenes.

    Each writer deletes the others' temporary files before it calls `is_unchanged`. So a writer that was suspended
    after that call cannot rename its files over later ones, and none waits for another (K2).
    """
    pending_directory, paths = directory / "pending", {}
    pending_directory.mkdir(0o700, exist_ok=True)
    try:
        for name, data in files.items():
            paths[name] = write_temporary_file(pending_directory, name, data)
        if not is_unchanged():
            return False
        for other_path in set(pending_directory.iterdir()).difference(paths.values()):
            try:
                other_path.unlink(missing_ok=True)
            except PermissionError:
                # Windows does not delete a file that another writer has open.
                return False
        if not is_unchanged():
            return False
        for index, (name, path) in enumerate(paths.items()):
            try:
                path.replace(directory / name)
            except FileNotFoundError:
                return False
            # The earlier files share one sync, which shortens the time in which another writer can intervene.
            if index + 2 >= len(paths):
                sync_directory(directory)
        return True
    finally:
        for path in paths.values():
            path.unlink(missing_ok=True)
