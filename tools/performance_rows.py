"""The rows of docs/performance.md: how each is measured once, and its targets."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from scenario_runs import (
    BUILD_DIRECTORY, CUTOVER, REPOSITORY_ROOT, Figures, RunRefused, flatten_numbers,
    run_json_command, run_scenario,
)

QEMU_FLAGS = ("--machine microvm --preallocate --multifd-channels 8 --downtime-limit-ms 1 "
              "--dirty-mib-per-second 250").split()
# QEMU 7.2 resumes with stale pages at this downtime limit.
MIN_QEMU_VERSION = 10
SINGLE_VM_GIB = 2
API_VM_COUNT = 80_000
API_CLIENT_COUNT = 128
IDLE_SECONDS = 10
MILLISECONDS_PER_UNIT = {"ns": 1e-6, "us": 1e-3, "ms": 1.0, "s": 1e3, "m": 6e4}


@dataclass(frozen=True)
class Metric:
    key: str
    # None for a figure that only gives context.
    limit: float | None = None
    is_higher_better: bool = False


@dataclass(frozen=True)
class Row:
    measure: Callable[[], Figures]
    metrics: list[Metric]
    # With fewer cores, the row would measure the kernel's scheduler.
    min_core_count: int = 4


def build_benchmark(target: str) -> Path:
    subprocess.run(["cmake", "--build", BUILD_DIRECTORY, "--target", target],
                   stdout=subprocess.DEVNULL, check=True)
    return BUILD_DIRECTORY / "benchmarks" / target


def prefix_keys(prefix: str, figures: Figures) -> Figures:
    return {f"{prefix}.{key}": value for key, value in figures.items()}


def measure_stall_floor() -> Figures:
    return flatten_numbers(run_json_command([build_benchmark("stall_floor_benchmark")]))


def measure_quarter_rack() -> Figures:
    figures = prefix_keys("bare", measure_stall_floor()) | run_scenario("quarter-rack", {})
    limit_ms = max(2, 1.5 * figures["baseline_stall_ms.p99"])
    return figures | {"stall_p99_over_limit": figures["switchover_stall_ms.p99"] / limit_ms}


def measure_midpoint(scenario_name: str) -> Figures:
    """Runs a rack's traffic as it is spread half-way through the drain, with no migration."""
    return run_scenario(scenario_name, {
        "guests.0.racks": [0, 1], "guests.0.per_host": 20, "guests.0.sibling_scope": "fleet",
        "guests.0.memory": "2MiB", "steps": [{"action": "wait", "duration": "100ms"}],
        "traffic": {"notifications_per_host": 25000, "grant_writes_per_host": 2500,
                    "ring_requests_per_host": 1000, "rebinds_per_host": 10, "warmup": "8s"},
    })


def measure_storm(scenario_name: str) -> Figures:
    figures = run_scenario(scenario_name, {})
    ratio = figures["worst_backend.bystander_p99_ms"] / figures["worst_backend.baseline_p99_ms"]
    return figures | {"bystander_over_baseline": ratio}


def measure_qemu(uses_tls: bool) -> Figures:
    if not shutil.which("qemu-system-x86_64"):
        raise RunRefused("install qemu-system-x86 from bookworm-backports")
    result = run_json_command([sys.executable, REPOSITORY_ROOT / "tools/qemu_baseline.py",
                               *QEMU_FLAGS, *(["--tls"] if uses_tls else [])])
    if int(result["qemu_version"].split(".")[0]) < MIN_QEMU_VERSION:
        raise RunRefused(f"QEMU {result['qemu_version']} is older than {MIN_QEMU_VERSION}")
    if not result["completed"]:
        raise RuntimeError("QEMU's migration did not complete")
    migration = result["migrations"][0]
    cpu_seconds = migration["source_cpu_seconds"] + migration["destination_cpu_seconds"]
    # Per GiB of guest memory, as in Cutover's report, and not per GiB sent.
    return {"gib_per_second": SINGLE_VM_GIB / result["total_seconds"],
            "cpu_seconds_per_gib": cpu_seconds / SINGLE_VM_GIB,
            "blackout_ms": migration["stop_to_resume_ms"]}


def measure_against_qemu(uses_tls: bool, execution: str) -> Figures:
    qemu = measure_qemu(uses_tls)
    figures = run_scenario("single-vm", {"cluster.tls": uses_tls, "guests.0.execution": execution})
    return figures | prefix_keys("qemu", qemu) | {
        "speed_gain": figures["transfer.gib_per_second"] / qemu["gib_per_second"],
        "cpu_gain": qemu["cpu_seconds_per_gib"] / figures["transfer.cpu_seconds_per_gib"],
        "blackout_gain": qemu["blackout_ms"] / figures["blackout_ms.max"],
    }


