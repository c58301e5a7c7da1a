"""Real nodes pace and refuse an overload, and never the light member beside it.

Latency depends on the other tests that share the machine. The model in crates/api/src/fair_share/tests.rs bounds it,
and benchmarks/api_fairness.py measures it.
"""

from pathlib import Path

import pytest

from overload import create_heavy_client, measure_light_member, run_member_devnet, run_overload, sum_counter

SECONDS = 6
# Two cores sustain this rate.
LIGHT_RATE = 200


@pytest.mark.parametrize("name", ["payment-file", "bulks", "bulks-at-other-nodes"])
def test_overload_is_paced_and_refused_beside_a_light_member(tmp_path: Path, name: str) -> None:
    with run_member_devnet(tmp_path) as devnet, create_heavy_client() as client:
        measure_light_member(devnet, 2, rate=LIGHT_RATE)
        assert sum_counter(client, devnet, "paced_transactions") == 0
        with run_overload(devnet, name, SECONDS):
            loaded = measure_light_member(devnet, SECONDS, name, LIGHT_RATE)
        assert sum_counter(client, devnet, "paced_transactions") > 0
    assert loaded.failed_request_count == 0 and loaded.heavy_rate > 0
    if name != "payment-file":
        assert loaded.refusal_times_ms
