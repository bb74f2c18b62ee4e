"""Native guests whose runners are stopped, frozen, killed or cannot start."""

import itertools
import os
import random
import re
import resource
import signal
import tempfile
import time
from pathlib import Path

import pytest

from harness import STRAY_SIGNALS, TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise, expect_violation
from limits_harness import limit_resource, open_channels
from native_harness import (HOSTS, create_native_vm, list_runners, needs_x86_64, read_console,
                            wait_for_output, wait_for_progress)
from packet_relay import HandoffRelay
from partition_harness import run_in_namespace
from test_guest_names import pause_node

pytestmark = needs_x86_64

# Four times as long as the daemon watches a runner that sleeps with its signal blocked.
FREEZE_SECONDS = 2.5
# The starts of AttemptMessages, as in packet_relay.py.
RELEASE_PATTERN = re.compile(rb"\x08\x03\x11.{8}\x18", re.DOTALL)
RESUMED_PATTERN = re.compile(rb"\x08\x0a\x11.{8}\x18", re.DOTALL)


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


def test_block_device_survives_pauses_of_whole_hosts_while_it_moves(cluster):
    create_native_vm(cluster, "disk", "block-backend", "client", 8, memory="12MiB")
    create_native_vm(cluster, "client", "block-verifier", "disk", 8, memory="12MiB")
    create_native_vm(cluster, "counter", "counter", 10)
    wait_for_progress(cluster, "client")
    rng = random.Random(1)
    for _ in range(12):
        migrations = [cluster.spawn("migrate", name, "--to", rng.choice(HOSTS[:2]))
                      for name in ("disk", "client", "counter")]
        while any(migration.poll() is None for migration in migrations):
            # A daemon leads the process group of its runners.
            group_id = cluster.get_pid(rng.choice(HOSTS[:2]))
            os.killpg(group_id, signal.SIGSTOP)
            time.sleep(rng.uniform(0, 0.05))
            os.killpg(group_id, signal.SIGCONT)
            time.sleep(rng.uniform(0, 0.05))
    wait_for_progress(cluster, "client")
    wait_for_more_output(cluster, "counter")


def test_block_device_survives_signals_to_all_processes_of_its_hosts(cluster):
    create_native_vm(cluster, "disk", "block-backend", "client", 8, memory="12MiB")
    create_native_vm(cluster, "client", "block-verifier", "disk", 8, memory="12MiB")
    wait_for_progress(cluster, "client")
    for destination in ("r0h1", "r0h0"):
        migrations = [cluster.spawn("migrate", name, "--to", destination)
                      for name in ("disk", "client")]
        while any(migration.poll() is None for migration in migrations):
            for host, signal_number in itertools.product(HOSTS[:2], STRAY_SIGNALS):
                os.killpg(cluster.get_pid(host), signal_number)
            time.sleep(0.002)
        wait_for_progress(cluster, "client")


@pytest.mark.parametrize("moved_name", ["mapper", "granter"])
def test_frozen_guest_survives_a_move(cluster, freezer, moved_name):
    freezer.freeze(start_mapper_and_granter(cluster))
    migration = cluster.spawn("migrate", moved_name, "--to", "r0h1")
    time.sleep(FREEZE_SECONDS)
    freezer.thaw()
    migration.wait(TIMEOUT_SECONDS)
    assert cluster.get_vm("mapper")["state"] == "running", cluster.get_vm("mapper")


def test_guest_that_is_thawed_while_etcd_is_silent_starts_no_cut(cluster, freezer):
    create_native_vm(cluster, "counter", "counter", 10)
    wait_for_output(cluster, "counter", "line 0")
    freezer.freeze(*list_runners(cluster, "r0h0"))
    cluster.run("drain", "r0h0", "--detach")
    wait_until(lambda: "process to pause" in cluster.run("drain", "status", "--json").stdout,
               "the attempt waits for the guest")
    with pause_node(cluster, "etcd0"):
        time.sleep(FREEZE_SECONDS)
        freezer.thaw()
        time.sleep(1)
        assert cluster.read_metrics("r0h0")['cutover_vms{residency="outgoing"}'] == 1
    cluster.run("drain", "r0h0")
    wait_for_more_output(cluster, "counter")


def test_granter_moves_without_its_frozen_mapper_and_loses_no_store(cluster, freezer):
    runner = start_mapper_and_granter(cluster)
    for _ in range(3):
        output = read_console(cluster, "mapper")
        freezer.freeze(runner)
        cluster.run("migrate", "granter", "--to", "r0h1")
        freezer.thaw()
        cluster.run("migrate", "granter", "--to", "r0h0")
        # The mapper checks every page before it prints, and crashes if a store is lost.
        wait_until(lambda: read_console(cluster, "mapper") != output, "the mapper has printed more")
        assert set(read_console(cluster, "mapper").split()) == {"direct"}


