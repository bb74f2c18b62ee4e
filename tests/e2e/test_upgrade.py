"""A running cluster of each release is upgraded rack by rack, under guest traffic.

CUTOVER_RELEASED_BIN_DIRECTORY holds the programs of 0.4.0, and CUTOVER_RELEASED_0_5_BIN_DIRECTORY
those of 0.5.0. `./dev test upgrade` builds them.
"""

import json
import os
import platform
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import (CUTOVER, CUTOVERD, Cluster, Guest, fill_memory, open_channel, read_memory,
                     run_program, wait_until)
from pipelined_calls import create_vms, run_scripts
from test_native_guests import wait_for_progress as wait_for_native_progress

pytestmark = pytest.mark.skipif("CUTOVER_RELEASED_BIN_DIRECTORY" not in os.environ,
                                reason="./dev test upgrade runs it")

RELEASED_BIN_VARIABLES = {"0.4.0": "CUTOVER_RELEASED_BIN_DIRECTORY",
                          "0.5.0": "CUTOVER_RELEASED_0_5_BIN_DIRECTORY"}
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


@pytest.fixture(params=RELEASED_BIN_VARIABLES)
def released(request):
    """The `cutover` program of each release."""
    return Path(os.environ[RELEASED_BIN_VARIABLES[request.param]]).resolve() / "cutover"


def create_native_vms(run_released, released):
    """Start a disk and its verifier from the release's own images. Return the verifiers."""
    images = released.parents[1] / "guests"
    if platform.machine() != "x86_64" or not images.exists():
        return []
    for name, host, image, peer in (("disk", "r1h0", "block-backend", "web"),
                                    ("web", "r0h0", "block-verifier", "disk")):
        run_released("vm", "create", name, "--host", host, "--memory", "16MiB", "--image",
                     images / image, "--", peer, 8)
    return ["web"]


def install_daemon(cluster, host, program=CUTOVERD):
    path = cluster.directory / "cluster.json"
    manifest = json.loads(path.read_text())
    next(node for node in manifest["nodes"] if node["name"] == host)["arguments"][0] = str(program)
    path.write_text(json.dumps(manifest))


def upgrade_rack(cluster, rack):
    for host in RACKS[rack]:
        assert cluster.get_hosts()[host]["safe_to_reboot"]
        install_daemon(cluster, host)
        cluster.run("cluster", "restart", host)
        assert cluster.get_hosts()[host]["state"] == "cordoned"
    cluster.run("host", "uncordon", *RACKS[rack])


def wait_for_traffic(pairs, futures):
    for pair, future in zip(pairs, futures):
        expected_count = pair.exchange_count + 20
        wait_until(lambda: future.done() or pair.exchange_count >= expected_count, "guests talk")
        assert not future.done(), future.exception()


def test_cluster_is_upgraded_rack_by_rack_with_nothing_lost(tmp_path, released):
    with ThreadPoolExecutor() as executor, Cluster(tmp_path) as cluster:
        def run_released(*arguments):
            return run_program([released, *arguments], environment=cluster.environment)

        run_released("cluster", "up", "--racks", 2, "--hosts-per-rack", 2)
        for host in (*RACKS[0], *RACKS[1]):
            run_released("vm", "create", f"vm-{host}", "--host", host, "--memory", "4MiB")
        pairs = [GuestPair(cluster, released, "vm-r0h0", "vm-r1h0"),
                 GuestPair(cluster, CUTOVER, "vm-r1h1", "vm-r0h1")]
        verifiers = create_native_vms(run_released, released)
        stop_event = threading.Event()
        futures = [executor.submit(pair.exchange_until, stop_event) for pair in pairs]
        wait_for_traffic(pairs, futures)

        run_released("drain", "--rack", 0)
        history = wait_until(lambda: cluster.run_json("vm", "history", "vm-r0h0"),
                             "the attempt is recorded")
        upgrade_rack(cluster, 0)
        assert len({host["version"] for host in cluster.get_hosts().values()}) == 2
        for destination in ("r0h0", "r1h1"):
            cluster.run("migrate", "vm-r0h0", "--to", destination)
            wait_for_traffic(pairs, futures)
        cluster.run("drain", "--rack", 1)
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


def test_pipelined_calls_continue_on_a_host_of_the_last_release(api, tmp_path, released):
    with Cluster(tmp_path) as cluster:
        run_program([released, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2],
                    environment=cluster.environment)
        for host in ("r0h0", "r0h1"):
            install_daemon(cluster, host)
            cluster.run("cluster", "restart", host)
        create_vms(cluster)
        cluster.run("migrate", "disk", "--to", "r0h1")
        with run_scripts(api, cluster) as wait_for_progress:
            for destination in ("r1h0", "r0h0") * 6:
                for name in ("command", "library"):
                    cluster.run("migrate", name, "--to", destination)
                wait_for_progress()