def measure_host_pair() -> Figures:
    figures = flatten_numbers(run_json_command([build_benchmark("channel_benchmark")]))
    return figures | {"millions_per_core_second": figures["notifications_per_core_second"] / 1e6}


def measure_many_links() -> Figures:
    return flatten_numbers(run_json_command([build_benchmark("many_links_benchmark")]))


def measure_roofline(command: str) -> Figures:
    return flatten_numbers(
        run_json_command([build_benchmark("roofline_benchmark"), command]))


def measure_scaling() -> Figures:
    figures = run_scenario("repeated-moves", {})
    for name, path, value in (("channels_10x", "guests.0.backend_channels", 600),
                              ("memory_10x", "guests.0.memory", "2560MiB")):
        scaled = run_scenario("repeated-moves", {path: value})
        scaled["growth"] = scaled["blackout_ms.p50"] / figures["blackout_ms.p50"]
        figures["exit_status"] = figures["exit_status"] or scaled["exit_status"]
        figures |= prefix_keys(name, scaled)
    return figures


@contextmanager
def start_cluster() -> Iterator[tuple[Path, Figures]]:
    """Yields the directory of a default cluster, and the time that it took to start."""
    with tempfile.TemporaryDirectory(prefix="cutover-") as directory:
        run_cluster_command = partial(
            subprocess.run, env=os.environ | {"CUTOVER_CLUSTER": directory},
            capture_output=True, check=True)
        start_time = time.monotonic()
        run_cluster_command([CUTOVER, "cluster", "up"])
        try:
            yield Path(directory), {"cluster_up_ms": 1e3 * (time.monotonic() - start_time)}
        finally:
            run_cluster_command([CUTOVER, "cluster", "down"])


def read_cpu_seconds(process_file: Path) -> float:
    tasks = Path(f"/proc/{json.loads(process_file.read_text())['pid']}/task")
    return sum(int(path.read_text().split()[0]) for path in tasks.glob("*/schedstat")) / 1e9


def measure_idle_host() -> Figures:
    with start_cluster() as (directory, figures):
        process_file = directory / "nodes/r0h0/process.json"
        start_seconds = read_cpu_seconds(process_file)
        time.sleep(IDLE_SECONDS)
        cpu_seconds = read_cpu_seconds(process_file) - start_seconds
    return figures | {"percent_of_core": 100 * cpu_seconds / IDLE_SECONDS}


def measure_api() -> Figures:
    program = build_benchmark("api_benchmark")
    with start_cluster() as (directory, figures):
        output = subprocess.check_output(
            [program, directory, str(API_VM_COUNT), str(API_CLIENT_COUNT)], text=True)
        start_time = time.monotonic()
        subprocess.run([CUTOVER, "vm", "list", "--cluster", directory],
                       stdout=subprocess.DEVNULL, check=True)
        figures["cutover vm list, ms"] = 1e3 * (time.monotonic() - start_time)
    for name, median in re.findall(r"^(.+?) +min .* p50 +(.+?) +p99", output, re.MULTILINE):
        figures[f"{name}, ms"] = sum(
            float(number) * MILLISECONDS_PER_UNIT[unit]
            for number, unit in re.findall(r"([0-9.]+) ?([a-z]+)", median))
    return figures


def create_scenario_row(name: str, min_core_count: int, *metrics: Metric) -> Row:
    return Row(partial(run_scenario, name, {}), list(metrics), min_core_count)


def create_midpoint_row(name: str, min_core_count: int) -> Row:
    return Row(partial(measure_midpoint, name), [
        Metric("baseline_stall_ms.p50"), NOISE_FLOOR, Metric("baseline_latency_ms.max"),
    ], min_core_count)


def create_storm_row(name: str, max_ratio: float | None, max_ms: float | None = 5) -> Row:
    return Row(partial(measure_storm, name), [
        Metric("bystander_over_baseline", max_ratio), Metric("worst_backend.bystander_p99_ms"),
        Metric("worst_backend.baseline_p99_ms"), Metric("worst_backend.bystander_max_ms", max_ms),
        Metric(STALL_P99), Metric("drain_seconds"),
    ], 16)


def create_qemu_row(uses_tls: bool, speed: float | None, cpu: float, blackout: float,
                    execution: str = "in-loop") -> Row:
    return Row(partial(measure_against_qemu, uses_tls, execution), [
        Metric("transfer.gib_per_second", None, True), Metric("qemu.gib_per_second", None, True),
        Metric("speed_gain", speed, True),
        Metric("transfer.cpu_seconds_per_gib"), Metric("qemu.cpu_seconds_per_gib"),
        Metric("cpu_gain", cpu, True),
        Metric("blackout_ms.max"), Metric("qemu.blackout_ms"),
        Metric("blackout_gain", blackout, True),
    ], 16)


