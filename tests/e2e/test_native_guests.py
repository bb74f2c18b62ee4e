"""Real programs under the shipped daemon: the SDK's examples, and the guests in sdk/tests."""

import os
import re
import signal
from pathlib import Path

import pytest

from harness import CUTOVER, is_running, wait_until
from native_harness import (GUEST_DIRECTORY, create_native_vm, list_runners, move_vms, needs_x86_64,
                            read_console, wait_for_end, wait_for_output, wait_for_progress,
                            wait_for_success)

pytestmark = needs_x86_64


def test_console_follows_moves_with_no_line_lost_or_repeated(shared_cluster):
    create_native_vm(shared_cluster, "counter", "counter", 1)
    console = shared_cluster.spawn("vm", "console", "counter")
    lines = [console.stdout.readline()]
    move_vms(shared_cluster, ["counter"], 10)
    last_line = read_console(shared_cluster, "counter").splitlines()[-2] + "\n"
    while lines[-1] not in (last_line, ""):
        lines.append(console.stdout.readline())
    assert lines == [f"line {index}\n" for index in range(len(lines))]


def test_exit_ends_the_console_and_the_state_survives_a_move(shared_cluster):
    create_native_vm(shared_cluster, "counter", "counter", 0, 2)
    result = shared_cluster.run("vm", "console", "counter")
    assert (result.stdout, result.stderr) == ("line 0\nline 1\n", "counter exited with status 0\n")
    move_vms(shared_cluster, ["counter"], 1)
    vm, = shared_cluster.run_json("vm", "list")
    assert (vm["state"], vm["exit_status"], vm["host"]) == ("exited", 0, "r0h1")
    assert read_console(shared_cluster, "counter") == result.stdout


def test_console_reports_overwritten_output(shared_cluster):
    create_native_vm(shared_cluster, "counter", "counter", 0, 40000)
    wait_for_end(shared_cluster, "counter")
    result = shared_cluster.run("vm", "console", "counter")
    skipped_bytes = int(re.search(r"(\d+) bytes of output were overwritten", result.stderr)[1])
    assert result.stdout == "".join(f"line {index}\n" for index in range(40000))[skipped_bytes:]


def measure_console_cpu_seconds(cluster, name):
    def read_cpu_seconds():
        statistics = Path(f"/proc/{cluster.get_pid('r0h0')}/stat").read_text()
        fields = statistics.rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    start_seconds = read_cpu_seconds()
    for _ in range(30):
        read_console(cluster, name)
        cluster.run("vm", "channels", name)
    return read_cpu_seconds() - start_seconds


def test_console_and_channels_cost_the_same_with_a_full_grant_table(cluster):
    create_native_vm(cluster, "small", "counter", 0, 1)
    create_native_vm(cluster, "large", "call-checker", "fill-grant-table", "small")
    wait_for_success(cluster, "large")
    ratios = (measure_console_cpu_seconds(cluster, "large")
              / measure_console_cpu_seconds(cluster, "small") for _ in range(3))
    assert any(ratio < 1.5 for ratio in ratios)


@pytest.mark.parametrize("size_mib", [0, 1])
def test_registers_memory_and_clock_survive_moves(shared_cluster, size_mib):
    create_native_vm(shared_cluster, "checker", "self-checker", size_mib)
    move_vms(shared_cluster, ["checker"], 20)
    wait_for_progress(shared_cluster, "checker")


@pytest.mark.parametrize("image, round_count", [("block-verifier", 16), ("sqlite-writer", 100)])
def test_block_device_loses_nothing_while_both_ends_move(shared_cluster, image, round_count):
    create_native_vm(shared_cluster, "disk", "block-backend", "client", 8, memory="12MiB")
    create_native_vm(shared_cluster, "client", image, "disk", 8, memory="12MiB")
    wait_for_progress(shared_cluster, "client")
    move_vms(shared_cluster, ["disk", "client"], round_count)
    wait_for_progress(shared_cluster, "client")


def test_sqlite_does_not_fill_a_small_disk(shared_cluster):
    create_native_vm(shared_cluster, "disk", "block-backend", "client", 1, memory="12MiB")
    create_native_vm(shared_cluster, "client", "sqlite-writer", "disk", 1, memory="12MiB")
    wait_for_output(shared_cluster, "client", "verified 2000 transactions")


@pytest.mark.parametrize("page_stride", [1, 7919])
def test_guest_that_outruns_the_link_is_throttled_and_moves(cluster, page_stride):
    cluster.limit_bandwidth("r0h0", "32MiB/s")
    create_native_vm(cluster, "checker", "self-checker", 8, page_stride, memory="12MiB")
    move_vms(cluster, ["checker"], 1)
    wait_for_progress(cluster, "checker")
    assert cluster.read_metrics("r0h0")["cutover_throttle_steps_total"] > 0


