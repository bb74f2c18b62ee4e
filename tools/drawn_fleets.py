#!/usr/bin/env python3
"""Draws fleets with uneven sizes, links and dirty rates, drains each in the simulator, and prints
each drain's time over its limit. CUTOVER_BINARY names the CLI.

A seed fixes a fleet. Sizes are 1/32 of a real fleet's, and link and dirty rates 1/4.
"""

import argparse
import json
import math
import os
import random
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from scenario_runs import CUTOVER, format_markdown, format_number, format_scenario, run_json_command

MIB = 1 << 20
# A real fleet's GiB, Gbit/s and MiB/s, in the scenario's bytes and bytes per second.
GIB_SIZE = (1 << 30) // 32
GBIT_RATE = 10**9 // 8 // 4
MIB_RATE = MIB // 4

HOST_GIB = 512
VM_SIZES_GIB = (2, 4, 8, 16, 32, 64, 128)
LARGE_VM_GIB = 32
# The VMs fit into this share of the destinations' free memory.
MAX_ROOM_USE = 0.8
TIMEOUT = "15m"

Table = dict[str, Any]


@dataclass(frozen=True)
class Result:
    seed: int
    # Infinite if the drain did not end, or the run failed.
    ratio: float
    report: Table


def draw_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_dirty_rate(generator: random.Random, size_gib: int, link_rate: int) -> int:
    """Most VMs dirty under 5 MiB/s, half of the large ones 100 to 600, and a few exceed a link."""
    kind = generator.random()
    if size_gib >= LARGE_VM_GIB and kind < 0.03:
        return int(link_rate * generator.uniform(1, 1.5))
    if size_gib >= LARGE_VM_GIB and kind < 0.5:
        return int(draw_log_uniform(generator, 100, 600) * MIB_RATE)
    return int(draw_log_uniform(generator, 0.1, 5) * MIB_RATE)


