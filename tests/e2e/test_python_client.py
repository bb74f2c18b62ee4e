"""The Python client, built as a user would, against real hosts."""

import importlib
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness import TIMEOUT_SECONDS, fill_memory, wait_until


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


def test_host_status_has_the_uptime_of_the_machine(api, shared_cluster):
    with api.Client(shared_cluster.directory) as client:
        uptime = client.get_host_status("r0h0").machine_uptime
    assert 0 < uptime.total_seconds() <= time.clock_gettime(time.CLOCK_BOOTTIME)
