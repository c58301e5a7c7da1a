"""A process that is stopped or forked while it writes the state directory must not block other clients."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import wait

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client, open_account
from isolation import start_call
from polling import SETUP_TIMEOUT_S, poll_until, wait_for_value
from proxies import is_submission, start_http_proxy

DAEMON_SOURCE = """
import os, pathlib, select, threading, time
from qledger import Client, read_genesis

client = Client(read_genesis(os.environ["QLEDGER_GENESIS"]), os.environ["QLEDGER_NODES"].split(","))
client.get_latest_header()
threading.Thread(target=lambda: all(iter(client.get_latest_header, None)), daemon=True).start()
deadline = time.monotonic() + 20
while time.monotonic() < deadline and not any(pathlib.Path(os.environ["XDG_STATE_HOME"]).glob("qledger/*/pending/*")):
    time.sleep(0.0002)
if os.fork() == 0:
    select.select([0], [], [], 60)
os._exit(0)
"""
TRANSFER = "transfer --from=1 --to=2 --amount=5"


def stop_while_writing(cluster, process):
    """Leave `process` stopped, as by Ctrl-Z, within a write of the head if any of 2,000 attempts finds one."""
    for _ in range(2000):
        process.send_signal(signal.SIGCONT)
        time.sleep(0.003)
        assert process.poll() is None, finish_command(process)
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if any(cluster.directory.glob("state-a/qledger/*/pending/*")):
            return


@pytest.mark.bug(511)
def test_stopped_command_blocks_no_other_client():
    is_submitted, is_released = threading.Event(), threading.Event()

    def delay_submission(path, body, forward):
        if is_submission(path, body):
            is_submitted.set()
            is_released.wait(60)
        return forward(0)

    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        sender, client = open_account(cluster), create_client(cluster, timeout_s=10)
        follower = cluster.start_command("cutoff statement 1 --after=0 --follow")
        commands = [
            cluster.start_command(f"{TRANSFER} --timeout=12", nodes=[start_http_proxy(cluster, delay_submission)])
        ]
        wait_for_value(is_submitted.is_set)
        stop_while_writing(cluster, follower)
        is_released.set()
        commands += [cluster.start_command(f"{TRANSFER} --timeout=2"), cluster.start_command("balance 1")]
        calls = [start_call(command.wait) for command in commands]
        calls += [
            start_call(client.send_payment, sender.key, sender.create_payment()),
            start_call(client.get_account, 1),
        ]
        assert not wait(calls, 45).not_done
        assert (commands[2].returncode, calls[-1].exception()) == (0, None)


@pytest.mark.bug(511)
def test_forked_child_blocks_no_other_client():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        # The child ends when its standard input is closed.
        command = [sys.executable, "-c", DAEMON_SOURCE]
        environment = cluster.build_environment()
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as parent:
            assert parent.wait(SETUP_TIMEOUT_S) == 0
            transfer = cluster.start_command(f"{TRANSFER} --timeout=10")
            poll_until(lambda: transfer.poll() is not None, 20)
            assert transfer.returncode == 0