def read_shared_mebibytes(pid):
    return int(re.search(r"RssShmem:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def test_runner_maps_resident_pages_after_a_move_and_fills_no_hole(cluster):
    create_native_vm(cluster, "writer", "store-rate", 16, 1, 1000, memory="128MiB")
    wait_until(lambda: read_console(cluster, "writer"), "writer has filled its memory")
    move_vms(cluster, ["writer"], 1)
    runner, = list_runners(cluster, "r0h1")
    wait_until(lambda: read_shared_mebibytes(runner) >= 12, "the runner has mapped the pages")
    assert read_shared_mebibytes(runner) < 32


@pytest.mark.skipif("cpuid_fault" not in Path("/proc/cpuinfo").read_text(),
                    reason="the processor cannot trap CPUID")
def test_hidden_processor_feature_stays_hidden_on_every_host(cluster):
    config = cluster.get_node_directory("r0h0") / "config.toml"
    config.write_text('hidden_processor_features = ["popcnt"]\n' + config.read_text())
    cluster.run("cluster", "restart", "r0h0")
    create_native_vm(cluster, "masked", "cpuid-reporter")
    create_native_vm(cluster, "unmasked", "cpuid-reporter", host="r0h1")
    for name, destination, has_popcnt in (("masked", "r0h1", 0), ("unmasked", "r0h0", 1)):
        wait_until(lambda: read_console(cluster, name), f"{name} has started")
        cluster.run("migrate", name, "--to", destination)
        line_count = read_console(cluster, name).count("\n")
        wait_until(lambda: read_console(cluster, name).count("\n") > line_count + 1,
                   f"{name} reports again")
        assert set(read_console(cluster, name).splitlines()) == {f"ssse3 1 popcnt {has_popcnt}"}


CRASH_REASONS = {
    "abort": "SIGABRT",
    "write-text": "SIGSEGV on address 0x40",
    "forbidden-call": "forbidden system call 110",
    "corrupt-queue": "call queue",
    "corrupt-events": "event queue",
    "block-signals-and-spin": "blocked the signal",
    "block-signals-and-sleep": "blocked the signal",
    "forge-dirty-log": "dirty page rate",
}


def test_misbehaving_guests_harm_no_other_and_cannot_delay_a_drain(cluster):
    cluster.limit_bandwidth("r0h0", "32MiB/s")
    create_native_vm(cluster, "checker", "self-checker", 0)
    for mode in (*CRASH_REASONS, "exit", "spin", "flood-calls"):
        # A guest of a few MiB can fit one paused round, which sets no limit to bypass.
        memory = "256MiB" if mode == "forge-dirty-log" else "4MiB"
        create_native_vm(cluster, mode, "misbehaving", mode, memory=memory)
        wait_until(lambda: read_console(cluster, mode) == "ready\n", f"{mode} has started")
    cluster.run("drain", "r0h0")

    vms = {vm["name"]: vm for vm in cluster.run_json("vm", "list")}
    assert all(vm["host"] != "r0h0" for vm in vms.values())
    for mode, reason in CRASH_REASONS.items():
        assert vms[mode]["state"] == "crashed" and reason in vms[mode]["crash_reason"], vms[mode]
    assert (vms["exit"]["state"], vms["exit"]["exit_status"]) == ("exited", 7)
    assert vms["spin"]["state"] == vms["flood-calls"]["state"] == "running"
    wait_for_progress(cluster, "checker")
    wait_until(lambda: not list_runners(cluster, "r0h0"), "the drained host has no runner")


def test_mapper_reaches_only_what_was_granted(shared_cluster):
    create_native_vm(shared_cluster, "granter", "grant-limits", "granter", "mapper")
    create_native_vm(shared_cluster, "mapper", "grant-limits", "mapper", "granter")
    result = shared_cluster.run("vm", "console", "mapper", expected_status=1)
    assert result.stdout == "every other access was refused\n"
    assert "kept the page" in result.stderr
    assert shared_cluster.get_vm("granter")["state"] == "running"


@pytest.mark.parametrize("is_stopped_first", [False, True])
def test_no_runner_outlives_its_vm_or_its_daemon(cluster, is_stopped_first):
    for name in ("first", "second"):
        create_native_vm(cluster, name, "misbehaving", "block-signals-and-sleep")
        wait_until(lambda: read_console(cluster, name), f"{name} has started")
    assert len(list_runners(cluster, "r0h0")) == 2
    cluster.run("vm", "destroy", "first")
    wait_until(lambda: len(list_runners(cluster, "r0h0")) == 1, "one runner is left")
    runner, = list_runners(cluster, "r0h0")
    if is_stopped_first:
        cluster.send_signal("r0h0", signal.SIGSTOP)
    cluster.send_signal("r0h0", signal.SIGKILL)
    wait_until(lambda: not is_running(runner), "the runner has exited")


def test_bad_images_are_refused_with_the_cause(shared_cluster, tmp_path):
    image = (GUEST_DIRECTORY / "counter").read_bytes()
    cases = {"is not an ELF file": b"#!/bin/sh\n", "is empty": b"", "is truncated": image[:100000],
             "is not linked with the SDK": image.replace(b"Cutover\0", b"Unknown\0"),
             "is dynamically linked": Path(CUTOVER).read_bytes()}
    for message, contents in cases.items():
        (tmp_path / "image").write_bytes(contents)
        result = create_native_vm(shared_cluster, "bad", tmp_path / "image", expected_status=2)
        assert message in result.stderr
    result = create_native_vm(shared_cluster, "bad", "counter", memory="1MiB", expected_status=2)
    assert "needs 3" in result.stderr
    assert shared_cluster.run_json("vm", "list") == []


def test_call_of_an_old_image_takes_effect_behind_megabytes_of_results(shared_cluster):
    for index in range(10):
        create_native_vm(shared_cluster, f"sink{index}", "write-streamer", "sink", host="r1h0")
    create_native_vm(shared_cluster, "streamer", "write-streamer", "old-reader", 10)
    wait_until(lambda: read_console(shared_cluster, "sink0"), "sink0 has seen the write")
