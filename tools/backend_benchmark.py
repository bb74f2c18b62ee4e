#!/usr/bin/env python3
"""Run the SDK's encrypting block backend with many guests, on a local cluster with TLS.

It measures the steady state, drains the backend's rack, kills a host of guests, and then kills the
backend's host. It fails unless every block verifies and each loss is noticed.
"""

import argparse
import json
import os
import re
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from native_benchmark import REPOSITORY_ROOT, Cluster

RACK_COUNT = 2
HOSTS_PER_RACK = 4
HOSTS = [f"r{rack}h{index}" for rack in range(RACK_COUNT) for index in range(HOSTS_PER_RACK)]
TIMEOUT_SECONDS = 60
MEASUREMENT_SECONDS = 5
REPORT_PATTERN = r"verified (\d+) \w+(?:, \d+ a second, longest ([\d.]+) ms)?"

Reports = dict[str, list[tuple[str, str]]]


def wait_until(predicate: Callable[[], object], description: str, start_time: float) -> None:
    while not predicate():
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError(f"after {TIMEOUT_SECONDS} s, it is not true that {description}")
        time.sleep(0.05)
    print(f"{time.monotonic() - start_time:.2f} s until {description}")


class Benchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.executor = ThreadPoolExecutor(8)
        verifier_count = arguments.guests - arguments.sqlite_guests
        channel_count = arguments.channels - arguments.sqlite_guests
        self.verifiers = {f"web-{index}": (channel_count + index) // verifier_count
                          for index in range(verifier_count)}
        self.writers = [f"web-sqlite-{index}" for index in range(arguments.sqlite_guests)]
        self.guests = [*self.verifiers, *self.writers]

    def list_vms(self) -> dict[str, Any]:
        return {vm["name"]: vm for vm in json.loads(self.cluster.run("vm", "list", "--json"))}

    def count_channels(self) -> int:
        return len(json.loads(self.cluster.run("vm", "channels", "disk", "--json"))) - 1

    def read_console(self, name: str) -> str:
        return self.cluster.run("vm", "console", name, "--no-follow")

    def read_reports(self) -> Reports:
        outputs = dict(zip(self.guests, self.executor.map(self.read_console, self.guests)))
        for name, output in outputs.items():
            if "FAILED" in output:
                raise RuntimeError(f"{name} failed a check: {output[-200:]}")
        return {name: re.findall(REPORT_PATTERN, output) for name, output in outputs.items()}

    def create_guest(self, index: int) -> None:
        name, host = self.guests[index], HOSTS[1 + index % (len(HOSTS) - 1)]
        size_mib = self.arguments.disk_mib
        if name in self.verifiers:
            self.cluster.create_vm(name, host, "4MiB", "block-verifier", "disk", size_mib, 1,
                                   self.verifiers[name], self.arguments.pause_ms)
        else:
            self.cluster.create_vm(name, host, "12MiB", "sqlite-writer", "disk", size_mib)

    def start_guests(self) -> None:
        size_mib = self.arguments.disk_mib
        memory_mib = 16 + len(self.guests) * (size_mib + 1) + self.arguments.channels // 100
        start_time = time.monotonic()
        self.cluster.create_vm("disk", HOSTS[0], f"{memory_mib}MiB", self.arguments.backend,
                               "web-*", size_mib)
        list(self.executor.map(self.create_guest, range(len(self.guests))))
        wait_until(lambda: self.count_channels() == self.arguments.channels,
                   f"{len(self.guests)} guests have {self.arguments.channels} channels", start_time)
        wait_until(lambda: all(self.read_reports().values()), "each guest has reported", start_time)

    def measure(self, label: str, action: Callable[[], object]) -> None:
        start_time = time.monotonic()
        before = self.read_reports()
        action()
        time.sleep(1)
        seconds = time.monotonic() - start_time
        after = self.read_reports()

        def get_rate(names: list[str]) -> float:
            return sum(int(after[name][-1][0]) - int(before[name][-1][0])
                       for name in names) / seconds

        verifiers = [name for name in self.guests if name in self.verifiers]
        writers = [name for name in self.guests if name in self.writers]
        longest = [float(report[1]) for name in verifiers
                   for report in after[name][len(before[name]):]]
        print(f"{label}: {get_rate(verifiers):,.0f} requests/s, {get_rate(writers):,.0f} "
              f"transactions/s; longest request of a half second: median "
              f"{statistics.median(longest):.1f} ms, maximum {max(longest):.1f} ms")

    def drain_rack(self) -> None:
        start_time = time.monotonic()
        self.cluster.run("drain", "--rack", 0)
        print(f"{time.monotonic() - start_time:.2f} s until the rack is drained")
        for attempt in json.loads(self.cluster.run("vm", "history", "disk", "--json")):
            print(f"the backend's attempt: {attempt['outcome']}, blackout "
                  f"{attempt['blackout_ms']:.1f} ms, phases {attempt['phases_ms']}")

    def kill_host(self, host: str) -> float:
        """Returns the time of the fence."""
        process_file = self.cluster.directory / "nodes" / host / "process.json"
        os.kill(json.loads(process_file.read_text())["pid"], signal.SIGKILL)
        time.sleep(1)
        start_time = time.monotonic()
        self.cluster.run("host", "fence", host)
        return start_time

    def kill_guest_host(self) -> None:
        vms = self.list_vms()
        host = next(vm["host"] for vm in vms.values() if vm["host"] != vms["disk"]["host"])
        lost = [name for name in self.guests if vms[name]["host"] == host]
        self.guests = [name for name in self.guests if name not in lost]
        expected_count = sum(self.verifiers.get(name, 1) for name in self.guests)
        start_time = self.kill_host(host)
        wait_until(lambda: self.read_console("disk").endswith(f"disks: {len(self.guests)}\n")
                   and self.count_channels() == expected_count,
                   f"the disks and channels of {len(lost)} guests are freed", start_time)

    def kill_backend_host(self) -> None:
        vms = self.list_vms()
        self.guests = [name for name in self.guests if vms[name]["host"] != vms["disk"]["host"]]
        start_time = self.kill_host(vms["disk"]["host"])
        wait_until(lambda: all(vm.get("exit_status") == 1 for name, vm in self.list_vms().items()
                               if name in self.guests),
                   f"all {len(self.guests)} other guests have exited", start_time)
        for output in self.executor.map(self.read_console, self.guests):
            if "the backend disk is gone" not in output or "memcmp" in output:
                raise RuntimeError(f"a guest ended for another reason: {output[-200:]}")

    def run(self) -> None:
        self.start_guests()
        self.measure("steady", lambda: time.sleep(MEASUREMENT_SECONDS))
        self.measure("drain", self.drain_rack)
        self.kill_guest_host()
        self.measure("after the loss", lambda: time.sleep(1))
        self.kill_backend_host()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--cutover", type=Path, default=REPOSITORY_ROOT / "build/release/bin/cutover")
    parser.add_argument("--backend", default="encrypted-block-backend")
    parser.add_argument("--guests", type=int, default=200)
    parser.add_argument("--sqlite-guests", type=int, default=10)
    parser.add_argument("--channels", type=int, default=5000)
    parser.add_argument("--disk-mib", type=int, default=8)
    parser.add_argument("--pause-ms", type=int, default=200,
                        help="between a verifier's rounds of one request on each channel")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.cutover.resolve(), Path(directory) / "cluster")
        cluster.run("cluster", "up", "--racks", RACK_COUNT, "--hosts-per-rack", HOSTS_PER_RACK)
        try:
            Benchmark(cluster, arguments).run()
        finally:
            cluster.run("cluster", "down")


if __name__ == "__main__":
    main()