def draw_guests(generator: random.Random, host: str, link_rate: int, skew: float) -> list[Table]:
    """Fills 15 to 90% of a source. A higher `skew` gives larger VMs."""
    free_gib = HOST_GIB * generator.uniform(0.15, 0.9)
    groups: list[Table] = []
    while sizes := [size for size in VM_SIZES_GIB if size <= free_gib]:
        size_gib = generator.choices(sizes, [size**skew for size in sizes])[0]
        count = generator.randint(1, min(int(free_gib // size_gib), max(64 // size_gib, 1), 12))
        free_gib -= count * size_gib
        groups.append({
            "name": f"{host}-{len(groups)}", "hosts": [host], "per_host": count,
            "memory": size_gib * GIB_SIZE,
            "resident_fraction": round(min(generator.uniform(0.4, 1.4), 1), 2),
            "dirty_rate": draw_dirty_rate(generator, size_gib, link_rate),
            "dirty_bytes_per_page": generator.choice((64, 512, 4096)),
            "working_set_fraction": round(draw_log_uniform(generator, 0.02, 0.3), 3),
            "backend_channels": 4, "sibling_channels": 4 if count > 1 else 0,
            "sibling_scope": "host"})
    return groups


def has_room(groups: list[Table], free_sizes: list[int]) -> bool:
    """Tries the largest VMs first, each in the largest hole."""
    holes = [size * MAX_ROOM_USE for size in free_sizes]
    sizes = [group["memory"] for group in groups for _ in range(group["per_host"])]
    for size in sorted(sizes, reverse=True):
        holes[holes.index(max(holes))] -= size
    return min(holes) >= 0


def draw_scenario(seed: int) -> Table:
    generator = random.Random(seed)
    hosts_per_rack = generator.randint(4, 10)
    source_rack_count = generator.randint(1, 3)
    racks: list[Table] = []

    def add_rack() -> list[str]:
        host_rate = generator.choice((10, 25, 25)) * GBIT_RATE
        oversubscription = draw_log_uniform(generator, 1, 5)
        uplink_rate = max(host_rate, int(host_rate * hosts_per_rack / oversubscription))
        racks.append({"racks": [len(racks)], "host_rate": host_rate, "uplink_rate": uplink_rate})
        return [f"r{len(racks) - 1}h{index}" for index in range(hosts_per_rack)]

    sources: list[str] = []
    groups: list[Table] = []
    for _ in range(source_rack_count):
        skew = generator.uniform(-1, 0.5)
        for host in add_rack():
            sources.append(host)
            groups += draw_guests(generator, host, racks[-1]["host_rate"], skew)
    # A destination's host_memory is its free memory.
    free_sizes: dict[str, int] = {}
    mean_free_gib = draw_log_uniform(generator, 72, 300)
    while not free_sizes or not has_room(groups, list(free_sizes.values())):
        for host in add_rack():
            free_gib = min(4 + generator.expovariate(1 / mean_free_gib), HOST_GIB)
            free_sizes[host] = int(free_gib) * GIB_SIZE
    hosts: list[Table] = [
        {"hosts": [host], "host_memory": size} for host, size in free_sizes.items()]
    slow_destinations = generator.sample(list(free_sizes), generator.randint(0, 3))
    slow_sources = generator.sample(sources, generator.choice((0, 0, 1)))
    for names, min_gbit, max_gbit in ((slow_destinations, 0.4, 4), (slow_sources, 3, 8)):
        for host in names:
            rate = int(draw_log_uniform(generator, min_gbit, max_gbit) * GBIT_RATE)
            hosts.append({"hosts": [host], "host_rate": rate})
    return {
        "name": f"drawn-{seed}", "seed": seed, "timeout": TIMEOUT,
        "cluster": {"racks": len(racks), "hosts_per_rack": hosts_per_rack, "backend_hosts": 2,
                    "host_memory": HOST_GIB * GIB_SIZE},
        "racks": racks, "hosts": hosts, "guests": groups,
        "traffic": {"notifications_per_host": 100, "grant_writes_per_host": 10,
                    "ring_requests_per_host": 4, "rebinds_per_host": 0.1,
                    "warmup": "500ms", "cooldown": "200ms"},
        "steps": [{"action": "drain", "racks": list(range(source_rack_count))}]}


def add_stolen_time(scenario: Table, fraction: float) -> None:
    """Every host loses `fraction` of its time, and one source and one destination lose half."""
    generator = random.Random(scenario["seed"])
    scenario["cluster"]["stolen_fraction"] = fraction
    hosts = [generator.choice(scenario[key])["hosts"][0] for key in ("guests", "hosts")]
    scenario["hosts"].append({"hosts": sorted(set(hosts)), "stolen_fraction": 0.5})


def simulate_fleet(seed: int, stolen_fraction: float, directory: Path) -> Result:
    path = directory / f"drawn-{seed}.toml"
    scenario = draw_scenario(seed)
    if stolen_fraction > 0:
        add_stolen_time(scenario, stolen_fraction)
    path.write_text(format_scenario(scenario))
    report = run_json_command([CUTOVER, "simulate", path, "--json"])
    path.with_suffix(".json").write_text(json.dumps(report))
    # Exit status 3 means only that an operation was slow.
    ratio = report["drain_limit_ratio"] if report["exit_status"] in (0, 3) else math.inf
    print(f"seed {seed}: {ratio:.2f}", file=sys.stderr)
    return Result(seed, ratio, report)


def describe_result(result: Result) -> list[str]:
    report, breakdown = result.report, result.report["time_breakdown"]
    transfer, last_host = report["transfer"], breakdown["last_hosts"][0]
    return [
        str(result.seed), str(breakdown["sources"]), format_number(report["drain_seconds"]),
        format_number(report["drain_limit_seconds"]), f"{result.ratio:.2f}",
        f"{transfer['wire_bytes'] / max(transfer['guest_bytes'], 1):.2f}",
        f"{report['placement']['colocated_pair_ratio']:.2f}",
        report["drain_limit_method"].partition(" over ")[2].partition(" at ")[0].rstrip(","),
        f"{last_host['host']}: {last_host['cause']}"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--count", type=int, default=20, help="how many fleets to draw")
    parser.add_argument("--first-seed", type=int, default=1, help="the seeds ascend from it")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)),
                        help="how many simulations run at once")
    parser.add_argument("--stolen-fraction", type=float, default=0,
                        help="the share of its time that each host loses, which the limit ignores; "
                             "if it is above 0, two hosts lose half")
    parser.add_argument("--output-directory", type=Path, help="keeps each scenario and report")
    options = parser.parse_args()
    if options.count < 1 or options.jobs < 1 or options.first_seed < 0:
        parser.error("--count and --jobs must be at least 1, and --first-seed at least 0")
    if not 0 <= options.stolen_fraction <= 0.5:
        parser.error("--stolen-fraction must be from 0 to 0.5")
    return options


def main() -> int:
    options = parse_options()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with tempfile.TemporaryDirectory() as temporary, ThreadPoolExecutor(options.jobs) as pool:
        directory = options.output_directory or Path(temporary)
        directory.mkdir(parents=True, exist_ok=True)
        results = list(pool.map(
            lambda seed: simulate_fleet(seed, options.stolen_fraction, directory), seeds))
    results.sort(key=lambda result: result.ratio, reverse=True)
    header = ["seed", "sources", "drain, s", "limit, s", "ratio", "wire / guest bytes",
              "pairs together", "tightest cut", "last source"]
    print(format_markdown(header, [describe_result(result) for result in results]))
    print(f"\nDrain time over limit: median {statistics.median(r.ratio for r in results):.2f}, "
          f"worst {results[0].ratio:.2f} (seed {results[0].seed})")
    return 0 if math.isfinite(results[0].ratio) else 1


if __name__ == "__main__":
    sys.exit(main())
