"""A running cluster of the previous release is upgraded rack by rack, under guest traffic."""

import os
import platform
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from drain_harness import select_endpoint
from harness import (CUTOVER, CUTOVERD, Cluster, Guest, fill_memory, open_channel, read_memory,
                     run_program, wait_until)
from native_harness import (GUEST_DIRECTORY, create_native_vm, needs_x86_64, wait_for_output,
                            wait_for_success)
from pipelined_calls import create_vms, run_scripts
from test_native_guests import wait_for_progress as wait_for_native_progress
from upgrade_harness import (RELEASED_CUTOVER, RELEASED_IMAGE_DIRECTORY, needs_release,
                             run_released, upgrade_host)

pytestmark = needs_release

RACKS = (("r0h0", "r0h1"), ("r1h0", "r1h1"))
SLOT_BYTES = 8
SLOT_COUNT = 512


class GuestPair:
    """A writer that stores numbers in a page of the reader, and notifies it after each."""

    def __init__(self, cluster, program, reader_name, writer_name):
        self.reader, self.writer = (Guest(cluster.spawn("guest", name, program=program))
                                    for name in (reader_name, writer_name))
        self.reader_memory = bytearray(fill_memory(self.reader, 1))
        self.writer_memory = fill_memory(self.writer, 1)
        self.ports = open_channel(self.reader, reader_name, self.writer, writer_name)
        grant = self.reader.call("grant", remote=writer_name, page=0, writable=True)["ref"]
        self.handle = self.writer.call("map", remote=reader_name, ref=grant)["handle"]
        self.exchange_count = 0

    def exchange_until(self, stop_event):
        while not stop_event.is_set():
            value = os.urandom(SLOT_BYTES)
            offset = self.exchange_count % SLOT_COUNT * SLOT_BYTES
            self.writer.call("write_grant", handle=self.handle, offset=offset, hex=value.hex())
            self.reader_memory[offset:offset + SLOT_BYTES] = value
            self.writer.call("notify", port=self.ports[1])
            assert self.reader.call("take_pending", timeout_ms=0)["ports"] == [self.ports[0]]
            reply = self.reader.call("read_memory", address=offset, length=SLOT_BYTES)
            assert reply["hex"] == value.hex()
            self.exchange_count += 1

    def check_memory(self):
        assert read_memory(self.reader, len(self.reader_memory)) == self.reader_memory
        assert read_memory(self.writer, len(self.writer_memory)) == self.writer_memory


def create_native_vms(cluster):
    """Start a disk and its verifier from the release's own images. Return the verifiers."""
    if platform.machine() != "x86_64":
        return []
    for name, host, image, peer in (("disk", "r1h0", "block-backend", "web"),
                                    ("web", "r0h0", "block-verifier", "disk")):
        run_released(cluster, "vm", "create", name, "--host", host, "--memory", "16MiB", "--image",
                     RELEASED_IMAGE_DIRECTORY / image, "--", peer, 8)
    return ["web"]


def upgrade_rack(cluster, rack):
    for host in RACKS[rack]:
        assert cluster.get_hosts()[host]["safe_to_reboot"]
        upgrade_host(cluster, host)
        assert cluster.get_hosts()[host]["state"] == "cordoned"
    cluster.run("host", "uncordon", *RACKS[rack])


def wait_for_traffic(pairs, futures):
    for pair, future in zip(pairs, futures):
        expected_count = pair.exchange_count + 20
        wait_until(lambda: future.done() or pair.exchange_count >= expected_count, "guests talk")
        assert not future.done(), future.exception()


@pytest.mark.parametrize("program, serving_host", [
    (CUTOVER, "r0h1"), (CUTOVER, "r1h1"), (RELEASED_CUTOVER, "r0h1")],
    ids=["new-client-new-host", "new-client-released-host", "released-client-new-host"])
def test_cluster_is_upgraded_rack_by_rack_with_nothing_lost(tmp_path, tmp_path_factory, program,
                                                            serving_host):
    """While the versions are mixed, `program` sends the drains to `serving_host`."""
    with ThreadPoolExecutor() as executor, Cluster(tmp_path) as cluster:
        run_released(cluster, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2)
        for host in (*RACKS[0], *RACKS[1]):
            run_released(cluster, "vm", "create", f"vm-{host}", "--host", host, "--memory", "4MiB")
        pairs = [GuestPair(cluster, RELEASED_CUTOVER, "vm-r0h0", "vm-r1h0"),
                 GuestPair(cluster, CUTOVER, "vm-r1h1", "vm-r0h1")]
        verifiers = create_native_vms(cluster)
        stop_event = threading.Event()
        futures = [executor.submit(pair.exchange_until, stop_event) for pair in pairs]
        wait_for_traffic(pairs, futures)

        run_released(cluster, "drain", "--rack", 0)
        history = wait_until(lambda: cluster.run_json("vm", "history", "vm-r0h0"),
                             "the attempt is recorded")
        upgrade_rack(cluster, 0)
        assert len({host["version"] for host in cluster.get_hosts().values()}) == 2
        client = select_endpoint(cluster, cluster.get_addresses(serving_host)["api_address"],
                                 tmp_path_factory.mktemp("client"))
        # Every VM moves to this version, back to the release, and to this version again.
        for rack in (1, 0, 1):
            cluster.run("host", "uncordon", *RACKS[1 - rack])
            run_program([program, "drain", "--rack", rack, *client],
                        environment=cluster.environment)
            assert {vm["host"] for vm in cluster.run_json("vm", "list")} <= set(RACKS[1 - rack])
            wait_for_traffic(pairs, futures)
            for name in verifiers:
                wait_for_native_progress(cluster, name)
        upgrade_rack(cluster, 1)
        cluster.run("drain", "--rack", 0)
        wait_for_traffic(pairs, futures)
        for name in verifiers:
            wait_for_native_progress(cluster, name)

        stop_event.set()
        for pair, future in zip(pairs, futures):
            future.result()
            pair.check_memory()
        version = run_program([CUTOVERD, "--version"]).stdout.split()[1]
        assert {host["version"] for host in cluster.get_hosts().values()} == {version}
        states = [vm["state"] for vm in cluster.run_json("vm", "list")]
        assert states == ["running"] * (4 + 2 * len(verifiers))
        final_history = cluster.run_json("vm", "history", "vm-r0h0")
        assert history and all(attempt in final_history for attempt in history)


