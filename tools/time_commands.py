#!/usr/bin/env python3
"""Times the commands for rollouts, placement and drains through the CLI, the API and Python.

It starts a local cluster of empty VMs with uneven sizes, hosts, labels and groups. Each row has the
median and the maximum in ms. The API's column is the time of the named gRPC methods within the
Python call. The Python client must be installed.
"""

import argparse
import contextlib
import itertools
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from cutover_client import Client, CutoverError, DrainSettings
from cutover_client.connection import Connection
from scenario_runs import CUTOVER

MIB = 1 << 20
VM_SIZES_MIB = [1, 1, 1, 2, 2, 4, 16]
CREATOR_COUNT = 8
TIMEOUT_SECONDS = 600

method_seconds: dict[str, float] = {}


def record_method_times(function_name: str, method_index: int) -> None:
    function = getattr(Connection, function_name)

    def call(*arguments: Any, **keywords: Any) -> Any:
        method = arguments[method_index].partition("/")[2]
        start_time = time.monotonic()
        try:
            return function(*arguments, **keywords)
        finally:
            method_seconds[method] = method_seconds.get(method, 0) + time.monotonic() - start_time

    setattr(Connection, function_name, call)


def create_vms(directory: Path, host_names: list[str], indexes: range) -> None:
    """The first host gets about three times as many VMs as the last."""
    generator = random.Random(indexes.start)
    weights = [3 - 2 * index / len(host_names) for index in range(len(host_names))]
    with Client(directory) as client:
        for index in indexes:
            labels = {"team": f"team{int(generator.paretovariate(0.7)) % 500}",
                      "service": f"service{index // 12}", "zone": f"zone{index % 3}",
                      "owner": f"owner{index // 50}@example.com", "instance": f"i-{index:016x}"}
            group, kind = f"group{index // 3}", index // 3 % 10
            for host in generator.choices(host_names, weights, k=50):
                with contextlib.suppress(CutoverError):
                    client.create_vm(
                        f"vm{index}", host, generator.choice(VM_SIZES_MIB) * MIB, labels=labels,
                        priority=generator.randrange(-2, 3),
                        affinity_group=group if kind == 0 else "",
                        anti_affinity_group=group if kind in (1, 2) else "",
                        anti_affinity_scope="rack" if kind == 2 else "host")
                    break
            else:
                raise RuntimeError(f"50 hosts have refused vm{index}")


class Benchmark:
    def __init__(self, directory: Path, client: Client, run_count: int) -> None:
        self.directory = directory
        self.client = client
        self.run_count = run_count
        self.names = (f"new{index}" for index in itertools.count())

    def run_cli(self, command: str) -> None:
        run_cli(self.directory, command)

    def measure_row(self, title: str, command: str, call: Callable[[str], object], methods: str,
                    prepare: Callable[[], object] = lambda: None,
                    run_count: int | None = None) -> None:
        """`command` may have {} for a new name, which `call` gets. `prepare` is not timed."""
        columns: list[list[float]] = [[], [], []]
        for _ in range(run_count or self.run_count):
            prepare()
            columns[0].append(measure_call(self.run_cli, command.format(next(self.names))))
            prepare()
            method_seconds.clear()
            columns[2].append(measure_call(call, next(self.names)))
            columns[1].append(sum(method_seconds.get(name, 0) for name in methods.split()))
        cells = (f"{statistics.median(times) * 1000:,.0f} ({max(times) * 1000:,.0f})"
                 for times in columns)
        print(f"| {title} | {' | '.join(cells)} |", flush=True)

    def measure_vms(self, image: Path | None) -> None:
        client, measure = self.client, self.measure_row
        create = partial(client.create_vm, memory_bytes=MIB)
        measure("`vm create`, placed", "vm create {} --memory 1MiB", create, "PlaceVm CreateVm")
        measure("with an affinity group", "vm create {} --memory 1MiB --affinity-group group0",
                partial(create, affinity_group="group0"), "PlaceVm CreateVm")
        measure("with a rack scope",
                "vm create {0} --memory 1MiB --anti-affinity-group {0} --anti-affinity-scope rack",
                lambda name: create(name, anti_affinity_group=name, anti_affinity_scope="rack"),
                "PlaceVm CreateVm")
        measure("`vm update`, a label", "vm update vm0 --priority 9 --label a={}",
                lambda name: client.update_vm("vm0", priority=9, labels={"a": name}), "UpdateVm")
        measure("`vm update`, a group", "vm update vm9 --anti-affinity-group {}",
                lambda name: client.update_vm("vm9", anti_affinity_group=name), "UpdateVm")
        measure("`migrate --cancel`, idle", "migrate vm0 --cancel",
                lambda _: client.cancel_migration("vm0"), "CancelMigration")
        measure("`vm list`", "vm list --json", lambda _: client.list_vms(), "ListVms")
        if image:
            measure(f"`vm create`, {image.stat().st_size // MIB} MiB image",
                    f"vm create large --memory 272MiB --image {image}",
                    lambda _: client.create_vm("large", memory_bytes=272 * MIB, image=image),
                    "PlaceVm UploadImage CreateVm", self.destroy_large_vm)
            self.destroy_large_vm()

    def destroy_large_vm(self) -> None:
        with contextlib.suppress(CutoverError):
            self.client.destroy_vm("large")

    def measure_plans(self) -> None:
        client, measure = self.client, self.measure_row
        measure("`rebalance --dry-run`", "rebalance --dry-run",
                lambda _: client.rebalance(dry_run=True), "PlanRebalance")
        measure("`drain --rack --dry-run`", "drain --rack 0 --dry-run",
                lambda _: client.plan_drain(racks=[0]), "PlanDrain")
        measure("`rollout start --dry-run`", "rollout start --dry-run",
                lambda _: client.plan_rollout(), "PlanRollout")

    def measure_drains(self) -> None:
        client, measure = self.client, self.measure_row

        def drain_host(_: str) -> None:
            list(client.watch_drain(client.start_drain(["r0h1"], (), DrainSettings(urgent=True))))

        def refill_host() -> None:
            client.uncordon_hosts(["r0h1"])
            client.rebalance()

        self.measure_once("rebalance")
        measure("`drain --urgent`, a host", "drain r0h1 --urgent", drain_host, "StartDrain",
                refill_host, run_count=1)
        refill_host()
        self.measure_once("drain --rack 0 --urgent")
        drain_id = max(drain.id for drain in client.list_drains())
        measure("`drain report`, a rack", f"drain report {drain_id}",
                lambda _: client.get_drain_report(drain_id), "GetDrainReport")
        client.uncordon_hosts(racks=[0])
        method_seconds.clear()
        moves = Counter(move.state for move in client.rebalance().moves)
        print(f"| `rebalance` into that rack, moves: {dict(moves)} "
              f"| | {method_seconds['Rebalance'] * 1000:,.0f} | |", flush=True)

    def measure_rollouts(self) -> None:
        client, measure = self.client, self.measure_row

        def cancel_rollout() -> None:
            with contextlib.suppress(CutoverError):
                client.cancel_rollout()

        def restart_rollout() -> None:
            cancel_rollout()
            client.start_rollout(is_awaited=False)

        measure("`rollout start --detach`", "rollout start --detach",
                lambda _: client.start_rollout(is_awaited=False), "StartRollout", cancel_rollout)
        measure("`rollout pause`", "rollout pause", lambda _: client.pause_rollout(),
                "UpdateRollout", client.resume_rollout)
        measure("`rollout resume`", "rollout resume", lambda _: client.resume_rollout(),
                "UpdateRollout", client.pause_rollout)
        measure("`rollout cancel`", "rollout cancel", lambda _: client.cancel_rollout(),
                "UpdateRollout", restart_rollout)
        with ThreadPoolExecutor() as executor:
            rollout = executor.submit(self.measure_once, "rollout start --soak 0")
            time.sleep(2)
            measure("`rollout status`, running", "rollout status", lambda _: client.get_rollout(),
                    "GetRollout")
            rollout.result()
        measure("`rollout report`", "rollout report --json",
                lambda _: client.get_rollout_report(), "GetRolloutReport")

    def measure_once(self, command: str) -> None:
        seconds = measure_call(self.run_cli, command)
        print(f"| `{command}` | {seconds * 1000:,.0f} | | |", flush=True)


