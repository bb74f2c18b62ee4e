"""Shared steps of the tests of drains and shutdowns."""

import json
import shutil

from harness import TIMEOUT_SECONDS, fill_memory, wait_until

# Copying 8 MiB at this rate outlasts every timeout.
SLOW = ("--bandwidth", "64KiB/s")
FAST = ("--bandwidth", "unlimited")


def create_full_vm(cluster, name, host, mebibyte_count=8):
    """Create a VM whose every page must be copied."""
    guest = cluster.create_guest(name, host, f"{mebibyte_count}MiB")
    fill_memory(guest, mebibyte_count)
    guest.close()


def wait_for_report(cluster, host, vm_count):
    """Wait until the directory has a report of `host` with that many VMs."""
    def count_vms():
        plan = cluster.run_json("drain", host, "--dry-run", expected_status=None)
        return len(plan["moves"]) + len(plan["blockers"])

    wait_until(lambda: count_vms() == vm_count, f"{host} has reported {vm_count} VMs")


def wait_for_migration(cluster, vm):
    wait_until(lambda: cluster.get_vm(vm)["state"] == "migrating", f"{vm} is migrating")


def start_drain(cluster, *arguments):
    """Return a waiting `drain` command, once its drain is recorded."""
    drain = cluster.spawn("drain", *arguments, "--json")
    assert " drain " in drain.stderr.readline()
    return drain


def finish_drain(drain, expected_status):
    assert drain.wait(TIMEOUT_SECONDS) == expected_status, drain.stderr.read()
    return json.load(drain.stdout)


def get_drain(cluster, drain_id=1):
    return cluster.run_json("drain", "status", drain_id)[0]


def get_counts(drain):
    return tuple(drain["progress"][f"{kind}_vm_count"] for kind in ("moved", "remaining", "lost"))


def select_endpoint(cluster, address, directory):
    """Return the option for a client in `directory` whose only endpoint is `address`."""
    for name in ("ca.crt", "client.crt", "client.key"):
        shutil.copy(cluster.directory / name, directory)
    (directory / "client.toml").write_text(f'endpoints = ["{address}"]\n')
    return "--cluster", directory
