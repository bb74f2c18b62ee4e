"""The SDK's example backend, with guests that come and go."""

import os
import signal
import struct

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from native_harness import (create_native_vm, list_runners, needs_x86_64, read_console,
                            wait_for_end, wait_for_output, wait_for_progress, wait_for_success)

pytestmark = needs_x86_64

CHANNEL_COUNT = 20
PAUSE_MS = 20


def create_backend(cluster, host, memory="20MiB"):
    create_native_vm(cluster, "disk", "encrypted-block-backend", "web-*", 2, host=host,
                     memory=memory)


def create_verifier(cluster, name, host):
    create_native_vm(cluster, name, "block-verifier", "disk", 2, 2, CHANNEL_COUNT, PAUSE_MS,
                     host=host)


def create_sqlite_writer(cluster, name, host):
    create_native_vm(cluster, name, "sqlite-writer", "disk", 2, host=host, memory="12MiB")


def count_backend_ports(cluster):
    return len(cluster.run_json("vm", "channels", "disk"))


def wait_for_error(cluster, name, message):
    assert wait_for_end(cluster, name)["exit_status"] == 1
    output = cluster.run("vm", "console", name, "--no-follow").stdout
    assert message in output and "memcmp" not in output
    return output


def test_backend_serves_through_a_drain_frees_lost_guests_and_fails_its_own(cluster):
    create_backend(cluster, "r0h0")
    create_verifier(cluster, "web-0", "r0h0")
    create_sqlite_writer(cluster, "web-1", "r0h1")
    wait_for_progress(cluster, "web-0")
    drain = cluster.spawn("drain", "--rack", 0)
    create_verifier(cluster, "web-2", "r1h0")
    assert drain.wait(TIMEOUT_SECONDS) == 0
    cluster.run("host", "uncordon", "r0h0", "r0h1")
    for name, host in (("disk", "r0h0"), ("web-2", "r0h1")):
        cluster.run("migrate", name, "--to", host)
    for name in ("web-0", "web-1", "web-2"):
        wait_for_progress(cluster, name)
    assert count_backend_ports(cluster) == 2 * CHANNEL_COUNT + 2

    cluster.kill("r0h1")
    wait_for_progress(cluster, "web-0")
    cluster.run("host", "fence", "r0h1")
    wait_for_output(cluster, "disk", "freed the disk of web-2; disks: 2")
    wait_until(lambda: count_backend_ports(cluster) == CHANNEL_COUNT + 2, "the ports are closed")

    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")
    wait_for_error(cluster, "web-0", "the backend disk is gone")
    wait_for_error(cluster, "web-1", "the backend disk is gone")


@pytest.mark.parametrize("host", ["r0h0", "r0h1"])
def test_end_of_either_process_closes_its_channels(shared_cluster, host):
    create_backend(shared_cluster, "r0h0")
    wait_until(lambda: count_backend_ports(shared_cluster) == 1, "the backend listens")
    backend_pid, = list_runners(shared_cluster, "r0h0")
    create_verifier(shared_cluster, "web-0", host)
    wait_for_progress(shared_cluster, "web-0")
    verifier_pid, = set(list_runners(shared_cluster, host)) - {backend_pid}
    os.kill(verifier_pid, signal.SIGKILL)
    wait_for_output(shared_cluster, "disk", "freed the disk of web-0; disks: 0")

    create_sqlite_writer(shared_cluster, "web-1", host)
    wait_for_progress(shared_cluster, "web-1")
    os.kill(backend_pid, signal.SIGKILL)
    wait_for_error(shared_cluster, "web-1", "the backend disk has closed the channel")


def test_backend_refuses_other_names_and_reuses_its_memory(shared_cluster):
    """The backend has memory for two disks."""
    create_backend(shared_cluster, "r0h0", memory="12MiB")
    create_verifier(shared_cluster, "stranger", "r0h1")
    wait_for_error(shared_cluster, "stranger", "has closed the channel")
    assert "refused stranger: its name does not match" in read_console(shared_cluster, "disk")
    for index in range(5):
        create_verifier(shared_cluster, f"web-{index}", "r0h1")
        wait_for_output(shared_cluster, f"web-{index}", "verified")
        shared_cluster.run("vm", "destroy", f"web-{index}")
        wait_for_output(shared_cluster, "disk", f"freed the disk of web-{index}; disks: 0")


def offer_channel(guest, first_ref, depth):
    port = guest.call("bind", remote="disk", remote_port=1)["port"]
    guest.call("write_memory", address=8 * port, hex=struct.pack("II", first_ref, depth).hex())
    guest.call("notify", port=port)
    return port


def test_backend_refuses_invalid_offers_and_keeps_pages_that_a_peer_maps(shared_cluster):
    create_backend(shared_cluster, "r0h0")
    wait_until(lambda: count_backend_ports(shared_cluster) == 1, "the backend listens")
    guest = shared_cluster.create_guest("web-api", "r0h1")
    refs = [guest.call("grant", remote="disk", page=page, writable=True)["ref"]
            for page in range(3)]
    for first_ref, depth in ((2, 0), (2, 33), (2, 2**32 - 1), (2, 2), (2**32 - 1, 1)):
        port = offer_channel(guest, first_ref, depth)
        wait_until(lambda: guest.call("get_port", port=port)["state"] == "unbound", "it is refused")
        guest.call("close", port=port)

    port = offer_channel(guest, 2, 1)
    ring_ref = wait_until(lambda: int.from_bytes(bytes.fromhex(guest.call(
        "read_memory", address=2 * 4096 + 4 * 32, length=4)["hex"]), "little"), "it is set up")
    handle = guest.call("map", remote="disk", ref=ring_ref)["handle"]
    guest.call("close", port=port)
    for ref in refs:
        wait_until(lambda: guest.request("revoke", ref=ref)["ok"], "the backend has unmapped it")
    assert read_console(shared_cluster, "disk").endswith("to web-api; disks: 1\n")
    guest.call("unmap", handle=handle)
    wait_until(lambda: read_console(shared_cluster, "disk").endswith("disks: 0\n"), "it is freed")


def test_ciphertext_depends_on_the_disk_and_the_block(shared_cluster):
    create_native_vm(shared_cluster, "checker", "cipher-checker", memory="8MiB")
    wait_for_success(shared_cluster, "checker")
