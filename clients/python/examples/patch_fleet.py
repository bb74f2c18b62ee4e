#!/usr/bin/env python3
"""Patches a fleet rack by rack: drain, reboot each host once it is safe, and uncordon.

It stops once a VM is lost or a patched host fails. A host that was cordoned stays so.

Example: patch_fleet.py --cluster /tmp/demo -- cutover cluster restart --cluster /tmp/demo
"""

import argparse
import contextlib
import ipaddress
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from cutover_client import Client, CutoverError, Drain, DrainState, Host, HostStatus, Vm

REBOOT_POLL_INTERVAL_SECONDS = 0.2
HOST_TIMEOUT_SECONDS = 30.0
# Each check lists the fleet's hosts.
INCARNATION_CHECK_INTERVAL_SECONDS = 1.0

Result = TypeVar("Result")


class PatchError(Exception):
    """The patch cannot continue without the operator."""


def is_local(status: HostStatus) -> bool:
    """True for a host of a local cluster, which cannot reboot the machine that it shares."""
    address = status.api_address.rpartition(":")[0].strip("[]")
    try:
        return ipaddress.ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def poll_host(client: Client, name: str) -> HostStatus | None:
    try:
        return client.get_host_status(name)
    except CutoverError as error:
        if not error.is_retryable:
            raise
    return None


def retry_during_reboot(read: Callable[[], Result], arguments: argparse.Namespace) -> Result:
    """Repeats `read` for reboot_timeout, since every endpoint may be a host that is rebooting."""
    deadline = time.monotonic() + arguments.reboot_timeout
    while True:
        try:
            return read()
        except CutoverError as error:
            if not error.is_retryable or time.monotonic() >= deadline:
                raise
        time.sleep(REBOOT_POLL_INTERVAL_SECONDS)


def get_safe_host(client: Client, name: str) -> Host:
    (host,) = client.list_hosts([name])
    # The drain's status is from the directory, which a restore may have made wrong.
    if not (status := poll_host(client, name)):
        # It may have been the endpoints that did not answer.
        (host,) = client.list_hosts([name])
        status = poll_host(client, name)
    if status and (status.reserved_bytes or not status.host.is_cordoned):
        raise PatchError(f"{name} answers that it is not safe to reboot")
    return host


def reboot_host(name: str, arguments: argparse.Namespace) -> int:
    """Returns the host's incarnation once it is back from the reboot that this orders.

    A new incarnation is no proof of that, since the daemon may restart before the reboot begins.
    """
    with Client(arguments.cluster, HOST_TIMEOUT_SECONDS) as client:
        old_host = retry_during_reboot(lambda: get_safe_host(client, name), arguments)
        order_time = time.monotonic()
        subprocess.check_call([*arguments.reboot_command, name])
        (host,) = retry_during_reboot(lambda: client.list_hosts([name]), arguments)
        while time.monotonic() < order_time + arguments.reboot_timeout:
            elapsed_seconds = time.monotonic() - order_time
            if status := poll_host(client, name):
                if arguments.restart_only or is_local(status):
                    if host.incarnation != old_host.incarnation:
                        return host.incarnation
                    raise PatchError(f"the command returned before {name} had restarted")
                uptime = status.machine_uptime
                if uptime is not None and uptime.total_seconds() < elapsed_seconds:
                    return status.host.incarnation
            time.sleep(REBOOT_POLL_INTERVAL_SECONDS)
    raise PatchError(f"{name} did not return from a reboot in {arguments.reboot_timeout} s")


class FleetMonitor:
    """Detects a bad patch. Placement prefers patched hosts, so each drain puts more VMs at risk."""

    def __init__(self, client: Client, arguments: argparse.Namespace) -> None:
        self._client = client
        self._arguments = arguments
        self._earlier_failure_ids = {vm.id for vm in self._list_failed_vms()}
        self.patched_incarnations: dict[str, int] = {}

    def check_incarnations(self) -> None:
        records = retry_during_reboot(self._client.list_hosts, self._arguments)
        hosts = {host.name: host for host in records}
        for name in self.patched_incarnations:
            self._check_host(name, hosts.get(name))

    def check_fleet(self) -> None:
        """Also asks each patched host, since the directory does not show one that stays down."""
        failed_names = [
            vm.name
            for vm in self._list_failed_vms()
            if vm.id not in self._earlier_failure_ids
            and (vm.state != "crashed" or vm.host in self.patched_incarnations)
        ]
        if failed_names:
            raise PatchError(
                f"{len(failed_names)} VMs were lost or crashed during the patch: "
                + ", ".join(failed_names)
            )
        self.check_incarnations()
        for name in self.patched_incarnations:
            if not (status := poll_host(self._client, name)):
                raise PatchError(f"patched host {name} does not answer")
            self._check_host(name, status.host)

    def _check_host(self, name: str, host: Host | None) -> None:
        if host is None or host.is_fenced:
            raise PatchError(f"patched host {name} was fenced")
        if host.incarnation > self.patched_incarnations[name]:
            raise PatchError(f"patched host {name} has restarted again")

    def _list_failed_vms(self) -> list[Vm]:
        vms = retry_during_reboot(self._client.list_vms, self._arguments)
        return [vm for vm in vms if vm.state in ("lost", "crashed") or vm.needs_decision]


class CordonRecord:
    """The hosts that this or an interrupted run has cordoned, as one empty file for each."""

    def __init__(self, cluster_directory: str) -> None:
        self._directory = Path(cluster_directory, "patch-cordons")

    def add_hosts(self, hosts: list[Host]) -> list[str]:
        """Call it before they are drained. Returns those that no operator has cordoned."""
        names = [
            host.name
            for host in hosts
            if not host.is_cordoned or (self._directory / host.name).exists()
        ]
        try:
            self._directory.mkdir(exist_ok=True)
            for name in names:
                (self._directory / name).touch()
        except OSError as error:
            print(f"warning: uncordon the hosts if this is interrupted: {error}", file=sys.stderr)
        return names

    def remove_hosts(self, names: list[str]) -> None:
        for name in names:
            with contextlib.suppress(OSError):
                (self._directory / name).unlink()


