#!/usr/bin/env python3
"""Run each fault action on each target in each phase, and print the results as Markdown.

Every cell is one `cutover bench` run of the base scenario with one fault added. The exit status is
1 if any cell fails.
"""

import argparse
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
ACTIONS = ("kill", "pause", "partition")
TARGETS = ("source", "destination", "peer", "directory_leader", "directory_all")
PHASES = ("precopy", "prepared", "cut", "ready", "released", "resumed")
CORES_PER_CELL = 8


@dataclass(frozen=True)
class Cell:
    action: str
    target: str
    phase: str

    def get_name(self) -> str:
        return f"{self.action}-{self.target}-{self.phase}"


@dataclass(frozen=True)
class CellResult:
    exit_status: int
    # Empty if the run printed no report.
    report: dict[str, Any]


def create_scenario(base_text: str, cell: Cell, duration: str) -> str:
    return (
        f'{base_text}\n[[faults]]\naction = "{cell.action}"\ntarget = "{cell.target}"\n'
        f'phase = "{cell.phase}"\nat = "300ms"\nduration = "{duration}"\n'
    )


def set_native_execution(text: str) -> str:
    if "[backends]" not in text:
        text += "\n[backends]\n"
    return re.sub(r"^\[(backends|\[guests\])\]$", '\\g<0>\nexecution = "native"', text, flags=re.M)


def run_cell(arguments: argparse.Namespace, output_directory: Path, cell: Cell) -> CellResult:
    scenario_file = output_directory / f"{cell.get_name()}.toml"
    text = create_scenario(arguments.scenario.read_text(), cell, arguments.duration)
    scenario_file.write_text(set_native_execution(text) if arguments.native else text)
    process = subprocess.run(
        [arguments.cutover, "bench", scenario_file, "--json", "--seed", str(arguments.seed)],
        capture_output=True,
        text=True,
        check=False,
    )
    scenario_file.with_suffix(".json").write_text(process.stdout)
    scenario_file.with_suffix(".log").write_text(process.stderr)
    result = CellResult(process.returncode, json.loads(process.stdout or "{}"))
    print(f"{cell.get_name()}: {format_result(result)}", file=sys.stderr, flush=True)
    return result


def format_result(result: CellResult) -> str:
    if not result.report:
        return f"**no report (exit {result.exit_status})**"
    text = f"{result.report['healthy_latency_ms']['max']:.0f}"
    if lost_count := result.report["vms"]["lost"]:
        text += f" ({lost_count} lost)"
    return text if result.exit_status == 0 else f"**{text}, exit {result.exit_status}**"


def format_table(arguments: argparse.Namespace, results: dict[Cell, CellResult]) -> str:
    header = ["fault", "target", *arguments.phases]
    rows = [header, ["---"] * len(header)]
    for action, target in itertools.product(arguments.actions, arguments.targets):
        cells = (Cell(action, target, phase) for phase in arguments.phases)
        rows.append([action, f"`{target}`", *(format_result(results[cell]) for cell in cells)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def format_totals(results: dict[Cell, CellResult]) -> str:
    reports = [result.report for result in results.values() if result.report]
    passed_count = sum(result.exit_status == 0 for result in results.values())
    violation_count = sum(sum(report["violations"].values()) for report in reports)
    lost_count = sum(report["vms"]["lost_with_live_copy"] for report in reports)
    migration_count = sum(report["migrations"]["completed"] for report in reports)
    operation_count = sum(report["operations"]["acknowledged"] for report in reports)
    return (
        f"{passed_count} of {len(results)} runs exit 0. In {migration_count:,} migrations and "
        f"{operation_count:,} operations: {violation_count} violations, and {lost_count} VMs lost "
        "with a live copy."
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--cutover", type=Path, default=REPOSITORY_ROOT / "build/release/bin/cutover"
    )
    parser.add_argument(
        "--scenario", type=Path, default=REPOSITORY_ROOT / "scenarios/fault-cell.toml"
    )
    parser.add_argument("--native", action="store_true", help="run every VM as a native guest")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", default="1s", help="how long each fault lasts")
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_CELL),
        help="cells to run at once",
    )
    parser.add_argument(
        "--output-directory", type=Path, help="keep each cell's scenario, report and log here"
    )
    parser.add_argument(
        "--actions", nargs="+", default=ACTIONS, choices=(*ACTIONS, "partition_outbound", "delay")
    )
    parser.add_argument("--targets", nargs="+", default=TARGETS, choices=TARGETS)
    parser.add_argument("--phases", nargs="+", default=PHASES, choices=PHASES)
    arguments = parser.parse_args()
    for path in (arguments.cutover, arguments.scenario):
        if not path.is_file():
            parser.error(f"{path} is not a file")
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}; it must be at least 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    cells = list(
        itertools.starmap(
            Cell, itertools.product(arguments.actions, arguments.targets, arguments.phases)
        )
    )
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = arguments.output_directory or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(arguments.jobs) as pool:
            outcomes = pool.map(lambda cell: run_cell(arguments, output_directory, cell), cells)
            results = dict(zip(cells, outcomes))
    print(format_table(arguments, results), format_totals(results), sep="\n\n")
    return 0 if all(result.exit_status == 0 for result in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
