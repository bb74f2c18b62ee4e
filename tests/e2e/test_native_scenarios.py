"""`cutover bench` with `execution = "native"`."""

import platform

import pytest

from bench_harness import assert_no_violation, format_fault, format_step, write_scenario

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="native guests need x86-64")

DRAIN = format_step("drain", racks=[0])


def write_native_scenario(directory, *tables, **options):
    return write_scenario(directory, *tables, guest_execution="native", backend_execution="native",
                          **options)


@pytest.mark.parametrize("guest_execution, backend_execution", [
    ("native", "native"), ("native", "in-loop"), ("in-loop", "native")])
def test_every_operation_ends_while_guests_and_backends_move(tmp_path, start_bench,
                                                             guest_execution, backend_execution):
    scenario = write_scenario(tmp_path, DRAIN, format_step("migrate", group="backends", count=2),
                              guest_execution=guest_execution, backend_execution=backend_execution)
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 10
    assert report["operations"]["acknowledged"] == report["operations"]["scheduled"]
    assert report["operations"]["rebinds"] > 0 and report["operations"]["ring_requests"] > 0


def test_one_sided_cut_loses_writes(tmp_path, start_bench):
    scenario = write_native_scenario(tmp_path, DRAIN, cluster='round_trip = "10ms"')
    report = start_bench(scenario, "--cut", "one-sided").finish([1])
    assert report["violations"]["lost_writes"] > 0


def test_destination_killed_at_resumed_is_reclaimed(tmp_path, start_bench):
    scenario = write_native_scenario(tmp_path, format_step("migrate", group="web", count=1),
                                     format_fault("kill", "destination", phase="resumed"))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["reclaimed"] == 1


@pytest.mark.parametrize("action", ["pause", "kill"])
def test_source_fault_at_ready_leaves_one_execution(tmp_path, start_bench, action):
    scenario = write_native_scenario(tmp_path, format_step("migrate", group="web", count=1),
                                     format_fault(action, "source", phase="ready", duration="1s"))
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["vms"]["lost"] == (3 if action == "kill" else 0)
