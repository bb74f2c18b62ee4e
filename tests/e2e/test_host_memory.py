"""No VM, arrival or client takes the memory that a host needs to keep its VMs."""

import json
import signal

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, is_running, read_memory, wait_until
from limits_harness import (COUNTER_IMAGE, disable_overcommit, enter_cgroup, fill_host,
                            limit_memory, needs_native_guests, open_channels, start_calls)

GRANT_COUNT = 600_000
# Unknown fields of 2 bytes, which take about 100 MiB once parsed.
SHORT_FIELDS_REQUEST = b"\x7a\x00" * 1_500_000


@pytest.fixture
def strict_cluster(start_cluster):
    """Hosts r0h0, which does not overcommit its memory, and r0h1."""
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "1GiB")
    disable_overcommit(cluster, "r0h0")
    return cluster


@needs_native_guests
@pytest.mark.parametrize("is_native_first", [False, True])
def test_admission_counts_the_unwritten_pages_of_both_kinds_of_guest(strict_cluster,
                                                                     is_native_first):
    first, second = ((), ("--image", COUNTER_IMAGE))[::-1 if is_native_first else 1]
    creation = ("vm", "create", "--host", "r0h0", "--memory", "320MiB")
    with enter_cgroup(strict_cluster.get_pid("r0h0"), "memory") as cgroup:
        (cgroup / "memory.limit_in_bytes").write_text(str(512 * MEBIBYTE))
        strict_cluster.run(*creation, "first", *first)
        assert "memory.limit_in_bytes" in strict_cluster.run(
            *creation, "second", *second, expected_status=1).stderr


def test_destination_rejects_an_arrival_for_which_its_cgroup_no_longer_has_room(strict_cluster):
    cluster = strict_cluster
    cluster.limit_bandwidth("r0h1", "1MiB/s")
    web = cluster.create_guest("web", "r0h1", "256MiB")
    contents = fill_memory(web, 96)
    with enter_cgroup(cluster.get_pid("r0h0"), "memory") as cgroup:
        (cgroup / "memory.limit_in_bytes").write_text(str(400 * MEBIBYTE))
        migration = cluster.spawn("migrate", "web", "--to", "r0h0", "--json")
        wait_until(lambda: cluster.read_metrics("r0h0")['cutover_vms{residency="incoming"}'],
                   "r0h0 has admitted the VM")
        (cgroup / "memory.limit_in_bytes").write_text(str(240 * MEBIBYTE))
        assert "memory.limit_in_bytes" in migration.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert read_memory(web, MEBIBYTE) == contents[:MEBIBYTE]
    assert cluster.get_vm("web")["host"] == "r0h1"


def test_pages_that_have_arrived_count_once(strict_cluster):
    cluster = strict_cluster
    cluster.limit_bandwidth("r0h1", "64MiB/s")
    web = cluster.create_guest("web", "r0h1", "128MiB")
    contents = fill_memory(web, 128)
    with enter_cgroup(cluster.get_pid("r0h0"), "memory") as cgroup:
        (cgroup / "memory.limit_in_bytes").write_text(str((128 + 64 + 24) * MEBIBYTE))
        cluster.run("migrate", "web", "--to", "r0h0")
        assert read_memory(web, MEBIBYTE) == contents[:MEBIBYTE]


def format_requests(*requests):
    return "".join(json.dumps(request) + "\n" for request in requests)


def make_grants(cluster, vm):
    """Return the count of `GRANT_COUNT` grants that succeeded. Any other must be `table_full`."""
    request = format_requests({"op": "grant", "remote": vm, "page": 0, "writable": True})
    cluster.run("guest", vm, input_text=request)
    guest = cluster.open_guest(vm)
    guest.call("read_memory", address=0, length=1)
    # While etcd answers, each grant waits for it to resolve `remote`. Otherwise it waits for the
    # remote VM's host, so the VM names itself.
    cluster.send_signal("etcd0", signal.SIGSTOP)
    try:
        output, _ = guest.process.communicate(request * GRANT_COUNT, TIMEOUT_SECONDS)
    finally:
        cluster.send_signal("etcd0", signal.SIGCONT)
    assert output.count('"ref"') + output.count('"table_full"') == GRANT_COUNT
    return output.count('"ref"')