def measure_call(call: Callable[[str], object], argument: str) -> float:
    start_time = time.monotonic()
    try:
        call(argument)
    except (CutoverError, RuntimeError) as error:
        print(f"failed: {error}", flush=True)
    return time.monotonic() - start_time


def run_cli(directory: Path, command: str) -> None:
    process = subprocess.run([str(CUTOVER), "--cluster", str(directory), *command.split()],
                             capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    if process.returncode:
        raise RuntimeError(f"{command}: {(process.stdout + process.stderr).strip()[-400:]}")


def start_cluster(directory: Path, arguments: argparse.Namespace) -> None:
    host_names = [f"r{rack}h{index}" for index in range(arguments.hosts_per_rack)
                  for rack in range(arguments.racks)]
    mean_mib = arguments.vms * statistics.mean(VM_SIZES_MIB) / len(host_names)
    run_cli(directory, f"cluster up --racks {arguments.racks} --host-memory "
            f"{int(2 * mean_mib) + 300}MiB --hosts-per-rack {arguments.hosts_per_rack}")
    shares = [range(first, arguments.vms, CREATOR_COUNT) for first in range(CREATOR_COUNT)]
    with ProcessPoolExecutor(CREATOR_COUNT) as executor:
        list(executor.map(partial(create_vms, directory, host_names), shares))


@contextlib.contextmanager
def open_cluster(arguments: argparse.Namespace) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.cluster or Path(temporary_directory) / "cluster"
        try:
            if not directory.exists():
                start_cluster(directory, arguments)
            yield directory
        finally:
            if not arguments.cluster:
                run_cli(directory, "cluster down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", help="vms, plans, drains or rollouts",
                        default="vms plans drains rollouts".split())
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--hosts-per-rack", type=int, default=25)
    parser.add_argument("--vms", type=int, default=30000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--image", type=Path, help="a native guest's image of up to 256 MiB")
    parser.add_argument("--cluster", type=Path, help="start or reuse this cluster, and keep it")
    arguments = parser.parse_args()
    record_method_times("call_method", 1)
    record_method_times("call_host", 2)
    record_method_times("call_host_until_cancelled", 2)
    with open_cluster(arguments) as directory, Client(directory) as client:
        benchmark = Benchmark(directory, client, arguments.runs)
        groups: dict[str, Callable[[], None]] = {
            "vms": partial(benchmark.measure_vms, arguments.image),
            "plans": benchmark.measure_plans, "drains": benchmark.measure_drains,
            "rollouts": benchmark.measure_rollouts}
        print("| | CLI | API | Python |\n| --- | --- | --- | --- |")
        for group in arguments.groups:
            groups[group]()


if __name__ == "__main__":
    main()