def drain_and_reboot(
    client: Client, hosts: list[Host], arguments: argparse.Namespace, monitor: FleetMonitor
) -> None:
    drain_id = client.start_drain([host.name for host in hosts])
    reboots: dict[str, Future[int]] = {}
    next_check_time = 0.0
    with ThreadPoolExecutor(max_workers=len(hosts)) as executor:

        def reboot_safe_hosts(drain: Drain) -> None:
            nonlocal next_check_time
            safe_names = [
                host.name
                for host in drain.hosts
                if host.safe_to_reboot and host.name not in reboots
            ]
            if safe_names or time.monotonic() >= next_check_time:
                next_check_time = time.monotonic() + INCARNATION_CHECK_INTERVAL_SECONDS
                try:
                    monitor.check_incarnations()
                except PatchError:
                    client.cancel_drain(drain_id)
                    raise
            for name in safe_names:
                print(f"rebooting {name}", flush=True)
                reboots[name] = executor.submit(reboot_host, name, arguments)

        for drain in client.watch_drain(drain_id):
            reboot_safe_hosts(drain)
        check_drain(drain)
        # A host whose daemon has just restarted is safe again with its first report.
        deadline = time.monotonic() + HOST_TIMEOUT_SECONDS
        while pending_names := [host.name for host in hosts if host.name not in reboots]:
            if time.monotonic() >= deadline:
                raise PatchError(f"{', '.join(pending_names)} is no longer safe to reboot")
            time.sleep(REBOOT_POLL_INTERVAL_SECONDS)
            reboot_safe_hosts(retry_during_reboot(lambda: client.get_drain(drain_id), arguments))
    for name, reboot in reboots.items():
        monitor.patched_incarnations[name] = reboot.result()


def check_drain(drain: Drain) -> None:
    if lost_names := [vm.name for vm in drain.lost_vms or ()]:
        raise PatchError(f"drain {drain.id} lost {len(lost_names)} VMs: {', '.join(lost_names)}")
    if drain.state != DrainState.COMPLETED:
        raise PatchError(f"drain {drain.id} ended as {drain.state.name}")


def patch_hosts(
    client: Client,
    hosts: list[Host],
    label: str,
    arguments: argparse.Namespace,
    monitor: FleetMonitor,
) -> None:
    if fenced_names := " ".join(host.name for host in hosts if host.is_fenced):
        raise PatchError(
            f"{label} has fenced hosts; start them, or run: cutover host remove {fenced_names}"
        )
    plan = client.plan_drain([host.name for host in hosts])
    if plan.blockers:
        blocker = plan.blockers[0]
        raise PatchError(f"{label} does not fit: VM {blocker.vm}: {blocker.reason}")
    if not plan.fits:
        raise PatchError(
            f"{label} needs about {plan.estimated_time}, and would miss the deadline of an "
            "earlier drain; update or cancel that drain"
        )
    print(f"draining {label}: {len(plan.moves)} VMs, about {plan.estimated_time}", flush=True)
    cordons = CordonRecord(arguments.cluster)
    cordoned_names = cordons.add_hosts(hosts)
    drain_and_reboot(client, hosts, arguments, monitor)
    monitor.check_fleet()
    if cordoned_names:
        client.uncordon_hosts(cordoned_names)
        cordons.remove_hosts(cordoned_names)
    for host in hosts:
        if host.name not in cordoned_names:
            print(f"{host.name} stays cordoned, as it was before the patch", flush=True)


def patch_rack(
    client: Client, rack: int, arguments: argparse.Namespace, monitor: FleetMonitor
) -> None:
    hosts = client.list_hosts(racks=[rack])
    patch_hosts(client, hosts, f"rack {rack}", arguments, monitor)
    new_names = {host.name for host in client.list_hosts(racks=[rack])}
    if new_names := new_names.difference(host.name for host in hosts):
        raise PatchError(f"{min(new_names)} has joined rack {rack} since its drain; patch it again")
    print(f"rack {rack} is patched", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="DIR")
    parser.add_argument(
        "--rack",
        type=int,
        action="append",
        dest="racks",
        help="may be repeated (default: every rack, then each host that has none)",
    )
    parser.add_argument("--reboot-timeout", type=float, default=1800, metavar="SECONDS")
    parser.add_argument(
        "--restart-only",
        action="store_true",
        help="the command restarts only cutoverd, and returns once that serves (implied for a host "
        "with a loopback address); otherwise a host stays cordoned until its machine has rebooted",
    )
    parser.add_argument(
        "reboot_command", nargs="+", help="patches and reboots a host, whose name is appended"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        with Client(arguments.cluster) as client:
            hosts = client.list_hosts(requires_all_hosts=True)
            uncordoned_names = [host.name for host in hosts if not host.is_cordoned]
            CordonRecord(arguments.cluster).remove_hosts(uncordoned_names)
            monitor = FleetMonitor(client, arguments)
            all_racks = {host.rack for host in hosts if host.rack is not None}
            for rack in dict.fromkeys(arguments.racks or sorted(all_racks)):
                patch_rack(client, rack, arguments, monitor)
            rackless_names = [host.name for host in hosts if host.rack is None]
            for name in [] if arguments.racks else rackless_names:
                patch_hosts(client, client.list_hosts([name]), f"host {name}", arguments, monitor)
                print(f"host {name} is patched", flush=True)
    except (CutoverError, PatchError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