def test_full_host_keeps_its_vms_at_every_limit_and_recovers(strict_cluster, tmp_path):
    cluster = strict_cluster
    for name in ("granter0", "granter1", "granter2"):
        assert make_grants(cluster, cluster.create_vm(name, "r0h1")) == GRANT_COUNT
    resident = cluster.create_guest("resident", "r0h0")
    contents = fill_memory(resident, 1)
    requests_path = tmp_path / "requests"
    requests_path.write_text(format_requests(
        {"op": "take_pending", "timeout_ms": 3000},
        {"op": "write_memory", "address": 0, "hex": "ab" * MEBIBYTE},
        {"op": "read_memory", "address": 0, "length": MEBIBYTE}))

    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 256):
        cluster.create_vm("placeholder", "r0h0", "8MiB")
        tenant = fill_host(cluster, "r0h0", "RLIMIT_DATA")
        cluster.run("vm", "destroy", "placeholder")
        cluster.run("drain", "r0h1", "--detach")
        clients = [start_calls(cluster, tenant, requests_path) for _ in range(100)]
        wait_until(lambda: any(client.poll() == 0 for client in clients), "a client has finished")
        assert is_running(cluster.get_pid("r0h0"))
        cluster.stop_processes()
        wait_until(lambda: "RLIMIT_DATA" in cluster.read_log("r0h1"), "r0h0 has refused a VM")
        assert 0 < make_grants(cluster, tenant) < GRANT_COUNT
        assert read_memory(cluster.open_guest("resident"), MEBIBYTE) == contents
    cluster.run("drain", "r0h1")
    assert {vm["state"] for vm in cluster.run_json("vm", "list")} == {"running"}


@pytest.mark.parametrize("connection_count, call_count, request_bytes", [
    (60, 2, b"\x0a\x80\x80\xc0\x01" + b"x" * 3 * MEBIBYTE),
    (1, 4, SHORT_FIELDS_REQUEST),
    (650, 1, b""),
], ids=["large_requests", "short_fields", "connections"])
def test_full_host_survives_a_flood(strict_cluster, connection_count, call_count, request_bytes):
    cluster = strict_cluster
    resident = cluster.create_guest("resident", "r0h0")
    contents = fill_memory(resident, 1)
    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 64):
        with open_channels(cluster, "r0h0", connection_count) as channels:
            calls = [channel.unary_unary("/cutover.v1.Cutover/FindLocalVm").future(
                request_bytes, timeout=TIMEOUT_SECONDS) for channel in channels * call_count]
            assert grpc.StatusCode.DEADLINE_EXCEEDED not in {call.code() for call in calls}
        assert is_running(cluster.get_pid("r0h0"))
    assert read_memory(resident, MEBIBYTE) == contents


def test_large_request_is_refused_just_after_a_limit_is_lowered(strict_cluster):
    cluster = strict_cluster
    pid = cluster.get_pid("r0h0")
    with open_channels(cluster, "r0h0", 1) as (channel,):
        find_local_vm = channel.unary_unary("/cutover.v1.Cutover/FindLocalVm")

        def is_charge_accepted():
            assert is_running(pid)
            # Charged as 50 MiB, which a host with 64 MiB to spare refuses.
            call = find_local_vm.future(SHORT_FIELDS_REQUEST[:400_000], timeout=TIMEOUT_SECONDS)
            return call.code() == grpc.StatusCode.OK

        for _ in range(8):
            wait_until(is_charge_accepted, "the host has measured its memory without the limit")
            with limit_memory(pid, "RLIMIT_DATA", 64):
                call = find_local_vm.future(SHORT_FIELDS_REQUEST, timeout=TIMEOUT_SECONDS)
                assert call.code() not in (grpc.StatusCode.OK, grpc.StatusCode.DEADLINE_EXCEEDED)
        wait_until(is_charge_accepted, "the host serves large requests again")
