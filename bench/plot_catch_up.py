"""Plots p99 and backlog over time from the JSON reports of catch-up scenarios, one column per report.

Usage: python3 plot_catch_up.py OUTPUT.svg 'TITLE=REPORT.json'...   (needs matplotlib)
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

P99_LIMIT_MILLIS = 5
BACKLOG_COUNTER = "backlog"
RECEIVED_COUNTER = "repair_received_rows_total"


@dataclass(frozen=True)
class Series:
    """The windows from the restart on. backlog_percent is sampled at the start of each window."""

    healthy_p99_millis: float
    start_seconds: list[float]
    p99_millis: list[float]
    backlog_percent: list[float]


def compute_backlog_percent(counters: list[dict[str, float]]) -> list[float]:
    """Uses a backlog counter if the report has one, and otherwise the rows that were still to be received."""
    if any(BACKLOG_COUNTER in values for values in counters):
        backlog = [values.get(BACKLOG_COUNTER, float("nan")) for values in counters]
    else:
        final_count = max(values.get(RECEIVED_COUNTER, 0) for values in counters)
        backlog = [final_count - values.get(RECEIVED_COUNTER, float("nan")) for values in counters]
    peak = max(value for value in backlog if value >= 0)
    return [100 * value / peak for value in backlog]


def load_series(report_file: Path) -> Series:
    report = json.loads(report_file.read_text())
    healthy = next(phase for phase in report["phases"] if phase["phase"] == "healthy")
    windows = [window for window in report["windows"] if window["phase"] in ("catch-up", "converged")]
    p99_millis = [max(part["reads"]["p99_millis"], part["writes"]["p99_millis"]) for part in [healthy, *windows]]
    return Series(
        healthy_p99_millis=p99_millis[0],
        start_seconds=[window["start_seconds"] - windows[0]["start_seconds"] for window in windows],
        p99_millis=p99_millis[1:],
        backlog_percent=compute_backlog_percent([window["counters"] for window in windows]),
    )


def draw_column(latency_axes: Axes, backlog_axes: Axes, title: str, series: Series) -> None:
    latency_axes.set_title(title, fontsize="medium")
    latency_axes.plot(series.start_seconds, series.p99_millis, drawstyle="steps-post", label="per window")
    latency_axes.axhline(series.healthy_p99_millis, color="tab:green", linestyle=":", label="healthy")
    latency_axes.axhline(P99_LIMIT_MILLIS, color="tab:red", linestyle="--", linewidth=0.8, label="limit")
    latency_axes.set_yscale("log")
    latency_axes.yaxis.set_major_formatter("{x:g}")
    latency_axes.minorticks_off()
    backlog_axes.plot(series.start_seconds, series.backlog_percent)
    backlog_axes.set_xlabel("seconds since the restart")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("reports", nargs="+", metavar="TITLE=REPORT")
    arguments = parser.parse_args()

    # Text stays text, which keeps the file small.
    plt.rcParams.update({"svg.fonttype": "none", "font.size": 9})
    column_count = len(arguments.reports)
    figure, axes = plt.subplots(
        2, column_count, figsize=(3.2 * column_count, 4), sharex="col", sharey="row", squeeze=False, layout="constrained"
    )
    for column, report in enumerate(arguments.reports):
        title, _, report_file = report.rpartition("=")
        draw_column(axes[0][column], axes[1][column], title, load_series(Path(report_file)))
    axes[0][0].set_ylabel("p99, ms")
    axes[0][0].legend(fontsize="small")
    axes[1][0].set_ylabel("backlog, %")
    figure.savefig(arguments.output_file)


if __name__ == "__main__":
    main()
