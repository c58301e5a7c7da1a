"""On a chain that is older than a day, nodes are restored, replaced and damaged in a seeded order.

Node 0 is never disturbed. Nodes 1 and 2 prune, and node 3 must archive everything in a store that node 0 also writes.
Each answer must be a refusal or that of node 0. At the end, each node must hold what its settings require.
"""

import json
import os
import random
import shutil
from functools import partial

from cluster import Cluster
from cluster_operations import build_archive_settings, start_network_in_the_past
from history_answers import REFUSALS, check_answers, list_paths
from polling import poll_until, wait_for_value

SEED = int(os.environ.get("QLEDGER_HISTORY_SEED", "34"))
ACCOUNT_COUNT = 16
RETAIN_HEIGHTS = 256
FAULTS = [(3, "restore"), (3, "replace"), (3, "damage"), (3, "catalog"), (2, "restore"), (2, "replace"), (2, "damage")]


def inject_fault(cluster: Cluster, index: int, fault: str, generator: random.Random) -> None:
    data = cluster.get_data_directory(index)
    cluster.kill_processes(index)
    if fault == "damage":
        generator.choice(sorted(data.glob("blocks/*"))).unlink()
        generator.choice(sorted(data.glob("batches/*"))).write_bytes(b"")
        shutil.rmtree(data / "index")
    elif fault == "catalog":
        for path in data.glob("archive-catalog*"):
            path.write_text("damaged")
    else:
        shutil.rmtree(data)
    if fault == "restore":
        shutil.copytree(cluster.directory / f"backup-{index}", data)
    cluster.start_nodes(index)


def read_statement(cluster: Cluster, index: int, account: int, min_height: int) -> list[object] | None:
    """The entries up to `min_height`, or `None` after a refusal."""
    entries: list[object] = []
    after_entry = 0
    while after_entry is not None:
        path = f"/v1/accounts/{account}/statement?limit=5000&after_entry={after_entry}&min_height={min_height}"
        response = cluster.send_request(index, path)
        if response.status in REFUSALS:
            return None
        page = json.loads(response.body)
        entries += [entry for entry in page["entries"] if entry["height"] <= min_height]
        after_entry = page["next_after_entry"]
    return entries


def check_searches(cluster: Cluster, index: int, receipts: list[dict[str, int]], min_height: int) -> bool:
    """Compare a statement and the lookups of `receipts` with node 0, and return whether all were answered."""
    account = min_height % ACCOUNT_COUNT
    actual, expected = (read_statement(cluster, node, account, min_height) for node in (index, 0))
    assert None in (actual, expected) or actual == expected
    is_answered = None not in (actual, expected)
    for receipt in receipts:
        answer = cluster.get_json(index, f"/v1/transactions/{receipt['id']}?min_height={min_height}")
        is_refused = not answer or answer.get("unknown_reason") == "history_unavailable"
        assert is_refused or answer["receipt"]["height"] == receipt["height"], answer
        path = f"/v1/accounts/{receipt['from']}/payments/{receipt['reference']}?min_height={min_height}"
        payment = cluster.get_json(index, path)
        is_found = bool(payment and payment.get("receipt"))
        assert is_found or not payment or payment["known_from"] > receipt["height"], payment
        is_answered &= is_found and not is_refused
    return is_answered


def test_history_stays_correct_and_whole_through_restores_state_syncs_and_damage():
    generator = random.Random(SEED)
    with Cluster(interval_ms=50, account_count=ACCOUNT_COUNT) as cluster:
        store, receipts = cluster.directory / "store", []

        def send_payment() -> None:
            receipts.append(json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=1 --json")))

        def check_node(index: int, paths: list[str], height: int) -> bool:
            return check_searches(cluster, index, receipts, height) & check_answers(cluster, paths, index)

        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes(build_archive_settings(store, local_seconds=3), 0, 3)
        cluster.configure_nodes({"storage.retain_heights": RETAIN_HEIGHTS}, 1, 2)
        cluster.configure_nodes({"archive": True, "archive_store.volume_heights": 256}, 3)
        start_network_in_the_past(cluster)
        cluster.wait_for_height(130, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        for index in (2, 3):
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        send_payment()
        cluster.start_load("--rate=100 --seconds=1800 --threads=1")
        cluster.wait_for_pruning(256, *cluster.indexes)
        for index, fault in generator.sample(FAULTS, len(FAULTS)):
            height = cluster.get_height(0)
            paths = list_paths(cluster, generator.sample(range(1, height), 20), height)
            inject_fault(cluster, index, fault, generator)
            if index == 3:
                assert poll_until(partial(check_node, index, paths, height), 120), (fault, paths[:3])
            else:
                poll_until(partial(check_node, index, paths, height), 5)
            cluster.wait_until_voting(index)
        height = cluster.get_height(0)
        wait_for_value(lambda: cluster.get_metric(3, "archive_released_height") >= height)
        assert cluster.processes["bench"].poll() is None
        cluster.kill_processes("bench")
        assert poll_until(partial(check_node, 3, list_paths(cluster, range(1, height, 7), height), height), 120)
        for index in cluster.indexes:
            for name in ("missing_blocks", "incomplete_blocks"):
                assert poll_until(lambda: cluster.get_metric(index, name) == 0, 60), (index, name)  # noqa: B023
        cluster.run_command(f"audit --to-height={height}", store)
