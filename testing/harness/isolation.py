"""Runs the parts of a test that can hang, or that change process-wide state, apart from pytest's thread and process."""

import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, TypeVar

Result = TypeVar("Result")

SUBPROCESS_TIMEOUT_S = 900
# os._exit does not wait for threads that hang.
RUNNER_SOURCE = """
import importlib, json, os, pathlib, sys
function = getattr(importlib.import_module(sys.argv[1]), sys.argv[2])
pathlib.Path(sys.argv[3]).write_text(json.dumps(function()))
os._exit(0)
"""
NAMESPACE_PREFIX = "unshare --map-root-user --net --pid --mount-proc --kill-child sh -c".split()
NAMESPACE_PREFIX += ['ip link set lo up && "$@"; exit $?', "-"]


def start_call(function: Callable[..., Result], *arguments: object) -> Future[Result]:
    """Unlike an executor's threads, this call's thread is never joined."""
    future: Future[Result] = Future()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def call_in_subprocess(function: Callable[[], object], has_namespaces: bool = False) -> Any:
    """Call a module-level `function`, whose result is JSON. `has_namespaces` gives it a private network and mounts."""
    with tempfile.NamedTemporaryFile() as result_file:
        command = [sys.executable, "-uc", RUNNER_SOURCE, function.__module__, function.__name__, result_file.name]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        with subprocess.Popen(NAMESPACE_PREFIX * has_namespaces + command, env=environment, process_group=0) as process:
            try:
                assert process.wait(SUBPROCESS_TIMEOUT_S) == 0, f"{function.__name__} exited with {process.returncode}"
            finally:
                if process.returncode is None:
                    os.killpg(process.pid, signal.SIGKILL)
        return json.load(result_file)


class DnsServer:
    """Resolves every name to 127.0.0.1, and drops each query that contains `dropped_label`.

    It mounts its own /etc/resolv.conf, so create it only inside `call_in_subprocess` with `has_namespaces`.
    """

    def __init__(self, directory: Path, name_server_count: int = 1) -> None:
        assert os.getppid() == 1, "DnsServer needs private namespaces"
        self.dropped_label: bytes | None = None
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 53))
        (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n" * name_server_count)
        subprocess.run(["mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf"], check=True)
        start_call(self._serve_queries)

    def _serve_queries(self) -> None:
        while True:
            query, sender = self._socket.recvfrom(2048)
            if self.dropped_label and self.dropped_label in query:
                continue
            question_end = query.index(b"\0", 12) + 5
            is_ipv4_query = query[question_end - 4 : question_end - 2] == b"\0\1"
            record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1) if is_ipv4_query else b""
            header = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4_query, 0, 0)
            self._socket.sendto(header + query[12:question_end] + record, sender)
