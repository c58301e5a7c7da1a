"""The chunk window (K31 of spec/client.md), on a simulated clock."""

from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import pytest

from qledger import chunk_window
from qledger.outcomes import build_unknown

CHUNK_COUNT = 40


def list_window_sizes(monkeypatch: pytest.MonkeyPatch, round_duration_s: float, outcome: Any) -> list[int]:
    """Return the chunk count of each round. All chunks that are in flight complete together."""
    window_sizes: list[int] = []
    started_count = 0

    def submit_task(task: Callable[[], list[Any]]) -> SimpleNamespace:
        nonlocal started_count
        index, started_count = started_count, started_count + 1

        def get_result() -> list[Any]:
            if index == sum(window_sizes):
                window_sizes.append(started_count - index)
            return task()

        return SimpleNamespace(result=get_result)

    monkeypatch.setattr(chunk_window, "time", SimpleNamespace(monotonic=lambda: len(window_sizes) * round_duration_s))
    nodes: Any = SimpleNamespace(block_interval_s=1, workers=SimpleNamespace(submit_task=submit_task))
    assert chunk_window.run_chunks(nodes, lambda _: [outcome], range(CHUNK_COUNT)) == [outcome] * CHUNK_COUNT
    return window_sizes


@pytest.mark.parametrize(
    ("round_duration_s", "outcome", "expected_sizes"),
    [
        (1, "settled", [1, 6, 16, 16, 1]),
        (5, "settled", [1] * CHUNK_COUNT),
        (30, build_unknown("timeout"), [1, 16, 16, 7]),
    ],
)
def test_bug_1146_window_follows_the_completion_rate(monkeypatch, round_duration_s, outcome, expected_sizes):
    assert list_window_sizes(monkeypatch, round_duration_s, outcome) == expected_sizes
