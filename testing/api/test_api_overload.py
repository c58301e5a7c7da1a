"""A member's latency beside an overload, on real nodes.

A shared test machine cannot resolve 30%. The model in crates/api/src/fair_share/tests.rs checks that bound, and
benchmarks/api_fairness.py measures it.
"""

import statistics
from pathlib import Path

import pytest

from overload import measure_light_member, run_member_devnet, run_overload

SECONDS = 6


@pytest.mark.parametrize("name", ["payment-file", "bulks", "bulks-at-other-nodes"])
def test_overload_does_not_double_the_median_latency_of_a_light_member(tmp_path: Path, name: str) -> None:
    with run_member_devnet(tmp_path) as devnet:
        usual = measure_light_member(devnet, SECONDS)
        with run_overload(devnet, name, SECONDS):
            loaded = measure_light_member(devnet, SECONDS, name)
    assert loaded.p50_ms < 2 * usual.p50_ms, (usual, loaded)
    assert loaded.failed_request_count == 0 and loaded.heavy_rate > 8000
    if name != "payment-file":
        assert statistics.median(loaded.refusal_times_ms) < 50
