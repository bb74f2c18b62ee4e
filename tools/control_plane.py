#!/usr/bin/env python3
"""Measures the control plane: many real daemons with empty VMs, on three real etcd members.

It starts a drain, and then runs the steps in order. Each prints one JSON line with its duration,
what etcd did meanwhile, and the CPU time of etcd and of the hosts. Run it under `taskset` to see
the overload that few cores cause.
"""

import argparse
import json
import os
import re
import signal
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from scenario_runs import CUTOVER, format_scenario

MEMBERS = [f"etcd{index}" for index in range(3)]
STEP_TIMEOUT_SECONDS = 120
# Each member counts every put and every election, and only its own clients' requests.
REPLICATED_METRICS = {
    "put_bytes": "etcd_debugging_mvcc_total_put_size_in_bytes",
    "proposals": "etcd_server_proposals_committed_total",
    "elections": "etcd_server_leader_changes_seen_total",
}
LOCAL_METRICS = {
    "requests": "grpc_server_started_total",
    "read_bytes": "etcd_network_client_grpc_sent_bytes_total",
}

Result = dict[str, Any]


def create_scenario(arguments: argparse.Namespace) -> str:
    sources = list(range(arguments.source_racks))
    others = list(range(arguments.source_racks, arguments.racks))
    groups = [("a", sources, arguments.source_vms), ("b", others, arguments.other_vms)]
    guest = {"memory": "64KiB", "resident_fraction": 0.0, "sibling_channels": 0}
    traffic = ["notifications", "grant_writes", "ring_requests", "rebinds"]
    return format_scenario({
        "name": "control-plane",
        "guests": [
            {"name": f"tenant-0123456789abcdef-web-{name}", "racks": racks, "per_host": count}
            | guest for name, racks, count in groups if count > 0
        ],
        "cluster": {"racks": arguments.racks, "hosts_per_rack": arguments.hosts_per_rack,
                    "backend_hosts": 0},
        "backends": {"count": 0},
        "traffic": {f"{kind}_per_host": 0 for kind in traffic},
    })


