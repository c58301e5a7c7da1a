"""Real nodes pace and refuse an overload, and never the light member beside it.

Latency depends on the other tests that share the machine. The model in crates/api/src/fair_share/tests.rs bounds it,
and benchmarks/api_fairness.py measures it.
"""

import statistics
from pathlib import Path

import pytest

from overload import (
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


@pytest.mark.parametrize("name", ["payment-file", "bulks", "bulks-at-other-nodes"])
def test_overload_is_paced_and_refused_beside_a_light_member(tmp_path: Path, name: str) -> None:
    with run_member_devnet(tmp_path) as devnet, create_heavy_client() as client:
        usual = measure_light_member(devnet, 2, rate=LIGHT_RATE)
        assert not any(read_node_counters(client, devnet, "paced_transactions"))
        with run_overload(devnet, name, SECONDS) as light_count:
            loaded = measure_light_member(devnet, SECONDS, name, LIGHT_RATE)
        # A node counts a transaction as paced before it admits it, so the admissions are read first.
        admitted_counts = read_node_counters(client, devnet, "admitted_transactions")
        paced_counts = read_node_counters(client, devnet, "paced_transactions")

    _, entry_indexes = OVERLOADS[name]
    # Only the heavy flow's transactions remain. Probes are malformed: paced, but never admitted.
    admitted_counts[0] -= usual.sent_count + loaded.sent_count + light_count
    paced_counts[entry_indexes[0]] -= loaded.accepted_probe_count * TRANSACTIONS_PER_PROBE
    # D3: the lookups of `pay` may outlast the 5 s for which the other nodes protect a remote flow.
    for index in [0] if name == "payment-file" else entry_indexes:
        assert paced_counts[index] >= admitted_counts[index] > 0, (index, paced_counts, admitted_counts)
    if 0 not in entry_indexes:
        assert paced_counts[0] == 0, "node 0 paced the light member"
    assert loaded.failed_request_count == 0 and loaded.heavy_rate > 8000, loaded
    if name != "payment-file":
        assert statistics.median(loaded.refusal_times_ms) < 50


@pytest.mark.extended("needs 16 idle cores")
@pytest.mark.parametrize("name", ["payment-file", "bulks", "bulks-at-other-nodes"])
def test_overload_does_not_double_the_median_latency_of_a_light_member(tmp_path: Path, name: str) -> None:
    with run_member_devnet(tmp_path) as devnet:
        usual = measure_light_member(devnet, SECONDS)
        with run_overload(devnet, name, SECONDS):
            loaded = measure_light_member(devnet, SECONDS, name)
    print(usual, loaded)
    assert loaded.p50_ms < 2 * usual.p50_ms, (usual, loaded)
    assert loaded.failed_request_count == 0 and loaded.heavy_rate > 8000, loaded
