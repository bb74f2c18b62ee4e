"""Native guests whose runners are stopped or frozen."""

import os
import signal
import tempfile
import time
from pathlib import Path

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from native_harness import (create_native_vm, list_runners, needs_x86_64, read_console,
                            wait_for_output)

pytestmark = needs_x86_64

# Four times as long as the daemon watches a runner that sleeps with its signal blocked.
FREEZE_SECONDS = 2.5


def is_in_state(pid, state):
    return f") {state} " in Path(f"/proc/{pid}/stat").read_text()


def wait_for_more_output(cluster, name):
    size = len(read_console(cluster, name))
    wait_until(lambda: len(read_console(cluster, name)) > size
               or cluster.get_vm(name)["state"] == "crashed", f"{name} has printed more")
    assert cluster.get_vm(name)["state"] == "running", cluster.get_vm(name)


class Freezer:
    """A child of this process's cgroup, in version 2."""

    def __init__(self, parent_directory):
        self.parent_directory = parent_directory
        self.directory = Path(tempfile.mkdtemp(prefix="cutover-test-", dir=parent_directory))

    def freeze(self, pid):
        (self.directory / "cgroup.procs").write_text(str(pid))
        (self.directory / "cgroup.freeze").write_text("1")
        wait_until(lambda: "frozen 1" in (self.directory / "cgroup.events").read_text(),
                   "the cgroup is frozen")

    def thaw(self):
        for pid in (self.directory / "cgroup.procs").read_text().split():
            (self.parent_directory / "cgroup.procs").write_text(pid)


@pytest.fixture
def freezer():
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    try:
        root = next(mount[1] for mount in mounts if mount[2] == "cgroup2")
        own_path = Path("/proc/self/cgroup").read_text().partition("0::")[2].split()[0]
        instance = Freezer(Path(root + own_path))
    except (StopIteration, OSError):
        pytest.skip("this process cannot create a cgroup of version 2")
    yield instance
    instance.thaw()
    instance.directory.rmdir()


def start_mapper_and_granter(cluster):
    """Return the runner of `mapper`, which maps a page of `granter` directly."""
    create_native_vm(cluster, "mapper", "grant-race", "writer", "granter")
    runner, = wait_until(lambda: list_runners(cluster, "r0h0"), "the mapper has a runner")
    create_native_vm(cluster, "granter", "grant-race", "granter", "mapper")
    wait_for_output(cluster, "mapper", "direct")
    return runner


def test_sleeping_guest_survives_a_stop_of_its_runner(cluster):
    create_native_vm(cluster, "counter", "counter", 200)
    wait_for_output(cluster, "counter", "line 0")
    runner, = list_runners(cluster, "r0h0")
    for _ in range(3):
        wait_until(lambda: is_in_state(runner, "S"), "the guest sleeps")
        os.kill(runner, signal.SIGSTOP)
        wait_until(lambda: is_in_state(runner, "T"), "the runner has stopped")
        os.kill(runner, signal.SIGCONT)
        wait_for_more_output(cluster, "counter")


@pytest.mark.parametrize("moved_name", ["mapper", "granter"])
def test_frozen_guest_survives_a_move(cluster, freezer, moved_name):
    freezer.freeze(start_mapper_and_granter(cluster))
    migration = cluster.spawn("migrate", moved_name, "--to", "r0h1")
    time.sleep(FREEZE_SECONDS)
    freezer.thaw()
    migration.wait(TIMEOUT_SECONDS)
    assert cluster.get_vm("mapper")["state"] == "running", cluster.get_vm("mapper")
