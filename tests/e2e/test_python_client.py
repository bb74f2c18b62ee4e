"""The Python client and its example, built as a user would, against real hosts."""

import argparse
import dataclasses
import datetime
import importlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress

import pytest

from drain_harness import SLOW, wait_for_report
from harness import (CUTOVER, SOURCE_DIRECTORY, TIMEOUT_SECONDS, fill_memory, read_memory,
                     wait_until)

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "clients/python"


def test_client_controls_a_drain_after_its_first_endpoint_dies(api, cluster):
    fill_memory(cluster.create_guest("web", "r1h0"), 1)
    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")
    with api.Client(cluster.directory) as client:
        client.cordon_hosts(["r1h1"])
        (move,) = wait_until(lambda: client.plan_drain(["r1h0"]).moves, "web is planned")
        assert (move.vm, move.destination) == ("web", "r0h1")

        slow = api.DrainSettings(bandwidth_bytes_per_second=64 << 10)
        cancelled_id = client.start_drain(["r1h0"], settings=slow)
        client.pause_drain(cancelled_id)
        assert client.get_drain(cancelled_id).state == api.DrainState.PAUSED
        client.resume_drain(cancelled_id)
        client.cancel_drain(cancelled_id)
        assert client.get_drain(cancelled_id).state == api.DrainState.CANCELLED

        drain_id = client.start_drain(racks=[1], settings=slow)
        client.update_drain(drain_id, api.DrainSettings(bandwidth_bytes_per_second=0))
        *_, drain = client.watch_drain(drain_id)
        assert [host.safe_to_reboot for host in drain.hosts] == [True, True]
        assert [(vm.name, vm.host) for vm in client.list_vms()] == [("web", "r0h1")]

        with pytest.raises(api.CutoverError, match="r9h9") as error:
            client.start_drain(["r9h9"])
        assert error.value.code == "NOT_FOUND"


def test_late_migrate_request_does_not_move_a_vm_that_has_returned(api, cluster):
    messages = importlib.import_module("cutover.v1.api_pb2")
    cluster.create_vm("web", "r0h0")
    with closing(api.connection.Connection(cluster.directory, TIMEOUT_SECONDS)) as connection:
        reply = connection.call_method(
            "Cutover/GetVm", messages.GetVmRequest(name="web"), messages.GetVmReply)
        request = messages.MigrateVmRequest(
            id=reply.vm.spec.id, destination="r0h1", max_epoch=reply.vm.epoch)
        connection.call_method("Cutover/MigrateVm", request, messages.MigrateVmReply)
        wait_until(lambda: cluster.get_vm("web")["state"] == "running", "the move is recorded")
        cluster.run("migrate", "web", "--to", "r0h0")
    # The refusal is UNAVAILABLE, which the connection retries until its timeout.
    with closing(api.connection.Connection(cluster.directory, 1)) as connection:
        with pytest.raises(api.CutoverError):
            connection.call_method("Cutover/MigrateVm", request, messages.MigrateVmReply)
    assert cluster.get_vm("web")["host"] == "r0h0"


def test_old_destroyed_vms_are_retired_and_their_ids_stay_used(api, start_cluster):
    cluster = start_cluster("--racks", "1", "--hosts-per-rack", "1")
    messages = importlib.import_module("cutover.v1.api_pb2")
    thread_count = 32

    def connect():
        return closing(api.connection.Connection(cluster.directory, TIMEOUT_SECONDS))

    def create_vm(connection, vm_id):
        spec = {"id": vm_id, "name": f"vm{vm_id}", "memory_bytes": 4096}
        request = messages.CreateVmRequest(spec=spec, host="r0h0")
        connection.call_method("Cutover/CreateVm", request, messages.CreateVmReply)

    def create_and_destroy_vms(vm_ids):
        with connect() as connection:
            for vm_id in vm_ids:
                create_vm(connection, vm_id)
                request = messages.DestroyVmRequest(id=vm_id)
                connection.call_method("Cutover/DestroyVm", request, messages.DestroyVmReply)

    def get_lookup_error(connection, vm_id):
        with pytest.raises(api.CutoverError) as error:
            request = messages.GetVmRequest(id=vm_id)
            connection.call_method("Cutover/GetVm", request, messages.GetVmReply)
        return str(error.value)

    create_and_destroy_vms([1])
    with ThreadPoolExecutor(thread_count) as pool:
        shares = [range(4097 + first, 8192, thread_count) for first in range(thread_count)]
        list(pool.map(create_and_destroy_vms, shares))
    # A multiple of 4,096 starts a pass, which keeps the latest 4,096 records.
    create_and_destroy_vms([8192])
    with connect() as connection:
        wait_until(lambda: get_lookup_error(connection, 1) == "VM 0000000000000001 was destroyed",
                   "only the first VM's id is left")
        assert get_lookup_error(connection, 4097) == "VM vm4097 was destroyed"
        with pytest.raises(api.CutoverError, match="has been used before"):
            create_vm(connection, 1)
        create_vm(connection, 1025)