@pytest.fixture
def mixed_cluster(tmp_path):
    """Rack 0 has this version, and rack 1 the release."""
    with Cluster(tmp_path) as cluster:
        run_released(cluster, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2)
        for host in RACKS[0]:
            upgrade_host(cluster, host)
        yield cluster


@needs_x86_64
def test_native_calls_have_the_same_results_on_both_versions(mixed_cluster):
    image = RELEASED_IMAGE_DIRECTORY / "call-sequence"
    for name in ("resident", "moving"):
        create_native_vm(mixed_cluster, f"{name}-peer", image, name)
        create_native_vm(mixed_cluster, name, image, f"{name}-peer", 2)
    for host in ("r1h0", "r0h0") * 4:
        # An attempt may time out on a starved machine.
        wait_until(lambda: mixed_cluster.run("migrate", "moving", "--to", host,
                                             expected_status=None).returncode == 0, "it has moved")
    resident, moving = (wait_for_success(mixed_cluster, name).split()
                        for name in ("resident", "moving"))
    assert resident[:-1] == moving[:-1]


@needs_x86_64
def test_released_host_refuses_an_image_of_this_sdk(mixed_cluster):
    create_native_vm(mixed_cluster, "checker", "memory-checker", "random")
    result = mixed_cluster.run("migrate", "checker", "--to", "r1h0", expected_status=None)
    assert result.returncode != 0
    output = result.stdout + result.stderr
    assert "version 2 of the guest ABI, and this host has version 1" in output
    wait_for_native_progress(mixed_cluster, "checker")


@needs_x86_64
def test_vm_on_a_released_host_connects_to_a_listener(mixed_cluster):
    create_native_vm(mixed_cluster, "server", "port-reporter")
    client = mixed_cluster.create_guest("start", "r1h0")
    wait_for_output(mixed_cluster, "server", "port 2 unbound")
    port = client.call("bind", remote="server", remote_port=1)["port"]
    wait_for_output(mixed_cluster, "server", "port 3 accepted from 'start'")
    for name, host in (("server", "r0h1"), ("start", "r1h1")):
        mixed_cluster.run("migrate", name, "--to", host)
    client.call("notify", port=port)
    wait_for_output(mixed_cluster, "server", "port 3 pending")
    client.call("close", port=port)
    wait_for_output(mixed_cluster, "server", "port 3 closed")


@needs_x86_64
def test_placement_keeps_an_image_of_this_sdk_off_released_hosts(api, mixed_cluster):
    image = GUEST_DIRECTORY / "counter"
    mixed_cluster.run("host", "cordon", "r0h1")
    with api.Client(mixed_cluster.directory) as client:
        for index in range(3):
            mixed_cluster.run("vm", "create", f"cli{index}", "--memory", "4MiB", "--image", image,
                              "--", 1000)
            client.create_vm(f"python{index}", memory_bytes=4 << 20, image=image,
                             arguments=["1000"])
    assert {vm["host"] for vm in mixed_cluster.run_json("vm", "list")} == {"r0h0"}
    result = mixed_cluster.run("drain", "r0h0", "--dry-run", expected_status=None)
    assert result.returncode != 0 and "whose version" in result.stdout + result.stderr

    mixed_cluster.run("vm", "create", "old", "--memory", "4MiB", "--image",
                      RELEASED_IMAGE_DIRECTORY / "counter", "--", 1000)
    assert mixed_cluster.get_vm("old")["host"] in RACKS[1]


def test_pipelined_calls_continue_on_both_versions(api, mixed_cluster):
    cluster = mixed_cluster
    create_vms(cluster)
    cluster.run("migrate", "disk", "--to", "r0h1")
    with run_scripts(api, cluster) as wait_for_progress:
        for destination in ("r1h0", "r0h0") * 6:
            for name in ("command", "library"):
                cluster.run("migrate", name, "--to", destination)
            wait_for_progress()
