#!/usr/bin/env python3
"""Patches a fleet rack by rack: drain, reboot each host once it is safe, and uncordon.

Example: patch_fleet.py --cluster /tmp/demo -- cutover cluster restart --cluster /tmp/demo
"""

import argparse
import ipaddress
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from cutover_client import Client, CutoverError, Drain, DrainState, Host, HostStatus, Vm

REBOOT_POLL_INTERVAL_SECONDS = 0.2
HOST_TIMEOUT_SECONDS = 30.0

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


def reboot_host(name: str, arguments: argparse.Namespace) -> None:
    """Returns once the host is back from the reboot that it orders.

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
                        return
                    raise PatchError(f"the command returned before {name} had restarted")
                if status.machine_uptime is None:
                    if status.host.incarnation != old_host.incarnation:
                        raise PatchError(f"{name} is too old to show that its machine has rebooted")
                elif status.machine_uptime.total_seconds() < elapsed_seconds:
                    return
            time.sleep(REBOOT_POLL_INTERVAL_SECONDS)
    raise PatchError(f"{name} did not return from a reboot in {arguments.reboot_timeout} s")


def drain_and_reboot(
    client: Client, hosts: list[Host], arguments: argparse.Namespace, earlier_losses: set[Vm]
) -> None:
    drain_id = client.start_drain([host.name for host in hosts])
    reboots: dict[str, Future[None]] = {}
    with ThreadPoolExecutor(max_workers=len(hosts)) as executor:

        def reboot_safe_hosts(drain: Drain) -> None:
            for host in drain.hosts:
                if host.safe_to_reboot and host.name not in reboots:
                    print(f"rebooting {host.name}", flush=True)
                    reboots[host.name] = executor.submit(reboot_host, host.name, arguments)

        for drain in client.watch_drain(drain_id):
            reboot_safe_hosts(drain)
        retry_during_reboot(lambda: check_drain(client, drain, earlier_losses), arguments)
        # A host whose daemon has just restarted is safe again with its first report.
        deadline = time.monotonic() + HOST_TIMEOUT_SECONDS
        while pending_names := [host.name for host in hosts if host.name not in reboots]:
            if time.monotonic() >= deadline:
                raise PatchError(f"{', '.join(pending_names)} is no longer safe to reboot")
            time.sleep(REBOOT_POLL_INTERVAL_SECONDS)
            reboot_safe_hosts(retry_during_reboot(lambda: client.get_drain(drain_id), arguments))
    for reboot in reboots.values():
        reboot.result()


def list_lost_vms(client: Client) -> set[Vm]:
    return {vm for vm in client.list_vms() if vm.state in ("lost", "suspended")}


def check_drain(client: Client, drain: Drain, earlier_losses: set[Vm]) -> None:
    if drain.lost_vms is not None:
        lost_names = [vm.name for vm in drain.lost_vms]
    else:
        # A host of version 0.4.0 has answered, so any loss in the fleet counts.
        lost_names = sorted(vm.name for vm in list_lost_vms(client) - earlier_losses)
    if lost_names:
        raise PatchError(f"drain {drain.id} lost {len(lost_names)} VMs: {', '.join(lost_names)}")
    if drain.state != DrainState.COMPLETED:
        raise PatchError(f"drain {drain.id} ended as {drain.state.name}")


def patch_hosts(
    client: Client, hosts: list[Host], label: str, arguments: argparse.Namespace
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
    # The drain may have begun in an earlier run, and lost VMs since.
    is_new_drain = not any(host.is_cordoned for host in hosts)
    drain_and_reboot(client, hosts, arguments, list_lost_vms(client) if is_new_drain else set())
    client.uncordon_hosts([host.name for host in hosts])


def patch_rack(client: Client, rack: int, arguments: argparse.Namespace) -> None:
    hosts = client.list_hosts(racks=[rack])
    patch_hosts(client, hosts, f"rack {rack}", arguments)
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
            all_racks = {host.rack for host in hosts if host.rack is not None}
            for rack in arguments.racks or sorted(all_racks):
                patch_rack(client, rack, arguments)
            rackless_names = [host.name for host in hosts if host.rack is None]
            for name in [] if arguments.racks else rackless_names:
                patch_hosts(client, client.list_hosts([name]), f"host {name}", arguments)
                print(f"host {name} is patched", flush=True)
    except (CutoverError, PatchError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
