"""A small drain through kernel queues, with tools/fabric.py. It checks results, and no timing."""

import json
import os
import sys
from pathlib import Path

import pytest

from bench_harness import SAFE_STATUSES, assert_no_violation, format_step, write_scenario
from harness import CUTOVER, run_program

FABRIC = Path(__file__).resolve().parents[2] / "tools/fabric.py"
MACHINE_COUNT = 6


@pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) < MACHINE_COUNT,
                    reason="fabric.py needs root, and a core for each machine")
def test_drain_through_a_slow_shallow_uplink_loses_nothing(tmp_path):
    scenario = write_scenario(tmp_path, format_step("drain", racks=[0]))
    result = run_program([sys.executable, FABRIC, "--cutover", CUTOVER, "--uplink-rate", "100mbit",
                          "--buffer", "256kb", scenario, "--json"], expected_status=None)
    assert result.returncode in SAFE_STATUSES, result.stderr
    report = json.loads(result.stdout)
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 8
    assert report["drain_limit_seconds"] == pytest.approx((8 << 20) / 12.5e6)


@pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) < 2,
                    reason="the link needs root, and a core for each end")
def test_qemu_baseline_builds_its_link(tmp_path):
    script = tmp_path / "create_hosts.py"
    script.write_text(f"import sys\nsys.path.insert(0, {str(FABRIC.parent)!r})\n"
                      "import qemu_baseline\n"
                      "print(*(host.address for host in qemu_baseline.create_hosts('100mbit')))\n")
    assert run_program([sys.executable, script]).stdout.split() == ["198.18.0.2", "198.18.1.2"]
