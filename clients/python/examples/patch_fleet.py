#!/usr/bin/env python3
"""Patches a fleet rack by rack: drain, reboot each host once it is safe, and uncordon.

Example: patch_fleet.py --cluster /tmp/demo -- cutover cluster restart --cluster /tmp/demo
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from cutover_client import Client, CutoverError, Drain, DrainState, Host, Vm

REGISTRATION_POLL_INTERVAL_SECONDS = 0.2


class PatchError(Exception):
    """The patch cannot continue without the operator."""


def wait_for_registration(client: Client, old_hosts: list[Host], timeout_seconds: float) -> None:
    """Waits until each host has a newer incarnation than in `old_hosts`."""
    old_incarnations = {host.name: host.incarnation for host in old_hosts}
    deadline = time.monotonic() + timeout_seconds
    while pending_names := [
        host.name
        for host in client.list_hosts()
        if host.incarnation == old_incarnations.get(host.name)
    ]:
        if time.monotonic() >= deadline:
            raise PatchError(f"{', '.join(pending_names)} did not register in {timeout_seconds} s")
        time.sleep(REGISTRATION_POLL_INTERVAL_SECONDS)


def drain_and_reboot(client: Client, hosts: list[Host], reboot_command: list[str]) -> Drain:
    drain_id = client.start_drain([host.name for host in hosts])
    reboots: dict[str, Future[int]] = {}
    with ThreadPoolExecutor(max_workers=len(hosts)) as executor:
        for drain in client.watch_drain(drain_id):
            for host in drain.hosts:
                if host.safe_to_reboot and host.name not in reboots:
                    print(f"rebooting {host.name}", flush=True)
                    command = [*reboot_command, host.name]
                    reboots[host.name] = executor.submit(subprocess.check_call, command)
    for reboot in reboots.values():
        reboot.result()
    return drain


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


def patch_rack(client: Client, rack: int, arguments: argparse.Namespace) -> None:
    hosts = [host for host in client.list_hosts() if host.rack == rack]
    if fenced_names := " ".join(host.name for host in hosts if host.is_fenced):
        raise PatchError(
            f"rack {rack} has fenced hosts; start them, or run: cutover host remove {fenced_names}"
        )
    plan = client.plan_drain(racks=[rack])
    if not plan.fits:
        blocker = plan.blockers[0]
        raise PatchError(f"rack {rack} does not fit: VM {blocker.vm}: {blocker.reason}")
    print(f"draining rack {rack}: {len(plan.moves)} VMs, about {plan.estimated_time}", flush=True)
    earlier_losses = list_lost_vms(client)
    check_drain(client, drain_and_reboot(client, hosts, arguments.reboot_command), earlier_losses)
    wait_for_registration(client, hosts, arguments.reboot_timeout)
    client.uncordon_hosts([host.name for host in hosts])
    print(f"rack {rack} is patched", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="DIR")
    parser.add_argument(
        "--rack", type=int, action="append", dest="racks", help="may be repeated (default: all)"
    )
    parser.add_argument("--reboot-timeout", type=float, default=1800, metavar="SECONDS")
    parser.add_argument(
        "reboot_command", nargs="+", help="patches and reboots a host, whose name is appended"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        with Client(arguments.cluster) as client:
            all_racks = {host.rack for host in client.list_hosts() if host.rack is not None}
            for rack in arguments.racks or sorted(all_racks):
                patch_rack(client, rack, arguments)
    except (CutoverError, PatchError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
