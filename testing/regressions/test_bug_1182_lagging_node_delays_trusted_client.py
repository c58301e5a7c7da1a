"""A lagging node that still has the trusted block must not exhaust the timeout of a client that has verified it."""

import shutil
import uuid

import pytest

from client_reads import read_balance
from regression import check_regression, mark_known_bug
from test_bug_1176_lagging_node_locks_out_trusted_client import LAGGING_NODE, pruned_chain  # noqa: F401

TIMEOUT_S = 2


@pytest.mark.extended("needs idle cores")
@pytest.mark.parametrize(
    ("client_kind", "is_faulty"),
    [pytest.param("command", True, marks=mark_known_bug(1182)), ("command", False), ("sdk", True), ("sdk", False)],
)
def test_bug_1182_lagging_node_fails_no_read_with_a_short_timeout(pruned_chain, client_kind, is_faulty):  # noqa: F811
    cluster, trusted_header = pruned_chain
    machine = uuid.uuid4().hex
    shutil.copytree(cluster.directory / "state-first", cluster.directory / f"state-{machine}")
    nodes = [0, LAGGING_NODE] if is_faulty else [0, 1]
    balances = [read_balance(cluster, client_kind, nodes, machine, trusted_header, TIMEOUT_S) for _ in range(4)]
    with check_regression():
        assert None not in balances
