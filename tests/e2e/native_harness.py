"""Creates, moves and observes native guests."""

import platform
import re
from pathlib import Path

import pytest

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until

needs_x86_64 = pytest.mark.skipif(platform.machine() != "x86_64",
                                  reason="native guests need x86-64")

GUEST_DIRECTORY = BIN_DIRECTORY.parent / "guests"
HOSTS = ("r0h0", "r0h1", "r1h0", "r1h1")


def create_native_vm(cluster, name, image, *arguments, host="r0h0", memory="4MiB",
                     expected_status=0):
    return cluster.run("vm", "create", name, "--host", host, "--memory", memory, "--image",
                       GUEST_DIRECTORY / image, "--", *arguments, expected_status=expected_status)


def read_console(cluster, name):
    output = cluster.run("vm", "console", name, "--no-follow").stdout
    assert "FAILED" not in output
    return output


def read_verified_count(cluster, name):
    return int(([0] + re.findall(r"verified (\d+) ", read_console(cluster, name)))[-1])


def wait_for_progress(cluster, name):
    """Wait for a report whose checks all began after this call."""
    for _ in range(2):
        count = read_verified_count(cluster, name)
        wait_until(lambda: read_verified_count(cluster, name) > count, f"{name} makes progress")


def wait_for_end(cluster, name):
    wait_until(lambda: cluster.get_vm(name)["state"] != "running", f"{name} has ended")
    return cluster.get_vm(name)


def move_vms(cluster, names, round_count):
    """Move the VMs at once from HOSTS[0], so that they meet, part and swap hosts."""
    indexes = [0] * len(names)
    for round_index in range(round_count):
        indexes = [(index + 1 + (round_index >> position) % 2) % 3
                   for position, index in enumerate(indexes)]
        for process in [cluster.spawn("migrate", name, "--to", HOSTS[index])
                        for name, index in zip(names, indexes)]:
            assert process.wait(TIMEOUT_SECONDS) == 0, process.stdout.read() + process.stderr.read()


def list_runners(cluster, host):
    parent = f"\nPPid:\t{cluster.get_pid(host)}\n"
    pids = []
    for path in Path("/proc").glob("[0-9]*/status"):
        try:
            if parent in path.read_text():
                pids.append(int(path.parent.name))
        except OSError:
            continue
    return pids


def wait_for_output(cluster, name, text):
    wait_until(lambda: text in read_console(cluster, name), f"{name} has printed {text!r}")


def wait_for_success(cluster, name):
    """Wait until the guest has exited with 0, and return its output."""
    vm = wait_for_end(cluster, name)
    output = read_console(cluster, name)
    assert (vm["state"], vm.get("exit_status")) == ("exited", 0), vm
    return output
