#!/usr/bin/env python3
"""Compare the design alternatives on uneven traffic, and print the journal's tables.

Each cell lists the runs in order of their seeds. The options alternate, and concurrent runs have
disjoint cores. The exit status is 1 if any run failed.
"""

import argparse
import os
import queue
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from scenario_runs import (
    CUTOVER, Figures, Overrides, format_markdown, format_number, parse_names, run_scenario,
)

CORES_PER_RUN = 8
COLUMNS = {
    "stall p50": "switchover_stall_ms.p50",
    "stall max": "switchover_stall_ms.max",
    "blackout p50": "blackout_ms.p50",
    "blackout max": "blackout_ms.max",
    "healthy p99": "healthy_latency_ms.p99",
    "healthy p999": "healthy_latency_ms.p999",
    "healthy max": "healthy_latency_ms.max",
    "baseline p99": "baseline_latency_ms.p99",
    "CPU us/op": "hosts.cpu_us_per_operation",
    "seconds": "drain_seconds",
    "wire ratio": "wire_ratio",
    "progress": "guest_progress_ratio",
    "aborts": "migrations.aborted",
    "exit": "exit_status",
}
HANDOFF_COLUMNS = ("stall p50", "stall max", "blackout p50", "blackout max")
PRECOPY_COLUMNS = ("seconds", "wire ratio", "progress", "stall max", "blackout max")


@dataclass(frozen=True)
class Option:
    name: str
    overrides: Overrides = field(default_factory=dict)
    flags: tuple[str, ...] = ()


@dataclass(frozen=True)
class Comparison:
    scenario_name: str
    overrides: Overrides
    options: list[Option]
    columns: tuple[str, ...]


def list_options(key: str, *values: str) -> list[Option]:
    return [Option(value, {key: value}) for value in values]


CUTS = [Option(cut, flags=("--cut", cut)) for cut in ("unaligned", "aligned")]
LATE_FRAMES = list_options("tuning.late_frames", "both-apply", "peers-resend", "source-forwards")
TRANSPORTS = list_options("cluster.channel_transport", "udp", "udp-io-uring", "tcp")
MAPPINGS = list_options(
    "tuning.direct_mappings", "fence-at-prepare", "resend-at-cut", "hash-at-cut")
PRECOPY = [
    Option("default"),
    Option("equal shares", {"tuning.link_sharing": "equal"}),
    Option("address order", {"tuning.sends_hot_pages_last": False}),
    Option("whole pages", {"tuning.sends_peer_writes_as_ranges": False}),
]
TWO_MS = {"cluster.round_trip": "2ms"}
SLOW_PEER = {"faults": [{"action": "delay", "target": "b0", "delay": "10ms", "duration": "4s"}]}
SMALL_HEAVY = {
    "cluster.directory_members": 1, "guests.0.per_host": 2, "guests.0.memory": "256MiB",
    "steps.0.count": 4, "traffic.zipf_exponent": 1.0, "traffic.burst_factor": 3.0,
    "traffic.burst_duration": "100ms", "traffic.burst_period": "700ms",
    "traffic.grant_writes_per_host": 15000,
}
WRITE_FLOOD = SMALL_HEAVY | {"traffic.grant_writes_per_host": 50000}
ONE_LINK = {
    "cluster.hosts_per_rack": 1, "guests.0.dirty_bytes_per_page": 64,
    "guests.0.working_set_fraction": 0.5,
}
CUT_COLUMNS = (*HANDOFF_COLUMNS, "healthy p999", "healthy max", "aborts")
TRANSPORT_COLUMNS = ("baseline p99", "stall p50", "stall max", "healthy max", "CPU us/op")
COMPARISONS = {
    "cut": Comparison("uneven", {}, CUTS, CUT_COLUMNS),
    "cut-2ms": Comparison("uneven", TWO_MS, CUTS, CUT_COLUMNS),
    "cut-slow-peer": Comparison("uneven", SLOW_PEER, CUTS, CUT_COLUMNS),
    "late-frames": Comparison("uneven", {}, LATE_FRAMES, HANDOFF_COLUMNS),
    "late-frames-2ms": Comparison("uneven", TWO_MS, LATE_FRAMES, HANDOFF_COLUMNS),
    "transport": Comparison("uneven", {}, TRANSPORTS, TRANSPORT_COLUMNS),
    # Without TCP, because packet_loss drops only datagrams.
    "transport-loss": Comparison(
        "uneven", {"cluster.packet_loss": 0.01}, TRANSPORTS[:2], TRANSPORT_COLUMNS),
    "direct-mappings": Comparison(
        "heavy-precopy", SMALL_HEAVY, MAPPINGS, (*HANDOFF_COLUMNS, "seconds", "aborts")),
    "precopy-heavy": Comparison("heavy-precopy", SMALL_HEAVY, PRECOPY, PRECOPY_COLUMNS),
    "precopy-flood": Comparison("heavy-precopy", WRITE_FLOOD, PRECOPY, PRECOPY_COLUMNS),
    "precopy-shared": Comparison(
        "uneven", ONE_LINK | {"guests.0.dirty_rate": "16MiB/s"}, PRECOPY, PRECOPY_COLUMNS),
    "precopy-outrun": Comparison(
        "uneven", ONE_LINK | {"guests.0.dirty_rate": "96MiB/s"}, PRECOPY, PRECOPY_COLUMNS),
}


