"""One listed node's `history_unavailable` must not end a comparison that the other listed nodes can answer."""

import json
import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_client
from polling import poll_until
from proxies import start_http_proxy
from qledger import ConflictError, WrongChainError
from regression import check_regression
from test_bug_1085_1086_slow_node import copy_first_state, has_conflict, start_slow_proxy
from test_bug_1107_1114_stored_head_comparison import read_stored_height

FULL_NODES, PRUNED_NODE = [0, 1, 2], 3


def accepts_branch(cluster, client_kind, nodes, machine, trusted_header=None):
    if client_kind == "command":
        option = f"--trusted-header={trusted_header}" if trusted_header else ""
        return cluster.try_command(f"balance 2 {option}", nodes=nodes, machine=machine).returncode == 0
    try:
        create_client(cluster, nodes, machine, trusted_header=trusted_header).get_account(2)
    except (ConflictError, WrongChainError):
        return False
    return True


@pytest.fixture(scope="module")
def forked_chain():
    """The machine `first` has stored a head and a trusted header of another branch. PRUNED_NODE lacks both heights."""
    with Cluster("--rule-version=2", "--max-lifetime-ms=5000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, PRUNED_NODE)
        shutil.copytree(cluster.directory / "nodes", cluster.directory / "initial")
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=777")
        trusted_header = cluster.run_command("header")
        for client_kind in ("command", "sdk"):
            assert accepts_branch(cluster, client_kind, [0], "first", trusted_header)
        height = cluster.get_height()
        cluster.kill_processes(*cluster.indexes)
        shutil.rmtree(cluster.directory / "nodes")
        shutil.copytree(cluster.directory / "initial", cluster.directory / "nodes")
        cluster.start_network()
        cluster.wait_for_pruning(height, PRUNED_NODE)
        yield cluster, trusted_header


@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize("lists_pruned_node", [False, True])
def test_bug_1108_full_nodes_reveal_the_fork(forked_chain, client_kind, lists_pruned_node):
    cluster, _ = forked_chain
    machine = copy_first_state(cluster)
    # The delay gives PRUNED_NODE the highest tip, but is too short for a hedged request to answer first.
    nodes = [*FULL_NODES, start_slow_proxy(cluster, 0.25)] if lists_pruned_node else FULL_NODES
    is_accepted = accepts_branch(cluster, client_kind, nodes, machine)
    with check_regression():
        assert not is_accepted
        assert poll_until(lambda: has_conflict(cluster, machine), 30)


@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize("lists_pruned_node", [False, True])
def test_bug_1115_full_nodes_contradict_the_trusted_header(forked_chain, client_kind, lists_pruned_node):
    cluster, trusted_header = forked_chain
    machine = copy_first_state(cluster)
    # The stored head moves to the new branch and loses its record, so only the trusted header can reveal the fork.
    assert accepts_branch(cluster, client_kind, [PRUNED_NODE], machine, trusted_header)
    for path in cluster.directory.glob(f"state-{machine}/**/uncompared-*.json"):
        path.unlink()
    nodes = [PRUNED_NODE, *FULL_NODES] if lists_pruned_node else FULL_NODES
    is_accepted = accepts_branch(cluster, client_kind, nodes, machine, trusted_header)
    with check_regression():
        assert not is_accepted


@pytest.mark.parametrize("first_kind", ["command", "sdk"])
@pytest.mark.parametrize("second_kind", ["command", "sdk"])
def test_bug_1108_skipped_comparison_is_repeated_at_other_nodes(forked_chain, first_kind, second_kind):
    cluster, _ = forked_chain
    machine = copy_first_state(cluster)
    assert accepts_branch(cluster, first_kind, [PRUNED_NODE], machine)
    assert not accepts_branch(cluster, second_kind, FULL_NODES, machine)
    assert poll_until(lambda: has_conflict(cluster, machine), 30)


@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize("removed_pattern", ["conflict-*.json", "head.jsonl"])
def test_bug_1108_documented_recovery_ends_the_comparison(forked_chain, client_kind, removed_pattern):
    cluster, _ = forked_chain
    machine = copy_first_state(cluster)
    assert accepts_branch(cluster, client_kind, [PRUNED_NODE], machine)
    if removed_pattern == "conflict-*.json":
        assert not accepts_branch(cluster, client_kind, [0], machine)
    for path in cluster.directory.glob(f"state-{machine}/**/{removed_pattern}"):
        path.unlink()
    assert accepts_branch(cluster, client_kind, FULL_NODES, machine)


@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_bug_1108_pruned_height_is_requested_once(forked_chain, client_kind):
    cluster, _ = forked_chain
    machine, paths = copy_first_state(cluster), []
    url = start_http_proxy(cluster, lambda path, _, forward: paths.append(path.split("?")[0]) or forward(PRUNED_NODE))
    block_path = f"/v1/blocks/{read_stored_height(cluster, machine)}"
    for _ in range(2):
        assert accepts_branch(cluster, client_kind, [url], machine)
    assert paths.count(block_path) == 1


@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_bug_1115_uncertified_block_does_not_contradict_the_trusted_header(forked_chain, client_kind):
    cluster, trusted_header = forked_chain
    machine = copy_first_state(cluster)

    def forge_block(path, _body, forward):
        if path.split("?")[0] != f"/v1/blocks/{trusted_header.split(':')[0]}":
            return forward(PRUNED_NODE)
        block = json.loads(forward(0)[1])
        block["header"]["time_ms"] += 1
        return 200, json.dumps(block).encode()

    assert accepts_branch(cluster, client_kind, [PRUNED_NODE], machine, trusted_header)
    for path in cluster.directory.glob(f"state-{machine}/**/uncompared-*.json"):
        path.unlink()
    assert accepts_branch(
        cluster, client_kind, [start_http_proxy(cluster, forge_block), PRUNED_NODE], machine, trusted_header
    )
