"""`cutover bench` across machines, each of which is a loopback address here."""

import os
import random
import signal

import pytest

from bench_harness import assert_no_violation, format_fault, format_step, write_scenario
from harness import is_running, wait_until

DRAIN = format_step("drain", racks=[0])
# With --dedicated-first and six machines, machine 4 has only the empty host r1h1.
HOST_PER_MACHINE_COUNT = 6


@pytest.fixture
def start_machine(tmp_path, start_bench):
    """A function that starts one machine's command."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"

    def start(scenario, index, count, *arguments, secret="0123456789abcdef"):
        secret_file = tmp_path / f"secret{index}"
        secret_file.write_text(secret + "\n")
        machines = ",".join(f"{network}.{number + 1}" for number in range(count))
        return start_bench(scenario, "--machines", machines, "--machine-index", index,
                           "--secret-file", secret_file, *arguments)

    return start


def test_first_machine_prints_the_merged_report(tmp_path, start_machine):
    scenario = write_scenario(
        tmp_path, DRAIN, format_fault("pause", "peer", phase="cut", duration="300ms"), cluster="")
    runs = [start_machine(scenario, index, 3, "--host-rate", "1MiB/s") for index in (2, 1, 0)]
    report = runs.pop().finish()
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 8
    assert report["operations"]["acknowledged"] == report["operations"]["scheduled"]
    assert report["drain_limit_seconds"] == pytest.approx(4)
    assert 0 < report["time_breakdown"]["shares"]["computing"] <= 1
    for run in runs:
        assert run.finish([0]) is None
        assert not run.has_left_files()


def test_machines_may_have_ipv6_addresses(tmp_path, start_bench):
    scenario = write_scenario(tmp_path, DRAIN)
    (tmp_path / "secret").write_text("0123456789abcdef")
    # Below the ephemeral ports.
    port = random.randrange(10000, 30000)
    runs = [start_bench(scenario, "--machines", f"[::1]:{port},[::1]:{port + 100}", "--cut",
                        "Unaligned", "--machine-index", index, "--secret-file", tmp_path / "secret")
            for index in range(2)]
    assert_no_violation(runs[0].finish())
    runs[1].finish([0])


def test_machine_with_another_secret_or_seed_is_refused(tmp_path, start_machine):
    scenario = write_scenario(tmp_path, DRAIN)
    first = start_machine(scenario, 0, 2)
    wrong_secret = start_machine(scenario, 1, 2, secret="another secret than the first")
    wrong_secret.finish([1])
    assert "same secret" in wrong_secret.read_progress()
    wrong_seed = start_machine(scenario, 1, 2, "--seed", 9)
    wrong_seed.finish([2])
    assert "--seed" in wrong_seed.read_progress()
    start_machine(scenario, 1, 2)
    assert_no_violation(first.finish())


def test_absent_machine_ends_the_run(tmp_path, start_machine):
    first = start_machine(write_scenario(tmp_path, DRAIN), 0, 2, "--join-timeout", "1s")
    assert first.finish([1]) is None
    assert "did not join" in first.read_progress()


def start_host_per_machine(start_machine, scenario, *arguments):
    runs = [start_machine(scenario, index, HOST_PER_MACHINE_COUNT, "--dedicated-first", *arguments)
            for index in range(HOST_PER_MACHINE_COUNT)]
    runs[0].wait_for_progress("step 1")
    return runs


def test_run_survives_a_machine_that_is_replaced(tmp_path, start_machine):
    scenario = write_scenario(tmp_path, format_step("wait", duration="5s"), DRAIN)
    runs = start_host_per_machine(start_machine, scenario)
    assert list(runs[1].list_node_pids()) == ["r0h0"]
    runs[1].process.kill()
    runs[0].wait_for_progress("is lost")
    replacement = start_machine(scenario, 1, HOST_PER_MACHINE_COUNT, "--dedicated-first")
    report = runs[0].finish()
    assert_no_violation(report)
    assert report["vms"]["lost"] == report["migrations"]["completed"] == 4
    replacement.finish([0])


def test_silent_machine_is_fenced_and_then_rejoins(tmp_path, start_machine):
    scenario = write_scenario(tmp_path, format_step("wait", duration="12s"), DRAIN)
    runs = start_host_per_machine(start_machine, scenario, "--silence-timeout", "3s")
    pid = runs[4].list_node_pids()["r1h1"]
    os.kill(pid, signal.SIGSTOP)
    runs[4].process.send_signal(signal.SIGSTOP)
    runs[0].wait_for_progress("it was silent")
    runs[4].process.send_signal(signal.SIGCONT)
    runs[0].wait_for_progress("is back: OK")
    assert not is_running(pid)
    report = runs[0].finish()
    assert_no_violation(report)
    assert report["vms"]["running"] == 10
    runs[4].finish([0])


def test_machines_clean_up_when_the_first_dies(tmp_path, start_machine):
    scenario = write_scenario(tmp_path, format_step("wait", duration="10m"))
    first, second = (start_machine(scenario, index, 2) for index in range(2))
    first.wait_for_progress("step 1")
    pids = second.list_node_pids().values()
    first.process.kill()
    second.finish([1])
    assert pids and not any(map(is_running, pids))
    wait_until(lambda: not first.has_left_files() and not second.has_left_files(), "all is gone")
