"""The command line of `cutover simulate`."""

import importlib
import json
import math
import shlex

import pytest

from harness import CUTOVER, SOURCE_DIRECTORY, run_program

SMOKE = str(SOURCE_DIRECTORY / "scenarios" / "smoke.toml")


def run_simulate(*arguments, expected_status=0):
    return run_program([CUTOVER, "simulate", *arguments], expected_status)


def test_report_depends_only_on_the_seed(tmp_path):
    page = tmp_path / "report.html"
    arguments = [SMOKE, "--json", "--traffic-scale", "0.1", "--seed"]
    first = run_simulate(*arguments, "5", "--html", str(page)).stdout
    assert run_simulate(*arguments, "5").stdout == first
    report = json.loads(first)
    assert report["migrations"]["completed"] == 40
    assert json.loads(run_simulate(*arguments, "6").stdout)["operations"] != report["operations"]
    assert "web-0" in page.read_text()


def test_swarm_counts_do_not_depend_on_the_job_count():
    arguments = ["--swarm", "--seeds", "50", "--json", "--jobs"]
    summary = json.loads(run_simulate(*arguments, "1").stdout)
    assert summary["seeds"] == 50 and summary["migrations"]["completed"] > 0
    assert json.loads(run_simulate(*arguments, "2").stdout) == summary


def test_replay_command_of_a_failed_seed_reproduces_the_failure():
    output = run_simulate("--swarm", "--cut", "one-sided", "--json", expected_status=1).stdout
    failure = json.loads(output)["failures"][0]
    trace = run_simulate(*shlex.split(failure["replay"])[2:], expected_status=1).stdout
    assert trace.splitlines()[-1] == f"seed {failure['seed']} failed: {failure['reason']}"


@pytest.mark.parametrize("arguments, cause", [
    ([], "FILE"),
    (["missing.toml"], "missing.toml"),
    ([SMOKE, "--swarm"], "--swarm"),
    ([SMOKE, "--traffic-scale", "nan"], "--traffic-scale"),
    ([SMOKE, "--memory-scale", "0.001"], "raise its memory"),
    (["--swarm", "--seeds", "0"], "--seeds"),
])
def test_bad_input_names_its_cause(arguments, cause):
    assert cause in run_simulate(*arguments, expected_status=2).stderr


def test_drawn_fleet_has_a_limit_and_a_timeout_counts_as_infinite(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(str(SOURCE_DIRECTORY / "tools"))
    drawn_fleets = importlib.import_module("drawn_fleets")
    monkeypatch.setattr(drawn_fleets, "CUTOVER", CUTOVER)
    # The limit needs no finished drain.
    monkeypatch.setattr(drawn_fleets, "TIMEOUT", "100ms")
    result = drawn_fleets.simulate_fleet(2, 0, tmp_path)
    assert result.ratio == math.inf and result.report["drain_limit_seconds"] > 1
    assert "uplink" in drawn_fleets.describe_result(result)[-2]
    assert drawn_fleets.draw_scenario(2) == drawn_fleets.draw_scenario(2)