def start_patch(library_directory, cluster, *reboot_command):
    return cluster.spawn(
        CLIENT_DIRECTORY / "examples/patch_fleet.py", "--cluster", cluster.directory, "--",
        *(reboot_command or (CUTOVER, "cluster", "restart")), program=sys.executable,
        environment={"PYTHONPATH": os.fspath(library_directory)})


def test_example_stops_at_a_source_that_restarts_with_vms(library_directory, cluster):
    cluster.limit_bandwidth("r0h0", "64KiB/s")
    fill_memory(cluster.create_guest("web", "r0h0", "8MiB"), 8)
    patch = start_patch(library_directory, cluster)
    wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
    cluster.run("cluster", "restart", "r0h0")

    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert "lost 1 VMs: web" in patch.stderr.read() and "patched" not in patch.stdout.read()


def test_example_names_the_deadline_of_an_earlier_drain(library_directory, cluster):
    fill_memory(cluster.create_guest("web", "r0h0", "8MiB"), 8)
    wait_for_report(cluster, "r0h0", 1)
    cluster.run("drain", "--rack", 0, "--deadline", "2s", *SLOW, expected_status=1)
    assert "would miss the deadline" in start_patch(library_directory, cluster).stderr.read()


def test_example_skips_a_retired_host_once_it_is_removed(library_directory, cluster):
    cluster.kill("r0h1")
    cluster.run("host", "fence", "r0h1")
    assert "host remove r0h1" in start_patch(library_directory, cluster).stderr.read()
    cluster.run("host", "remove", "r0h1")

    assert start_patch(library_directory, cluster).wait(TIMEOUT_SECONDS) == 0
    assert "r0h1" not in cluster.get_hosts()


def test_example_patches_every_rack(library_directory, cluster):
    old_hosts = cluster.get_hosts()
    guests = [cluster.create_guest(f"vm-{host}", host) for host in old_hosts]
    contents = [fill_memory(guest, 1) for guest in guests]

    patch = start_patch(library_directory, cluster)
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()

    for name, host in cluster.get_hosts().items():
        assert host["state"] == "ready" and host["incarnation"] > old_hosts[name]["incarnation"]
    assert [read_memory(guest, len(contents[0])) for guest in guests] == contents


def test_example_uncordons_no_host_whose_reboot_is_still_to_come(library_directory, cluster):
    # It only orders the reboot. The daemons then restart for another reason.
    patch = start_patch(library_directory, cluster, "sh", "-c", 'echo "ordered $0"')
    assert "ordered" in "".join(patch.stdout.readline() for _ in range(5))
    with suppress(subprocess.TimeoutExpired):
        patch.wait(10)
    for host in ("r0h0", "r0h1"):
        cluster.run("cluster", "restart", host)

    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert cluster.get_hosts()["r0h0"]["cordoned"] and "patched" not in patch.stdout.read()


def test_example_reboots_no_host_that_answers_with_a_vm(api, cluster, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(CLIENT_DIRECTORY / "examples")
    patch_fleet = importlib.import_module("patch_fleet")
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "r0h0")
    arguments = argparse.Namespace(cluster=cluster.directory, restart_only=True, reboot_timeout=3,
                                   reboot_command=["sh", "-c", f"touch {tmp_path}/$0"])

    with pytest.raises(patch_fleet.PatchError, match="not safe to reboot"):
        patch_fleet.reboot_host("r0h0", arguments)
    assert not (tmp_path / "r0h0").exists()


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_example_takes_only_the_uptime_as_proof_of_a_remote_reboot(api, cluster, monkeypatch,
                                                                   has_rebooted):
    monkeypatch.syspath_prepend(CLIENT_DIRECTORY / "examples")
    patch_fleet = importlib.import_module("patch_fleet")
    monkeypatch.setattr(patch_fleet, "is_local", lambda status: False)
    with api.Client(cluster.directory) as client:
        client.cordon_hosts(["r0h0"])
        status = client.get_host_status("r0h0")
    assert 0 < status.machine_uptime.total_seconds() <= time.clock_gettime(time.CLOCK_BOOTTIME)
    if has_rebooted:
        monkeypatch.setattr(patch_fleet, "poll_host", lambda client, name: dataclasses.replace(
            status, machine_uptime=datetime.timedelta(milliseconds=1)))
    arguments = argparse.Namespace(
        cluster=cluster.directory, restart_only=False,
        reboot_timeout=TIMEOUT_SECONDS if has_rebooted else 3,
        reboot_command=[CUTOVER, "cluster", "restart", "--cluster", cluster.directory])

    with nullcontext() if has_rebooted else pytest.raises(patch_fleet.PatchError, match="reboot"):
        patch_fleet.reboot_host("r0h0", arguments)
