"""The rows of docs/performance.md for fleets without locality."""

import json
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from performance_rows import IDLE_SECONDS, Metric, Row, read_cpu_seconds
from scenario_runs import (
    CUTOVER, EXIT_BAD_INPUT, Figures, Overrides, RunRefused, create_variant, run_scenario,
)

RACK_COUNT = 10
# Sessions release their buffers, and the hosts' look-ups end.
SETTLE_SECONDS = 6
WAIT_STEPS = [{"action": "wait", "duration": f"{SETTLE_SECONDS + IDLE_SECONDS + 1}s"}]
# The hosts' reserves would take longer to fill than the fleet to connect.
FLAGS = ("--no-prefault",)
MAPPING_PATTERN = re.compile(r"^Rss: +(\d+) kB$.*?^VmFlags:(.*?)$", re.MULTILINE | re.DOTALL)
PROGRESS_PATTERN = re.compile(r"\[ *([\d.]+)s\] (\w+)")


def read_overhead_mib(pid: int) -> float:
    """Returns the resident memory outside guests, including the shared pages of the programs."""
    mappings = MAPPING_PATTERN.findall(Path(f"/proc/{pid}/smaps").read_text())
    return sum(int(kib) for kib, flags in mappings if not {"dd", "hg"} <= set(flags.split())) / 1024


def read_link_count(metrics_url: str) -> float:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(metrics_url) as response:
        return float(re.findall(r"^cutover_links\S* (\S+)", response.read().decode(), re.M)[0])


def measure_idle_hosts(directories: Sequence[Path]) -> Figures:
    def read_mean_cpu_seconds() -> float:
        return statistics.mean(read_cpu_seconds(path / "process.json") for path in directories)

    time.sleep(SETTLE_SECONDS)
    start_seconds = read_mean_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    cpu_seconds = read_mean_cpu_seconds() - start_seconds
    hosts = [json.loads((path / "ready.json").read_text()) for path in directories]
    return {"percent_of_core": 100 * cpu_seconds / IDLE_SECONDS,
            "overhead_mib": statistics.mean(read_overhead_mib(host["pid"]) for host in hosts),
            "link_count": statistics.mean(read_link_count(host["metrics_url"]) for host in hosts)}


def measure_idle_fleet(scenario_name: str, overrides: Overrides, hosts: Sequence[str]) -> Figures:
    """Connects the scenario's channels, and returns the means over `hosts` with no traffic."""
    with tempfile.TemporaryDirectory(prefix="cutover-") as directory:
        scenario_file, cluster = Path(directory, "scenario.toml"), Path(directory, "cluster")
        scenario_file.write_text(create_variant(scenario_name, {**overrides, "steps": WAIT_STEPS}))
        phase_seconds: dict[str, float] = {}
        figures: Figures = {}
        line = ""
        with subprocess.Popen([CUTOVER, "bench", scenario_file, "--directory", cluster, *FLAGS],
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                              text=True) as process:
            for line in process.stderr or ():
                if match := PROGRESS_PATTERN.match(line):
                    phase_seconds[match[2]] = float(match[1])
                    if match[2] == "step":
                        figures = measure_idle_hosts([cluster / "nodes" / name for name in hosts])
    if process.returncode == EXIT_BAD_INPUT:
        raise RunRefused(line.strip())
    if process.returncode != 0:
        raise RuntimeError(f"exit status {process.returncode}: {line.strip()}")
    return figures | {"connect_seconds": phase_seconds["warming"] - phase_seconds["connecting"]}


def create_size_row(host_count: int) -> Row:
    overrides = {
        "cluster.hosts_per_rack": host_count // RACK_COUNT, "backends.count": host_count // 2,
        "backends.memory": "8MiB", "guests.0.memory": "1MiB", "guests.0.dirty_rate": "0B/s",
        "guests.0.traffic_factor": 0.0, "guests.1.traffic_factor": 0.0, "traffic.warmup": "1s"}
    hosts = [f"r{index % RACK_COUNT}h{index // RACK_COUNT}" for index in range(0, host_count, 9)]
    return Row(partial(measure_idle_fleet, "fleet-wide-400", overrides, hosts),
               [Metric("link_count"), Metric("connect_seconds", 20 if host_count == 400 else None),
                Metric("overhead_mib"), Metric("percent_of_core")], 32)


def create_idle_links_row(link_count: int) -> Row:
    overrides = {"cluster.hosts_per_rack": link_count // 50}
    return Row(partial(measure_idle_fleet, "idle-links", overrides, ["b0"]),
               [Metric("link_count"), Metric("overhead_mib", 100), Metric("percent_of_core", 1)])


def create_drain_row(overrides: Overrides) -> Row:
    return Row(partial(run_scenario, "fleet-wide-400", overrides, FLAGS), [
        Metric("healthy_latency_ms.max", 100), Metric("hosts.max_overhead_mib", 64),
        Metric("switchover_stall_ms.p99"), Metric("baseline_stall_ms.p99"),
        Metric("drain_seconds")], 32)


FLEET_ROWS = {
    **{f"fleet-size-{count}": create_size_row(count) for count in (100, 200, 400, 800)},
    **{f"idle-links-{count}": create_idle_links_row(count) for count in (100, 500, 1250, 2000)},
    "fleet-wide-400": create_drain_row({}),
    # The same links and moves with idle cores.
    "fleet-wide-400-floor": create_drain_row({
        "guests.0.traffic_factor": 0.025, "guests.1.traffic_factor": 0.0005,
        "cluster.migration_bandwidth": "16MiB/s"}),
}
