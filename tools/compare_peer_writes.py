#!/usr/bin/env python3
"""Simulates one move under peers' writes for each cell of a grid, and each `peer_writes` policy.

A cell shows the drain's seconds and the longest wait of a peer in milliseconds. A run that exceeds
its timeout, or fails a check other than that wait, shows as "failed".
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

# The options of `cutover simulate`; {} is the path's rate.
BOTTLENECKS = {
    "cap": "",
    "uplink": "--uplink-rate {}",
    "host": "--host-rate {}",
    "egress": "--uplink-rate {} --egress-only",
}
SCENARIO = """
name = "peer-writes"
timeout = "40s"
[cluster]
racks = 2
hosts_per_rack = 1
round_trip = "{round_trip}"
{cap}
[tuning]
peer_writes = "{policy}"
[[guests]]
name = "guest"
racks = [0]
per_host = 1
memory = "{memory}"
sibling_channels = 0
granted_pages_per_channel = {granted_pages}
[traffic]
notifications_per_host = 1000
ring_requests_per_host = 50
grant_writes_per_host = {write_count}
grant_write_bytes = [{write_bytes}, {write_bytes}]
zipf_exponent = 0.0
warmup = "500ms"
cooldown = "200ms"
[[steps]]
action = "drain"
racks = [0]
"""


class Cell(NamedTuple):
    bottleneck: str
    round_trip: str
    write_bytes: int
    load: float


def simulate_cell(arguments: argparse.Namespace, cell: Cell, policy: str) -> str:
    rate = f"{arguments.megabits}Mbit/s"
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(SCENARIO.format(
            round_trip=cell.round_trip, policy=policy, write_bytes=cell.write_bytes,
            memory=arguments.memory, granted_pages=arguments.granted_pages,
            cap=f'migration_bandwidth = "{rate}"' if cell.bottleneck == "cap" else "",
            write_count=int(cell.load * arguments.megabits * 125_000 / cell.write_bytes)))
        scenario.flush()
        result = subprocess.run(
            [arguments.cutover, "simulate", scenario.name, "--json", "--seed", arguments.seed,
             *BOTTLENECKS[cell.bottleneck].format(rate).split()], capture_output=True, check=False)
    # Status 3 is for a wait above 200 ms.
    if result.returncode not in (0, 3):
        return "failed"
    report = json.loads(result.stdout)
    return f"{report['drain_seconds']:.2f} / {report['peer_latency_ms']['max']:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cutover", help="the path of the program")
    parser.add_argument("--policies", nargs="+",
                        default=["in-rounds", "forward", "stage-when-needed", "stage"])
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS))
    parser.add_argument("--round-trips", nargs="+", default=["100us", "5ms", "20ms"])
    parser.add_argument("--write-bytes", nargs="+", type=int, default=[4096])
    parser.add_argument("--loads", nargs="+", type=float, default=[0.5, 0.7, 0.85, 1.5, 3],
                        help="the peers' rates, as multiples of the path's")
    parser.add_argument("--megabits", type=int, default=500, help="the path's rate per second")
    parser.add_argument("--memory", default="64MiB")
    parser.add_argument("--granted-pages", type=int, default=256, help="for each of 40 channels")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--jobs", type=int, default=6)
    arguments = parser.parse_args()

    cells = [cell for cell in itertools.starmap(Cell, itertools.product(
        arguments.bottlenecks, arguments.round_trips, arguments.write_bytes, arguments.loads))
        # A link that limits both directions cannot carry more, even without a move.
        if cell.load < 1 or cell.bottleneck in ("cap", "egress")]
    print("|", " | ".join([*Cell._fields, *arguments.policies]), "|")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        rows = [[pool.submit(simulate_cell, arguments, cell, policy)
                 for policy in arguments.policies] for cell in cells]
        for cell, row in zip(cells, rows):
            print("|", " | ".join([*map(str, cell), *(run.result() for run in row)]), "|",
                  flush=True)


if __name__ == "__main__":
    main()