STALL_P50 = "switchover_stall_ms.p50"
STALL_P99 = "switchover_stall_ms.p99"
STALL_MAX = "switchover_stall_ms.max"
NOISE_FLOOR = Metric("baseline_stall_ms.p99")
PROGRESS = Metric("guest_progress_ratio", None, True)
LOOPBACK_ROWS = {
    "quarter-rack": Row(measure_quarter_rack, [
        Metric(STALL_P50), Metric(STALL_P99), NOISE_FLOOR, Metric("stall_p99_over_limit", 1),
        Metric("bare.stall_ms.p50"), Metric("bare.stall_ms.p99"),
        Metric("blackout_ms.p99", 2), Metric("peer_latency_ms.max", 20), Metric("drain_seconds"),
        PROGRESS], 24),
    "rack-drain": create_scenario_row(
        "rack-drain", 32, Metric(STALL_P50), Metric(STALL_P99, 20), NOISE_FLOOR,
        Metric("blackout_ms.p99", 20), Metric("peer_latency_ms.max", 50),
        Metric("drain_seconds", 12), PROGRESS, Metric("hosts.max_overhead_mib")),
    "quarter-rack-midpoint": create_midpoint_row("quarter-rack", 24),
    "rack-midpoint": create_midpoint_row("rack-drain", 32),
    "backend-storm": create_storm_row("backend-storm", 1.25),
    "backend-storm-50000": create_storm_row("backend-storm-50000", 2),
    "backend-storm-floor": create_storm_row("backend-storm-floor", None, None),
    "qemu-tls": create_qemu_row(True, speed=3, cpu=3, blackout=5),
    "qemu-native": create_qemu_row(True, speed=3, cpu=3, blackout=3, execution="native"),
    "qemu-plaintext": create_qemu_row(False, speed=None, cpu=2, blackout=2),
    "copy-roofline": Row(partial(measure_roofline, "copy"), [
        Metric(f"{name}.{figure}", None, figure == "gib_per_second")
        for name in ("plaintext", "plaintext_12_connections", "aes_gcm", "aes_gcm_12_connections")
        for figure in ("gib_per_second", "cpu_seconds_per_gib")
    ] + [Metric("aes_gcm_64_mib_per_second.cpu_seconds_per_gib")], 16),
    "exchange-roofline": Row(partial(measure_roofline, "exchange"), [
        Metric(f"{name}.{figure}")
        for name in ("sleeping_handoff_ms", "polling_handoff_ms", "stall_ms")
        for figure in ("p50", "worst_of_10", "worst_of_40")], 8),
    "host-drain-2gib": create_scenario_row(
        "host-drain-2gib", 8, Metric("drain_seconds", 74), Metric("blackout_ms.p99", 1),
        Metric(STALL_P50), Metric(STALL_P99, 2), NOISE_FLOOR, PROGRESS),
    "heavy-precopy": create_scenario_row(
        "heavy-precopy", 8, Metric(STALL_P50), Metric(STALL_MAX, 5), NOISE_FLOOR,
        Metric("blackout_ms.max", 10), Metric("guest_progress_ratio", 0.95, True),
        Metric("drain_seconds")),
    "backend-migrates": create_scenario_row(
        "backend-migrates", 8, Metric(STALL_P50), Metric(STALL_MAX, 5), NOISE_FLOOR,
        Metric("blackout_ms.max")),
    "host-pair": Row(measure_host_pair, [
        Metric("millions_per_core_second", 5, True), Metric("lone_p50_us"), Metric("bare_p50_us"),
        Metric("bare_dtls_p50_us"), Metric("lone_over_bare", 1.5),
        Metric("one_core.lone_p50_us"), Metric("one_core.bare_p50_us"),
        Metric("one_core.bare_dtls_p50_us"), Metric("one_core.lone_over_bare")], 2),
    "many-links": Row(measure_many_links, [
        Metric("host.cpu_us_per_operation"), Metric("host.operations_per_second"),
        Metric("bare.cpu_us_per_operation"), Metric("bare_dtls.cpu_us_per_operation"),
        Metric("host_over_bare", 1.5), Metric("host_over_bare_dtls")], 8),
    "scaling": Row(measure_scaling, [
        Metric("blackout_ms.p50"), Metric("channels_10x.blackout_ms.p50"),
        Metric("channels_10x.growth", 2), Metric("memory_10x.blackout_ms.p50"),
        Metric("memory_10x.growth", 2)]),
    "idle-host": Row(measure_idle_host, [Metric("percent_of_core", 1)], 1),
    "api": Row(measure_api, [Metric("cluster_up_ms")] + [
        Metric(f"{name}, ms") for name in (
            "empty RPC", "guest get_port", "guest notify, two hosts", "create one VM",
            f"create {API_VM_COUNT} VMs", "list VMs", "cutover vm list")]),
}