class Fleet:
    def __init__(self, directory: Path, arguments: argparse.Namespace) -> None:
        self.directory = directory
        self.arguments = arguments
        self.racks = [f"--rack={rack}" for rack in range(arguments.source_racks)]

    def run_cli(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(CUTOVER), "--cluster", str(self.directory), *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def call(self, *arguments: str) -> Result:
        process = self.run_cli(*arguments)
        return {"error": process.stderr.strip()[-200:]} if process.returncode else {}

    def get_pid(self, node: str) -> int:
        return int(json.loads((self.directory / f"nodes/{node}/process.json").read_text())["pid"])

    def read_member_metrics(self, endpoint: str) -> Counter[str]:
        host = self.directory / "nodes/r0h0"
        files = tomllib.loads((host / "config.toml").read_text())["tls"]
        context = ssl.create_default_context(cafile=host / files["ca_file"])
        context.load_cert_chain(host / files["certificate_file"], host / files["key_file"])
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        totals: Counter[str] = Counter()
        with opener.open(f"https://{endpoint}/metrics", timeout=STEP_TIMEOUT_SECONDS) as reply:
            for name, value in re.findall(r"^(\w+)\S* (\S+)$", reply.read().decode(), re.M):
                totals[name] += int(float(value)) if value != "NaN" else 0
        return totals

    def read_counters(self) -> Counter[str]:
        config = tomllib.loads((self.directory / "nodes/r0h0/config.toml").read_text())
        members = [self.read_member_metrics(name) for name in config["directory"]["endpoints"]]
        counters: Counter[str] = Counter()
        for name, metric in REPLICATED_METRICS.items():
            counters[name] = max(member[metric] for member in members)
        for name, metric in LOCAL_METRICS.items():
            counters[name] = sum(member[metric] for member in members)
        for node in (file.parent for file in self.directory.glob("nodes/*/process.json")):
            fields = Path(f"/proc/{self.get_pid(node.name)}/stat").read_text().split()
            milliseconds = (int(fields[13]) + int(fields[14])) * 1000 // os.sysconf("SC_CLK_TCK")
            counters["etcd_cpu_ms" if node.name in MEMBERS else "host_cpu_ms"] += milliseconds
        return counters

    def read_progress(self) -> Result:
        process = self.run_cli("drain", "list", "--json")
        if process.returncode:
            return {"error": process.stderr.strip()[-200:]}
        drain = json.loads(process.stdout)[-1]
        counts = ["moved_vm_count", "remaining_vm_count", "failed_attempt_count"]
        return {"state": drain["state"]} | {key: drain["progress"][key] for key in counts}

    def start_drain(self) -> Result:
        slots = f"--max-in-flight={self.arguments.max_in_flight}"
        return self.call("drain", "--detach", slots, *self.racks)

    def wait(self) -> Result:
        time.sleep(self.arguments.wait_seconds)
        return {}

    def wait_until(self, is_done: Callable[[], bool]) -> Result:
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while not is_done():
            if time.monotonic() > deadline:
                return {"error": f"not done after {STEP_TIMEOUT_SECONDS} s"}
            time.sleep(1)
        return {}

    def restart_members(self) -> Result:
        for member in MEMBERS:
            os.kill(self.get_pid(member), signal.SIGKILL)
        restart = [str(CUTOVER), "--cluster", str(self.directory), "cluster", "restart"]
        for process in [subprocess.Popen([*restart, member], stdout=subprocess.DEVNULL)
                        for member in MEMBERS]:
            process.wait()
        return {}

    def get_steps(self) -> dict[str, Callable[[], Result]]:
        return {
            "start": self.start_drain,
            "wait": self.wait,
            "progress": self.read_progress,
            "status": lambda: self.call("drain", "status"),
            "pause": lambda: self.call("drain", "pause"),
            "resume": lambda: self.call("drain", "resume"),
            "cancel": lambda: self.call("drain", "cancel"),
            "finish": lambda: self.wait_until(
                lambda: self.read_progress().get("state") == "completed"),
            "restart": self.restart_members,
            # A command with --rack needs the report of every host.
            "recover": lambda: self.wait_until(
                lambda: not self.call("host", "list", f"--rack={self.arguments.racks - 1}")),
        }

    def measure_step(self, name: str) -> Result:
        before, start_time = self.read_counters(), time.monotonic()
        result = self.get_steps()[name]()
        seconds = round(time.monotonic() - start_time, 2)
        after = self.read_counters()
        after.subtract(before)
        # A restart resets the members' counters.
        return {"step": name, "seconds": seconds, **result, **({} if name == "restart" else after)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", help="start, wait, progress, status, pause, resume, "
                        "cancel, finish, restart (all etcd members) or recover",
                        default="start wait status pause resume wait progress cancel".split())
    parser.add_argument("--racks", type=int, default=13)
    parser.add_argument("--source-racks", type=int, default=10)
    parser.add_argument("--hosts-per-rack", type=int, default=40)
    parser.add_argument("--source-vms", type=int, default=40, help="for each drained host")
    parser.add_argument("--other-vms", type=int, default=533, help="for each other host")
    parser.add_argument("--max-in-flight", type=int, default=4)
    parser.add_argument("--wait-seconds", type=float, default=10)
    parser.add_argument("--cluster", type=Path, help="start or reuse this cluster, and keep it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        fleet = Fleet(arguments.cluster or Path(temporary_directory) / "cluster", arguments)
        scenario = Path(temporary_directory) / "scenario.toml"
        scenario.write_text(create_scenario(arguments))
        try:
            if not fleet.directory.exists():
                start_time = time.monotonic()
                if error := fleet.call("cluster", "up", "--scenario", str(scenario)):
                    parser.exit(1, error["error"] + "\n")
                print(json.dumps({"step": "up", "seconds": round(time.monotonic() - start_time)}))
            for step in arguments.steps:
                print(json.dumps(fleet.measure_step(step)), flush=True)
        finally:
            if not arguments.cluster:
                fleet.run_cli("cluster", "down")


if __name__ == "__main__":
    main()
