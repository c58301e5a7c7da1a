"""Draws docs/images/latency-load.png from benchmarks/results/local.csv. Needs matplotlib."""

import csv
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
P99_LIMIT_SECONDS = 2.0


def load_latencies(version: str, column: str) -> dict[float, list[float]]:
    """Returns `column` in seconds by rate in thousands, for the Zipf runs of four validators with default settings."""
    expected = {"version": version, "shape": "zipf", "reads": "0", "validators": "4", "settings": ""}
    latencies = defaultdict(list)
    with (REPOSITORY / "benchmarks/results/local.csv").open() as file:
        for row in csv.DictReader(file):
            if expected.items() <= row.items():
                latencies[int(row["rate"]) / 1000].append(float(row[column]) / 1000)
    return dict(sorted(latencies.items()))


def main() -> None:
    figure = Figure(figsize=(7.5, 4), dpi=110, layout="constrained")
    axes = figure.subplots()
    for version, color in [("baseline", "tab:gray"), ("current", "tab:blue")]:
        for percentile, style in [("p99", "-"), ("p50", "--")]:
            latencies = load_latencies(version, f"{percentile}_ms")
            medians = [statistics.median(values) for values in latencies.values()]
            axes.plot(list(latencies), medians, color=color, linestyle=style, label=f"{version} {percentile}")
            for rate, values in latencies.items():
                axes.scatter([rate] * len(values), values, color=color, s=12)
    axes.axhline(P99_LIMIT_SECONDS, color="tab:red", linewidth=0.8)
    axes.set(xlabel="Offered load (1,000 transfers/s)", ylabel="Latency (s)", xlim=(0, 220), ylim=(0, 4))
    axes.set_title("4 validators on 16 cores without AVX-512, 40M accounts; one dot per run", fontsize=10)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left")
    figure.savefig(REPOSITORY / "docs/images/latency-load.png")


if __name__ == "__main__":
    main()
