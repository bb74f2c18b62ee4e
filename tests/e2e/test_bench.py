"""`cutover bench` on one machine, and `cluster up --scenario`."""

import json
import os
import re
import signal

import pytest

from bench_harness import (
    SAFE_STATUSES, assert_no_violation, format_fault, format_step, format_table, write_scenario)
from harness import CUTOVER, is_running, run_program, wait_until

DRAIN = format_step("drain", racks=[0])
LONG_WAIT = format_step("wait", duration="10m")
SLOW_LINK = 'migration_bandwidth = "4MiB/s"'


def test_drain_moves_every_guest_and_leaves_nothing_behind(tmp_path, start_bench):
    page = tmp_path / "report.html"
    run = start_bench(write_scenario(tmp_path, DRAIN), "--html", page, "--seed", 5)
    report = run.finish()
    assert_no_violation(report)
    assert report["seed"] == 5
    assert report["migrations"]["completed"] == 8
    assert report["vms"]["running"] == report["vms"]["total"] == 10
    assert report["operations"]["acknowledged"] == report["operations"]["scheduled"]
    assert report["hosts"]["cpu_seconds"] > 0 and report["hosts"]["max_overhead_mib"] > 0
    assert "web-0" in page.read_text()
    assert not run.has_left_files()


def test_one_sided_cut_loses_changes(tmp_path, start_bench):
    scenario = write_scenario(tmp_path, DRAIN, cluster='round_trip = "10ms"')
    report = start_bench(scenario, "--cut", "one-sided").finish([1])
    assert report["violations"]["lost_writes"] > 0


@pytest.mark.parametrize("mutation, violation", [
    ("drop-notifications", "lost_notifications"), ("wrong-map-count", "channel_state")])
def test_mutation_fails_the_run(tmp_path, start_bench, mutation, violation):
    tuning = f'[tuning]\nmutation = "{mutation}"\n'
    scenario = write_scenario(tmp_path, DRAIN, tuning, cluster=SLOW_LINK)
    scenario.write_text(re.sub(
        r"notifications_per_host = \d+", "notifications_per_host = 200000", scenario.read_text()))
    assert start_bench(scenario).finish([1])["violations"][violation] > 0


def test_every_step_action(tmp_path, start_bench):
    scenario = write_scenario(
        tmp_path,
        format_step("drain", racks=[0, 1], wait=False),
        format_step("wait", duration="100ms"),
        format_step("cancel"),
        format_step("uncordon", racks=[0, 1]),
        format_step("drain", hosts=["r0h0"]),
        format_step("restart", hosts=["r0h0"]),
        format_step("uncordon", hosts=["r0h0"]),
        format_step("migrate", group="backends", count=2))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["steps"] == {"planned": 8, "completed": 8}
    assert report["migrations"]["completed"] >= 6
    assert report["vms"]["lost"] == report["operations"]["failed"] == 0


def test_destination_killed_at_released_is_reclaimed(tmp_path, start_bench):
    scenario = write_scenario(
        tmp_path, format_step("migrate", group="web", count=1),
        format_fault("kill", "destination", phase="released"))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["reclaimed"] == 1


def test_partition_at_cut_aborts_the_attempt(tmp_path, start_bench):
    scenario = write_scenario(
        tmp_path, format_step("migrate", group="web", count=1),
        format_fault("partition", "source", between="destination", phase="cut", duration="2s"))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["aborted"] >= 1
    assert report["migrations"]["completed"] == 1


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
def test_drain_finishes_while_the_directory_leader_is_away(tmp_path, start_bench, action):
    scenario = write_scenario(
        tmp_path, DRAIN, format_fault(action, "directory_leader", phase="cut"), cluster=SLOW_LINK)
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["faults"] == {"planned": 1, "injected": 1}
    assert report["migrations"]["completed"] == 8


def test_drain_cannot_start_while_the_hosts_are_cut_off_from_the_directory(tmp_path, start_bench):
    scenario = write_scenario(
        tmp_path, format_step("wait", duration="500ms"), DRAIN,
        format_fault("partition", "directory_all"), settings='timeout = "3s"')
    report = start_bench(scenario).finish([1])
    assert_no_violation(report)
    assert report["steps"] == {"planned": 2, "completed": 1}


@pytest.mark.parametrize("action", ["partition", "loss", "kill"])
def test_drain_outlasts_a_fault_of_the_whole_destination_rack(tmp_path, start_bench, action):
    scenario = write_scenario(
        tmp_path, format_step("wait", duration="100ms"), DRAIN,
        format_fault(action, "rack:1", duration="1s", fraction=1))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 8
    assert [fault["description"] for fault in report["fault_intervals"]] == [f"{action} rack:1"]
    assert report["drain_seconds"] > 1


def test_memory_corpus_is_relative_to_the_scenario(tmp_path, start_bench):
    (tmp_path / "pages").mkdir()
    (tmp_path / "pages" / "text.raw").write_bytes(b"0123456789abcdef" * 65536)
    group = format_table("guests", name="real", per_host=1, memory_corpus="pages", priority=1)
    report = start_bench(write_scenario(tmp_path, DRAIN, group)).finish()
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 10


def test_fault_that_never_fires_fails_the_run(tmp_path, start_bench):
    scenario = write_scenario(tmp_path, DRAIN, format_fault("kill", "b0", at="10m"))
    assert start_bench(scenario).finish([1])["faults"] == {"planned": 1, "injected": 0}


def test_crashed_host_fails_the_run(tmp_path, start_bench):
    run = start_bench(write_scenario(tmp_path, format_step("wait", duration="3s")))
    run.wait_for_progress("step 1")
    os.kill(run.list_node_pids()["r1h1"], signal.SIGKILL)
    assert "r1h1 has exited" in run.finish([1])["errors"][0]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process_or_file(tmp_path, start_bench, signal_number):
    run = start_bench(write_scenario(tmp_path, LONG_WAIT, format_fault("pause", "r0h0")))
    run.wait_for_progress("fault: pause")
    pids = run.list_node_pids().values()
    assert len(pids) == 6
    run.process.send_signal(signal_number)
    assert run.finish([1, -signal.SIGKILL]) is None
    wait_until(lambda: not any(map(is_running, pids)) and not run.has_left_files(), "all is gone")


@pytest.mark.parametrize("text, message", [
    ('[[guests]]\nname = "large"\nracks = [1]\nmemory = "1TiB"\n', "of memory on this machine"),
    ("[tuning]\nno_such_key = 1\n", "tuning.no_such_key: unknown key"),
])
def test_bad_scenario_exits_2(tmp_path, text, message):
    scenario = write_scenario(tmp_path, DRAIN, text, cluster='host_memory = "64TiB"')
    assert message in run_program([CUTOVER, "bench", scenario], expected_status=2).stderr


def test_operator_drains_and_restarts_under_traffic(tmp_path, start_cluster):
    cluster = start_cluster("--scenario", write_scenario(tmp_path, DRAIN), "--racks", 3)
    assert len(cluster.get_hosts()) == 7
    cluster.run("drain", "r0h0")
    cluster.run("cluster", "restart", "r0h0")
    cluster.run("host", "uncordon", "r0h0")
    cluster.run("migrate", "web-0", "--to", "r0h0")

    result = cluster.run("cluster", "verify", "--json", expected_status=None)
    assert result.returncode in SAFE_STATUSES, result.stdout + result.stderr
    report = json.loads(result.stdout)
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 5
    assert "no traffic" in cluster.run("cluster", "verify", expected_status=2).stderr
