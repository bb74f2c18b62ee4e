#!/usr/bin/env python3
"""Measure native guests under the shipped cutoverd, on a local cluster with TLS.

block: the block example across hosts, while each of its ends moves.
rates: the block example's and SQLite's rates, beside their disk and across hosts.
store-speed: the speed of a guest that dirties 250 MiB/s, while it is copied at 10 Gbit/s.
throttle: a guest that dirties as fast as it can, while it is copied at 1 Gbit/s.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
HOSTS = ("r0h0", "r0h1", "r0h2", "r0h3")
SETTLING_SECONDS = 3
# Until then, SQLite's database grows and its rate falls.
WARMUP_COUNT = 5000


class Cluster:
    def __init__(self, cutover: Path, directory: Path) -> None:
        self.cutover = cutover
        self.directory = directory

    def run(self, *arguments: object) -> str:
        command = [str(self.cutover), *map(str, arguments)]
        return subprocess.run(command, check=True, capture_output=True, text=True,
                              env={**os.environ, "CUTOVER_CLUSTER": str(self.directory)}).stdout

    def limit_bandwidth(self, rate: str) -> None:
        for host in HOSTS[:2]:
            with (self.directory / "nodes" / host / "config.toml").open("a") as config:
                config.write(f'bandwidth = "{rate}"\n')
            self.run("cluster", "restart", host)

    def create_vm(self, name: str, host: str, memory: str, image: str, *arguments: object) -> None:
        self.run("vm", "create", name, "--host", host, "--memory", memory, "--image",
                 self.cutover.parent.parent / "guests" / image, "--", *arguments)

    def migrate_vm(self, name: str, host: str) -> Any:
        return json.loads(self.run("migrate", name, "--to", host, "--json"))

    def read_numbers(self, name: str, pattern: str = r"(\d+) a second") -> list[float]:
        output = self.run("vm", "console", name, "--no-follow")
        if "FAILED" in output:
            raise RuntimeError(f"{name} failed a check: {output[-200:]}")
        return [float(number) for number in re.findall(pattern, output)]

    def wait_for_reports(self, name: str) -> None:
        while not self.read_numbers(name):
            time.sleep(0.1)
        time.sleep(SETTLING_SECONDS)


def measure_block(cluster: Cluster, move_count: int) -> None:
    longest_pattern = r"longest ([\d.]+) ms"
    cluster.create_vm("disk", HOSTS[0], "68MiB", "block-backend", "client", 64)
    cluster.create_vm("client", HOSTS[2], "4MiB", "block-verifier", "disk", 64)
    cluster.wait_for_reports("client")
    longest = cluster.read_numbers("client", longest_pattern)[1:]
    print(f"no move: {statistics.median(cluster.read_numbers('client')[1:]):,.0f} IOPS, "
          f"longest request {max(longest):.1f} ms")
    for name, hosts in (("client", HOSTS[2:]), ("disk", HOSTS[:2])):
        for index in range(move_count):
            first_report = len(cluster.read_numbers("client"))
            summary = cluster.migrate_vm(name, hosts[(index + 1) % 2])
            time.sleep(0.6)
            longest = cluster.read_numbers("client", longest_pattern)[first_report:]
            print(f"{name} moves: longest request {max(longest):.1f} ms, {format_move(summary)}")


def measure_rate(cluster: Cluster, host: str, image: str, *arguments: int) -> float:
    """Returns how many requests or transactions a client on `host` verifies in a second."""
    def read_count() -> tuple[float, float]:
        counts = cluster.read_numbers("client", r"verified (\d+) ")
        while (latest := cluster.read_numbers("client", r"verified (\d+) ")) == counts:
            time.sleep(0.02)
        return latest[-1], time.monotonic()

    cluster.create_vm("disk", HOSTS[0], "72MiB", "block-backend", "client", 64)
    cluster.create_vm("client", host, "12MiB", image, "disk", 64, *arguments)
    first_count, start_time = read_count()
    while first_count < WARMUP_COUNT:
        first_count, start_time = read_count()
    time.sleep(SETTLING_SECONDS)
    last_count, end_time = read_count()
    for name in ("client", "disk"):
        cluster.run("vm", "destroy", name)
    return (last_count - first_count) / (end_time - start_time)


def measure_rates(cluster: Cluster) -> None:
    for label, image, arguments in (("depth 1", "block-verifier", (1,)),
                                    ("depth 32", "block-verifier", (32,)),
                                    ("SQLite", "sqlite-writer", ())):
        local, remote = (measure_rate(cluster, host, image, *arguments) for host in HOSTS[:2])
        print(f"{label}: {local:,.0f} a second on one host, {remote:,.0f} across hosts")


def measure_stores(cluster: Cluster, move_count: int, memory: str, *arguments: int) -> None:
    cluster.create_vm("writer", HOSTS[0], memory, "store-rate", *arguments)
    for index in range(move_count):
        cluster.wait_for_reports("writer")
        before = cluster.read_numbers("writer")
        summary = cluster.migrate_vm("writer", HOSTS[(index + 1) % 2])
        during = statistics.mean(cluster.read_numbers("writer")[len(before):])
        idle = statistics.mean(before[-20:])
        time.sleep(1)
        after = statistics.mean(cluster.read_numbers("writer")[-20:])
        print(f"{idle:,.0f} stores/s, {during / idle:.1%} of that during the move, "
              f"{after / idle:.1%} in the next second, {format_move(summary)}")


def format_move(summary: Any) -> str:
    attempt = summary["attempt"]
    return (f"blackout {attempt['blackout_ms']:.2f} ms, {attempt['round_count']} rounds in "
            f"{sum(attempt['phases_ms'].values()) / 1000:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=("block", "rates", "store-speed", "throttle"))
    parser.add_argument(
        "--cutover", type=Path, default=REPOSITORY_ROOT / "build/release/bin/cutover")
    parser.add_argument("--moves", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.cutover.resolve(), Path(directory) / "cluster")
        cluster.run("cluster", "up", "--racks", 1, "--hosts-per-rack", len(HOSTS))
        try:
            if arguments.case == "block":
                measure_block(cluster, arguments.moves)
            elif arguments.case == "rates":
                measure_rates(cluster)
            elif arguments.case == "store-speed":
                cluster.limit_bandwidth("10Gbit/s")
                measure_stores(cluster, arguments.moves, "2GiB", 2040, 512, 64000)
            else:
                cluster.limit_bandwidth("1Gbit/s")
                measure_stores(cluster, arguments.moves, "72MiB", 64, 64, 0)
        finally:
            cluster.run("cluster", "down")


if __name__ == "__main__":
    main()
