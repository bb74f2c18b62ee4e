"""Runs variants of a scenario, for the tools that compare runs."""

import json
import os
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY_ROOT / "build/release"
CUTOVER = Path(os.environ.get("CUTOVER_BINARY", BUILD_DIRECTORY / "bin/cutover"))
EXIT_BAD_INPUT = 2

# Numbers by dotted key, such as "blackout_ms.p99".
Figures = dict[str, float]
# Values by dotted path into a scenario, such as "guests.0.memory".
Overrides = Mapping[str, Any]


class RunRefused(Exception):
    """The run cannot start on this machine. The message gives the reason."""


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        items = (f"{json.dumps(key)} = {format_toml(item)}" for key, item in value.items())
        return "{" + ", ".join(items) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def format_scenario(scenario: Mapping[str, Any]) -> str:
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in scenario.items())


def create_variant(scenario_name: str, overrides: Overrides) -> str:
    scenario = tomllib.loads((REPOSITORY_ROOT / f"scenarios/{scenario_name}.toml").read_text())
    for path, value in overrides.items():
        *parents, key = path.split(".")
        table: Any = scenario
        for parent in parents:
            table = table[int(parent)] if parent.isdigit() else table.setdefault(parent, {})
        table[key] = value
    return format_scenario(scenario)


def flatten_numbers(document: Mapping[str, Any], prefix: str = "") -> Figures:
    figures: Figures = {}
    for key, value in document.items():
        if isinstance(value, dict):
            figures |= flatten_numbers(value, f"{prefix}{key}.")
        elif isinstance(value, (int, float)):
            figures[prefix + key] = value
    return figures


def run_json_command(command: Sequence[str | Path]) -> dict[str, Any]:
    """Returns the object that `command` prints, which a failed run may print too."""
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    message = process.stderr.strip().rpartition("\n")[2]
    if process.returncode == EXIT_BAD_INPUT:
        raise RunRefused(message)
    if not process.stdout:
        raise RuntimeError(f"exit status {process.returncode} and no output: {message}")
    document: dict[str, Any] = json.loads(process.stdout)
    return document


def run_scenario(
    scenario_name: str,
    overrides: Overrides,
    flags: Sequence[str] = (),
    command: Sequence[str | Path] = (CUTOVER, "bench"),
) -> Figures:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
        scenario_file.write(create_variant(scenario_name, overrides))
        scenario_file.flush()
        report = run_json_command([*command, scenario_file.name, "--json", *flags])
    for error in [*report["errors"], *report["violation_details"]][:2]:
        print(f"{scenario_name}: {error}", file=sys.stderr)
    figures = flatten_numbers(report)
    figures["violations"] = sum(report["violations"].values())
    return figures


def format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_markdown(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def parse_names(text: str, known_names: Sequence[str]) -> list[str]:
    names = text.split(",")
    if unknown_names := [name for name in names if name not in known_names]:
        print(f"unknown name {unknown_names[0]}; use {', '.join(known_names)}", file=sys.stderr)
        sys.exit(EXIT_BAD_INPUT)
    return names