class RunPool:
    def __init__(self, mode: str) -> None:
        self.mode = mode
        cores = sorted(os.sched_getaffinity(0))
        self.job_count = max(1, len(cores) // CORES_PER_RUN)
        self.free_core_lists: queue.SimpleQueue[str] = queue.SimpleQueue()
        for start in range(0, self.job_count * CORES_PER_RUN, CORES_PER_RUN):
            self.free_core_lists.put(",".join(map(str, cores[start:start + CORES_PER_RUN])))

    def run_option(self, comparison: Comparison, option: Option, seed: int) -> Figures:
        core_list = self.free_core_lists.get()
        try:
            figures = run_scenario(
                comparison.scenario_name, {**comparison.overrides, **option.overrides},
                [*option.flags, "--seed", str(seed)],
                ["taskset", "--cpu-list", core_list, CUTOVER, self.mode])
        finally:
            self.free_core_lists.put(core_list)
        guest_bytes = max(figures["transfer.guest_bytes"], 1)
        return figures | {"wire_ratio": figures["transfer.wire_bytes"] / guest_bytes}


def format_comparison(comparison: Comparison, results: list[list[Figures]]) -> str:
    columns = [*comparison.columns, "exit"]
    rows = [
        [option.name] + [
            ", ".join(format_number(runs[index][COLUMNS[column]]) for runs in results)
            for column in columns
        ]
        for index, option in enumerate(comparison.options)
    ]
    return format_markdown(["option", *columns], rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--comparisons", default=",".join(COMPARISONS), help="default: %(default)s")
    parser.add_argument("--repeats", type=int, choices=range(1, 101), metavar="N", default=3)
    parser.add_argument("--mode", choices=("bench", "simulate"), default="bench")
    arguments = parser.parse_args()
    pool = RunPool(arguments.mode)
    has_failure = False
    with ThreadPoolExecutor(pool.job_count) as executor:
        futures = {
            name: [
                [executor.submit(pool.run_option, COMPARISONS[name], option, seed)
                 for option in COMPARISONS[name].options]
                for seed in range(1, arguments.repeats + 1)
            ]
            for name in parse_names(arguments.comparisons, list(COMPARISONS))
        }
        for name, futures_by_seed in futures.items():
            results = [[future.result() for future in runs] for runs in futures_by_seed]
            has_failure |= any(run["exit_status"] != 0 for runs in results for run in runs)
            print(f"{name}\n\n{format_comparison(COMPARISONS[name], results)}\n", flush=True)
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