def test_drain_status_names_a_frozen_mapper(cluster, freezer):
    freezer.freeze(start_mapper_and_granter(cluster))
    cluster.run("drain", "r0h0", "--detach")

    def read_wait_details():
        drain, = cluster.run_json("drain", "status", 1)
        return [vm["wait_detail"] for host in drain["hosts"] for vm in host["vms"]]

    wait_until(lambda: str(read_wait_details()).count("to unmap a granted page") == 1
               and cluster.get_vm("granter")["host"] != "r0h0", "only the mapper waits")
    freezer.thaw()
    cluster.run("drain", "r0h0")


def test_frozen_guest_keeps_no_slot_of_a_drain(cluster, freezer):
    create_native_vm(cluster, "frozen", "counter", 1000)
    wait_for_output(cluster, "frozen", "line 0")
    freezer.freeze(*list_runners(cluster, "r0h0"))
    # The larger VM starts first.
    cluster.create_vm("healthy", "r0h0", "1MiB")
    cluster.run("drain", "r0h0", "--detach", "--max-in-flight", 1)
    wait_until(lambda: cluster.get_vm("healthy")["host"] != "r0h0", "healthy has moved")
    freezer.thaw()
    cluster.run("drain", "r0h0")


def test_guest_is_created_only_if_its_runner_starts(cluster):
    create_native_vm(cluster, "first", "counter", 1000)
    pid = cluster.get_pid("r0h0")
    errors = []
    # Admission refuses a guest under a low RLIMIT_NOFILE before its runner starts. These
    # connections keep the limit above that, however few descriptors an idle host has.
    with open_channels(cluster, "r0h0", 128) as channels:
        for channel in channels:
            channel.unary_unary("/cutover.v1.Cutover/FindLocalVm")(b"", timeout=TIMEOUT_SECONDS)
        for spare_count in range(4, 14):
            name = f"counter{spare_count}"
            with limit_resource(pid, resource.RLIMIT_NOFILE,
                                len(os.listdir(f"/proc/{pid}/fd")) + spare_count):
                result = create_native_vm(cluster, name, "counter", 1000, expected_status=None)
            if result.returncode == 0:
                wait_for_output(cluster, name, "line 0")
            errors.append(result.stderr)
    assert "native guests, which is the limit" not in str(errors)
    assert "the host cannot run the guest" in str(errors)
    assert len(cluster.run_json("vm", "list")) == 1 + errors.count("")


class TriggerRelay(HandoffRelay):
    """Calls `on_match` before it relays the first packet that matches `pattern`."""

    def __init__(self, fleet, pattern, on_match):
        self.pattern, self.on_match, self.has_matched = pattern, on_match, False
        super().__init__(fleet.get_address("source"), fleet.get_address("destination"),
                         fleet.get_etcd_address("destination"))
        self.is_link_healed = self.is_etcd_healed = True

    def should_relay(self, packet):
        if not self.has_matched and self.pattern.search(packet):
            self.has_matched = True
            self.on_match()
        return super().should_relay(packet)


def start_counter_on_source(fleet):
    fleet.start_etcd()
    fleet.start_hosts("source", "destination")
    create_native_vm(fleet, "counter", "counter", 100, host="source")


@run_in_namespace
def test_guest_stays_on_its_source_if_no_runner_replaces_a_dead_one(fleet):
    start_counter_on_source(fleet)

    def kill_runner():
        resource.prlimit(fleet.get_pid("destination"), resource.RLIMIT_NOFILE, (3, 3))
        for runner in list_runners(fleet, "destination"):
            os.kill(runner, signal.SIGKILL)
        wait_until(lambda: not list_runners(fleet, "destination"), "the daemon has reaped it")
        relay.is_etcd_healed = True

    # The destination must not commit on a timeout before the runner has died.
    relay = TriggerRelay(fleet, RELEASE_PATTERN, kill_runner)
    relay.is_etcd_healed = False
    while not relay.has_matched:
        relay.has_seen_final = False
        result = fleet.run("migrate", "counter", "--to", "destination", expected_status=1)
    assert "the destination cannot run the guest" in result.stdout + result.stderr
    fleet.wait_for_vm("counter", "running on source")
    wait_for_more_output(fleet, "counter")


@expect_violation("A native guest is lost if its destination dies in the last round trip of the "
                  "handoff, although it has not yet executed there and its source is alive.")
@run_in_namespace
def test_source_resumes_a_guest_that_never_ran_on_its_dead_destination(fleet):
    start_counter_on_source(fleet)

    def kill_destination():
        fleet.kill("destination")
        relay.has_seen_final, relay.is_etcd_healed = True, False

    relay = TriggerRelay(fleet, RESUMED_PATTERN, kill_destination)
    fleet.run("drain", "source", "--detach")
    wait_until(lambda: fleet.get_exit_status("destination"), "the destination has sent RESUMED")
    fleet.run("host", "fence", "destination")
    outcomes = ("running on source", "lost on destination")
    wait_until(lambda: fleet.describe_vm("counter") in outcomes, "the handoff has ended")
    assert_promise(fleet.describe_vm("counter") == outcomes[0], "the guest is lost")
