"""Key files and the file of `transfer --resend` must be durable before anything depends on them.

Killing a process cannot show a missing sync, so these tests read its system calls.
"""

import os
import re
import subprocess
import sys

import pytest

from cluster import Cluster
from cluster_clients import open_account
from devnet_process import find_program, require_program

TRACED_CALLS = "write,writev,sendto,sendmsg,fsync,fdatasync,rename,renameat,renameat2"
SDK_SOURCE = "import qledger, sys; qledger.SecretKey.generate_key().write_file(sys.argv[1])"


def trace_calls(directory, command, environment):
    """Return each call's name and arguments, in which a descriptor is followed by `<PATH>`."""
    trace_path = directory / "calls.txt"
    prefix = [require_program("strace"), "-f", "-y", f"--trace={TRACED_CALLS}", "-o", trace_path]
    subprocess.run([*prefix, *command], cwd=directory, env=environment, check=True, timeout=300)
    return re.findall(r"^\d+ +(\w+)\((.*)", trace_path.read_text(), re.MULTILINE)


def list_file_events(calls, path):
    """The writes and syncs of the file `path`, its renaming, and the syncs of its directory after those."""
    events = []
    for name, arguments in calls:
        is_sync = name in ("fsync", "fdatasync")
        if name.startswith("rename") and f'"{path}"' in arguments:
            events.append("rename")
        elif f"<{path}>" in arguments:
            events.append("sync" if is_sync else "write")
        elif is_sync and f"<{os.path.dirname(path)}>" in arguments and events:
            events.append("sync directory")
    return events


@pytest.mark.bug(712)
@pytest.mark.parametrize("writer", ["command", "sdk"])
def test_key_file_is_synced(tmp_path, writer):
    command = (
        [find_program("qledger"), "key", "generate"] if writer == "command" else [sys.executable, "-c", SDK_SOURCE]
    )
    path, environment = tmp_path.resolve() / "new.key", os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    calls = trace_calls(tmp_path, [*command, path], environment)
    assert list_file_events(calls, path) == ["write", "sync", "sync directory"]


@pytest.mark.bug(712)
def test_signed_transfer_is_synced_before_it_is_sent():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        command = [cluster.program, "transfer", f"--from={sender.id}", "--to=2", "--amount=5", "--key", sender.key_path]
        calls = trace_calls(cluster.directory, command, cluster.build_environment())
        calls = calls[: next(index for index, (_, text) in enumerate(calls) if "POST /v1/transactions" in text)]
        (renaming,) = (text for name, text in calls if name.startswith("rename") and "/transfer-" in text)
        temporary_path = re.findall(r'"([^"]+)"', renaming)[0]
        assert list_file_events(calls, temporary_path)[:4] == ["write", "sync", "rename", "sync directory"]
