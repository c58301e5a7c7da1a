"""Real nodes pace and refuse an overload, and never the light member beside it.

Latencies and rates depend on the other tests that share the machine. The model in the API's fair_share/tests.rs bounds
them, and benchmarks/api_fairness.py compares them with their goals.
"""

import tempfile
from pathlib import Path

import pytest

from devnet_process import find_memory_directory
from overload import (
    BACKGROUND_RATE,
    OVERLOADS,
    TRANSACTIONS_PER_PROBE,
    create_heavy_client,
    measure_light_member,
    read_node_counters,
    run_member_devnet,
    run_overload,
)

SECONDS = 6
# Two cores sustain this rate.
LIGHT_RATE = 200


@pytest.mark.timed
@pytest.mark.parametrize("name", ["payment-file", "bulks", "bulks-at-other-nodes"])
def test_overload_is_paced_and_refused_beside_a_light_member(tmp_path: Path, name: str) -> None:
    # D6: pacing ends after 4 s without a block.
    with (
        tempfile.TemporaryDirectory(dir=find_memory_directory() or tmp_path) as directory,
        run_member_devnet(Path(directory)) as devnet,
        create_heavy_client() as client,
    ):
        usual = measure_light_member(devnet, 2, rate=LIGHT_RATE)
        assert not any(read_node_counters(client, devnet, "paced_transactions"))
        with run_overload(devnet, name, SECONDS) as light_traffic:
            loaded = measure_light_member(devnet, SECONDS, name, LIGHT_RATE)
        # A node counts a transaction as paced before it admits it, so the admissions are read first.
        admitted_counts = read_node_counters(client, devnet, "admitted_transactions")
        paced_counts = read_node_counters(client, devnet, "paced_transactions")

    _, entry_indexes = OVERLOADS[name]
    # Only the heavy flow's transactions remain. Probes are malformed: paced, but never admitted.
    admitted_counts[0] -= usual.sent_count + loaded.sent_count + light_traffic.sent_count
    paced_counts[entry_indexes[0]] -= loaded.accepted_probe_count * TRANSACTIONS_PER_PROBE
    # The batch records of `pay` are not paced, and may enter at any node.
    for index in [0] if name == "payment-file" else entry_indexes:
        assert paced_counts[index] >= admitted_counts[index] > 0, (index, paced_counts, admitted_counts)
    if 0 not in entry_indexes:
        assert paced_counts[0] == 0, "node 0 paced the light member"
    assert loaded.failed_request_count == 0, loaded
    assert loaded.heavy_rate > 2 * BACKGROUND_RATE, "only the light member's transfers were admitted"
    if name != "payment-file":
        assert loaded.refusal_times_ms, "no probe was refused"
