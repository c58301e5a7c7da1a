"""A faulty executor must not forge or flood its node's log, outlive its node, or take its memory."""

import subprocess

import pytest

from cluster import Cluster
from cluster_operations import wrap_tree_executor
from devnet_process import require_program
from polling import poll_until, wait_for_value
from regression import check_regression

FORGED_LINE = "2030-01-01T00:00:00.000000Z ERROR this line is from the executor"
# It clears the parent-death signal, runs the real executor, and then stays for 20 s.
WRAPPER_SOURCE = f"""
import ctypes, subprocess, sys, time
PR_SET_PDEATHSIG = 1
ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, 0)
print({FORGED_LINE!r}, file=sys.stderr, flush=True)
subprocess.run([sys.argv[1]])
time.sleep(20)
"""


def has_process(argument):
    return subprocess.run([require_program("pgrep"), "--full", argument], stdout=subprocess.DEVNULL).returncode == 0


@pytest.mark.bug(705)
def test_executor_cannot_forge_a_log_line():
    with Cluster() as cluster:
        wrap_tree_executor(cluster, WRAPPER_SOURCE)
        cluster.start_network()
        wait_for_value(lambda: "this line is from the executor" in cluster.read_log(3))
        assert FORGED_LINE not in cluster.read_log(3).splitlines()


@pytest.mark.bug(705)
def test_executor_ends_with_its_node():
    with Cluster() as cluster:
        wrapper_path = wrap_tree_executor(cluster, WRAPPER_SOURCE)
        cluster.start_network()
        assert has_process(wrapper_path)
        cluster.kill_processes(3)
        assert poll_until(lambda: not has_process(wrapper_path), 10)


@pytest.mark.bug(705)
def test_executor_cannot_flood_the_log():
    source = "import os, sys\nos.write(2, b'flood\\n' * 1_000_000)\nos.execv(sys.argv[1], sys.argv[1:])"
    with Cluster() as cluster:
        wrap_tree_executor(cluster, source)
        cluster.start_network()
        wait_for_value(lambda: "flood" in cluster.read_log(3))
        cluster.wait_for_blocks(3, 3)
        assert len(cluster.read_log(3)) < 1_000_000


def check_memory_limit(source):
    """`source` allocates 5 GiB, which can take minutes on a loaded machine, and then prints its first byte."""
    with Cluster() as cluster:
        wrap_tree_executor(cluster, source)
        cluster.start_nodes(*cluster.indexes)
        error = "MiB of memory, expected at most"
        wait_for_value(lambda: any(text in cluster.read_log(3) for text in ("first byte: x", error)))
        with check_regression():
            assert poll_until(lambda: error in cluster.read_log(3), 10)


LEAKING_SOURCE = """
import subprocess, sys
leak = b'x' * (5 << 30)
print('first byte:', leak[:1].decode(), file=sys.stderr, flush=True)
subprocess.run([sys.argv[1]])
"""


@pytest.mark.bug(705)
@pytest.mark.extended("needs 5 GiB of memory")
def test_executor_with_excessive_memory_is_killed():
    check_memory_limit(LEAKING_SOURCE)


# The pages of a shared mapping would stay allocated after they have left the page tables.
MAPPING_SOURCE = """
import errno, mmap, os, sys
try:
    mmap.mmap(-1, 5 << 30)
except OSError as error:
    print('shared mapping:', errno.errorcode[error.errno], file=sys.stderr, flush=True)
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.bug(926)
def test_executor_cannot_map_shared_anonymous_memory():
    with Cluster() as cluster:
        wrap_tree_executor(cluster, MAPPING_SOURCE)
        cluster.start_network()
        wait_for_value(lambda: "shared mapping: ENOSYS" in cluster.read_log(3))
