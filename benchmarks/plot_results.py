"""Draws the plots in docs/images from benchmarks/results. Needs matplotlib."""

import csv
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
P99_LIMIT_SECONDS = 2.0

Rows = list[dict[str, str]]


def load_rows(name: str, **expected: str) -> Rows:
    with (REPOSITORY / "benchmarks/results" / name).open() as file:
        return [row for row in csv.DictReader(file) if expected.items() <= row.items()]


def draw_p99(axes: Axes, rows: Rows, x_column: str, label: str) -> None:
    """Draws one dot per row, and a line through the medians."""
    latencies = defaultdict(list)
    for row in rows:
        latencies[int(row[x_column])].append(int(row["p99_ms"]) / 1000)
    positions = sorted(latencies)
    (line,) = axes.plot(positions, [statistics.median(latencies[x]) for x in positions], label=label)
    for x, values in latencies.items():
        axes.scatter([x] * len(values), values, color=line.get_color(), s=12)


def draw_load(axes: Axes) -> None:
    defaults = {"shape": "zipf", "reads": "0", "validators": "4", "settings": ""}
    for version, label in [("baseline", "baseline, no AVX-512"), ("current", "no AVX-512"), ("ifma", "AVX-512 IFMA")]:
        draw_p99(axes, load_rows("local.csv", version=version, **defaults), "rate", label)
    axes.axhline(P99_LIMIT_SECONDS, color="tab:red", linewidth=0.8)
    axes.set(xlabel="Offered transfers/s", ylabel="p99 (s)", ylim=(0, 4), title="4 validators on 16 cores")


def draw_scaling(axes: Axes) -> None:
    for rate, label in [("15000", "15,000/s with 45,000 reads/s"), ("100000", "100,000/s")]:
        draw_p99(axes, load_rows("regional.csv", rate=rate), "validators", label)
    axes.set(xlabel="Validators", ylabel="p99 (s)", ylim=(0, 4.5), title="Four regions; one dot per region and run")


def draw_halt(axes: Axes) -> None:
    rows = load_rows("halt.csv")
    axes.plot([float(row["time_s"]) for row in rows], [int(row["backlog_count"]) for row in rows], label="backlog")
    axes.axvline(8, color="tab:red", linewidth=0.8, label="62% of stake computes a wrong root")
    axes.axvline(68, color="tab:green", linewidth=0.8, label="swap")
    axes.set(xlabel="Time (s)", ylabel="Pending transfers", title="320 validators at 15,000/s")


def main() -> None:
    for name, draw in [("latency-load", draw_load), ("scaling", draw_scaling), ("halt-recovery", draw_halt)]:
        figure = Figure(figsize=(7.5, 4), dpi=100, layout="constrained")
        axes = figure.subplots()
        draw(axes)
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
        figure.savefig(REPOSITORY / "docs/images" / f"{name}.png")


if __name__ == "__main__":
    main()
