#!/usr/bin/env python3
"""Measure the rows of docs/performance.md, and print the median and worst run of each figure.

A row that does not fit this machine is skipped. The exit status is 1 if a run failed or broke a
promise. A missed target does not change it.
"""

import argparse
import os
import statistics
import subprocess
import sys

from fabric_rows import FABRIC_ROWS
from fleet_rows import FLEET_ROWS
from performance_rows import LOOPBACK_ROWS, Metric, Row
from scenario_runs import Figures, RunRefused, format_markdown, format_number, parse_names

ROWS = FABRIC_ROWS | LOOPBACK_ROWS | FLEET_ROWS
HEADER = ("row", "figure", "median", "worst", "target", "result")


def measure_row(name: str, row: Row, repeat_count: int) -> list[Figures]:
    core_count = len(os.sched_getaffinity(0))
    if core_count < row.min_core_count:
        raise RunRefused(f"needs {row.min_core_count} cores, and has {core_count}")
    runs = []
    for index in range(repeat_count):
        print(f"{name}: run {index + 1} of {repeat_count}", file=sys.stderr, flush=True)
        runs.append(row.measure())
    return runs


def summarize_metric(metric: Metric, values: list[float]) -> list[str]:
    """Returns the cells from "median" to "result"."""
    median = statistics.median(values)
    worst = min(values) if metric.is_higher_better else max(values)
    cells = [format_number(median), format_number(worst)]
    if metric.limit is None:
        return [*cells, "", ""]
    sign = -1 if metric.is_higher_better else 1
    if sign * worst <= sign * metric.limit:
        result = "met"
    else:
        result = "met by the median" if sign * median <= sign * metric.limit else "**missed**"
    return [*cells, f"{'≥' if metric.is_higher_better else '≤'} {metric.limit:g}", result]


def format_row(name: str, row: Row, runs: list[Figures]) -> list[list[str]]:
    return [
        [name if index == 0 else "", metric.key,
         *summarize_metric(metric, [run[metric.key] for run in runs])]
        for index, metric in enumerate(row.metrics)
    ]


def format_compact_row(name: str, row: Row, runs: list[Figures]) -> str:
    return f"{name}: " + "; ".join(
        " ".join([metric.key, *(format_number(run[metric.key]) for run in runs)])
        for metric in row.metrics)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", default=",".join(ROWS), help="default: %(default)s")
    parser.add_argument("--repeats", type=int, choices=range(1, 101), metavar="N", default=3)
    parser.add_argument("--compact", action="store_true", help="a line per row, with every run")
    arguments = parser.parse_args()
    table: list[list[str]] = []
    skips: list[str] = []
    failures: list[str] = []
    for name in parse_names(arguments.rows, list(ROWS)):
        try:
            runs = measure_row(name, ROWS[name], arguments.repeats)
        except RunRefused as error:
            skips.append(f"Skipped {name}: {error}")
            continue
        except (RuntimeError, subprocess.CalledProcessError) as error:
            failures.append(f"Failed {name}: {error}")
            continue
        failures += [
            f"Failed {name}: exit status {run['exit_status']}, {run['violations']} violations"
            for run in runs if run.get("exit_status", 0) != 0
        ]
        if arguments.compact:
            print(format_compact_row(name, ROWS[name], runs), flush=True)
        else:
            table += format_row(name, ROWS[name], runs)
    if table:
        print(format_markdown(HEADER, table), end="\n\n")
    for message in skips + failures:
        print(message)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
