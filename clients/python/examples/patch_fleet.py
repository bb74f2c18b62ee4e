#!/usr/bin/env python3
"""Patches a fleet with a rollout, and runs a command on this machine for each host that is ready.

That is for hosts without a maintenance.command, such as those of version 0.6.0. At least one of the
client's endpoints must have a later version. The same command again continues the rollout.

Example: patch_fleet.py --cluster /tmp/demo -- cutover cluster restart --cluster /tmp/demo
"""

import argparse
import ipaddress
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta

from cutover_client import Client, CutoverError, Rollout, RolloutSettings

POLL_INTERVAL_SECONDS = 0.2
POLL_INTERVAL_SECONDS_PER_HOST = 0.002
MAX_CONCURRENT_COMMANDS = 1024


class PatchError(Exception):
    """The patch cannot continue without the operator."""


def is_local(client: Client) -> bool:
    """True for a local cluster, whose hosts cannot reboot the machine that they share."""
    for host in client.list_hosts():
        try:
            address = client.get_host_status(host.name).api_address.rpartition(":")[0].strip("[]")
            return address == "localhost" or ipaddress.ip_address(address).is_loopback
        except CutoverError:
            continue
        except ValueError:
            break
    return False


def reboot_host(name: str, arguments: argparse.Namespace) -> bool:
    """Returns False, and runs no command, unless the host itself answers that it is safe."""
    with Client(arguments.cluster) as client:
        try:
            status = client.get_host_status(name)
        except CutoverError:
            return False
        if not status.safe_to_reboot:
            return False
        print(f"rebooting {name}", flush=True)
        subprocess.check_call([*arguments.reboot_command, name])
        if arguments.restart_only and client.list_hosts([name])[0].incarnation == (
            status.host.incarnation
        ):
            # Any later restart would return it to service, with the ordered one still to come.
            client.cancel_rollout()
            raise PatchError(f"the command returned before {name} had restarted")
    return True


def run_rollout(client: Client, rollout_id: int, arguments: argparse.Namespace) -> None:
    """Returns once the rollout is neither running nor paused."""
    reboots: dict[str, Future[bool]] = {}
    deadlines: dict[str, float] = {}
    with ThreadPoolExecutor(MAX_CONCURRENT_COMMANDS) as executor:
        while True:
            try:
                rollout = client.get_rollout()
            except CutoverError as error:
                if not error.is_retryable and not error.is_overload:
                    raise
                continue
            # This raises the error of a command that has failed.
            reboots = {name: job for name, job in reboots.items() if not job.done() or job.result()}
            if rollout.id >= rollout_id and rollout.state not in ("running", "paused"):
                break
            is_running = rollout.id == rollout_id and rollout.state == "running"
            for name in [host.name for host in rollout.hosts if host.state == "ready"]:
                if name in reboots and time.monotonic() > deadlines[name]:
                    raise PatchError(f"{name} did not reboot in {arguments.reboot_timeout} s")
                if is_running and name not in reboots:
                    reboots[name] = executor.submit(reboot_host, name, arguments)
                    deadlines[name] = time.monotonic() + arguments.reboot_timeout
            time.sleep(POLL_INTERVAL_SECONDS + len(rollout.hosts) * POLL_INTERVAL_SECONDS_PER_HOST)
    for job in reboots.values():
        job.result()


def describe_failure(rollout: Rollout) -> str:
    causes = [f"rollout {rollout.id} is {rollout.state}", rollout.detail]
    if rollout.lost_vms:
        causes.append(f"it lost {len(rollout.lost_vms)} VMs: {', '.join(rollout.lost_vms)}")
    causes += [
        f"{host.name} is {host.state}: {host.detail}"
        for host in rollout.hosts
        if host.state in ("skipped", "failed")
    ]
    return "; ".join(filter(None, causes))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="DIR")
    parser.add_argument(
        "--rack",
        type=int,
        action="append",
        default=[],
        dest="racks",
        help="may be repeated (default: every host)",
    )
    parser.add_argument("--max-unavailable", type=int, metavar="N", help="default: 5%% of all")
    parser.add_argument("--reboot-timeout", type=float, default=1800, metavar="SECONDS")
    parser.add_argument(
        "--restart-only",
        action="store_true",
        help="the command restarts only cutoverd, and returns once that serves (implied for a "
        "local cluster); otherwise a host stays cordoned until its machine has rebooted",
    )
    parser.add_argument(
        "reboot_command", nargs="+", help="patches and reboots a host, whose name is appended"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        with Client(arguments.cluster) as client:
            if not arguments.restart_only:
                with Client(arguments.cluster, timeout_seconds=3) as probing_client:
                    arguments.restart_only = is_local(probing_client)
            settings = RolloutSettings(
                max_unavailable=arguments.max_unavailable,
                reboot_timeout=timedelta(seconds=arguments.reboot_timeout),
                is_restart_only=arguments.restart_only,
                is_manual=True,
            )
            rollout_id = client.start_rollout(racks=arguments.racks, settings=settings)
            run_rollout(client, rollout_id, arguments)
            *_, rollout = client.watch_rollout(rollout_id)
            if not rollout.has_succeeded:
                raise PatchError(describe_failure(rollout))
            print(f"{len(rollout.hosts)} hosts are patched")
    except (CutoverError, PatchError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
