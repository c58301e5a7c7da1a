"""A validator that floods its own lane and forwards to all others must not stop honest transfers or exhaust memory."""

import json
import time
from collections import Counter
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from devnet_process import find_program
from mock_validators import CORRECT_INDEXES, FAULTY_INDEX
from polling import poll_until
from process_faults import read_anonymous_mib

WINDOW_LIMIT = 1 << 22
FLOOD_S, RESULT_TIMEOUT_S = 90, 30
HALT_S = 20
MAX_MEMORY_MIB = 1536


def measure_settlement_s(cluster: Cluster, index: int) -> float:
    """Submit one transfer to node `index`, again after each refusal, until it settles."""
    transaction, start_time = create_genesis_sender(cluster, 2).sign_transaction(), time.monotonic()
    outcomes = []

    def submit_transfer() -> bool:
        outcomes.append(submit_transactions(cluster, index, [transaction], wait_ms=1000)[0].outcome)
        return outcomes[-1] == "settled"

    assert poll_until(submit_transfer, RESULT_TIMEOUT_S), (index, Counter(outcomes), cluster.get_height(index))
    return time.monotonic() - start_time


def start_network_with_flooder(cluster: Cluster, sends_forwards: bool) -> Path:
    """Return the path of the file whose creation starts the flood."""
    # Forwards are then limited to the lane rate, as with the default window.
    cluster.configure_nodes({"replica.forward_transactions_per_second": 0})
    signal_path = cluster.directory / "flood"
    behavior = json.dumps({"lane_flood": {"signal_path": str(signal_path), "sends_forwards": sends_forwards}})
    options = f"--config={cluster.get_node_directory(FAULTY_INDEX) / 'node.toml'}", f"--behavior={behavior}"
    cluster.start_nodes(*CORRECT_INDEXES)
    cluster.start_process(FAULTY_INDEX, find_program("qledger-chaos"), "byzantine-node", *options)
    cluster.wait_until_voting(*cluster.indexes)
    return signal_path


@pytest.mark.bug(710)
@pytest.mark.extended("needs several cores and 4 GB")
@pytest.mark.parametrize(("sends_forwards", "max_duration_s"), [(False, None), (True, 5)])
def test_transfers_settle_beside_a_lane_flood(sends_forwards, max_duration_s):
    with Cluster(f"--window-limit={WINDOW_LIMIT}", "--max-lifetime-ms=1024000", interval_ms=1000) as cluster:
        start_network_with_flooder(cluster, sends_forwards).touch()
        deadline, samples = time.monotonic() + FLOOD_S, []
        while time.monotonic() < deadline:
            for index in CORRECT_INDEXES:
                duration_s, memory_mib = (
                    measure_settlement_s(cluster, index),
                    read_anonymous_mib(cluster.processes[index]),
                )
                samples.append((duration_s, memory_mib, cluster.wait_for_json(index, "/v1/status")["backlog_count"]))
        duration_s, memory_mib, backlog_count = map(max, zip(*samples, strict=True))
        print(
            f"{len(samples)} transfers; at most {duration_s:.1f} s, {memory_mib} MiB and a backlog of {backlog_count}"
        )
        assert memory_mib <= MAX_MEMORY_MIB
        # The lower bound shows that the flood reached the nodes.
        assert WINDOW_LIMIT // 16 < backlog_count <= WINDOW_LIMIT // 2
        assert max_duration_s is None or duration_s <= max_duration_s


@pytest.mark.bug(1113)
@pytest.mark.extended("needs several cores")
@pytest.mark.parametrize("has_halt", [False, True])
def test_transfer_settles_after_a_flood_on_a_chain_that_began_without_a_burst_pool(has_halt: bool) -> None:
    with Cluster(f"--window-limit={WINDOW_LIMIT}", "--rule-version=2", interval_ms=1000) as cluster:
        genesis_path = cluster.directory / "genesis.json"
        genesis_path.write_text(json.dumps(json.loads(genesis_path.read_text()) | {"version": 2}))
        signal_path = start_network_with_flooder(cluster, sends_forwards=True)
        assert cluster.wait_for_json(0, "/v1/status")["consensus_version"] == 1
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        if has_halt:
            cluster.stop_processes(1, 2)
        signal_path.touch()
        deadline, backlog_counts = time.monotonic() + HALT_S, []
        while time.monotonic() < deadline:
            backlog_counts.append(cluster.wait_for_json(0, "/v1/status")["backlog_count"])
            time.sleep(0.2)
        # The lower bound shows that the flood reached the node.
        print(f"the backlog had at most {max(backlog_counts)} transactions")
        assert max(backlog_counts) > WINDOW_LIMIT // 16
        if has_halt:
            cluster.start_nodes(1, 2)
        cluster.wait_for_blocks(0, 3)
        measure_settlement_s(cluster, 0)
