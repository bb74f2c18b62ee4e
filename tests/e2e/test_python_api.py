"""The Python client's public methods reach every RPC and every guest operation."""

import importlib
import platform
from datetime import timedelta

import pytest

from harness import BIN_DIRECTORY, MEBIBYTE, wait_until


@pytest.fixture
def used_names(api, monkeypatch):
    """Collects the path of each RPC that succeeds, and each guest operation that is sent."""
    names = set()

    def wrap_method(owner, name, list_names):
        original = getattr(owner, name)

        def call_and_record(self, *arguments):
            result = original(self, *arguments)
            names.update(list_names(*arguments))
            return result

        monkeypatch.setattr(owner, name, call_and_record)

    def list_call_names(_address, method, request, *_):
        is_guest_call = method == "Cutover/CallGuest"
        return [f"/cutover.v1.{method}", *([request.call.operation] if is_guest_call else [])]

    for name in ("call_host", "call_host_until_cancelled", "open_stream"):
        wrap_method(api.connection.Connection, name, list_call_names)
    wrap_method(api.connection.Connection, "call_method",
                lambda *arguments: list_call_names(None, *arguments))
    wrap_method(importlib.import_module("cutover_client.guest_session").GuestStream, "write_batch",
                lambda batch: [call.operation for call in batch.calls])
    return names


def check_guests(api, client):
    with client.open_guest("web") as web, client.open_guest("disk") as disk:
        offers = [disk.allocate_port("web") for _ in range(2)]
        port = web.bind_port("disk", offers[0])
        web.rebind_port(port, "disk", offers[1])
        assert web.get_port(port) == api.Port("bound", "disk", offers[1], bind_count=2)
        disk.mask_port(offers[1])
        web.notify_port(port)
        assert disk.take_pending(timeout_seconds=0.01) == []
        assert client.list_channels("disk") == [
            api.Channel(offers[0], False, "web", None, is_pending=False, is_masked=False),
            api.Channel(offers[1], True, "web", port, is_pending=True, is_masked=True)]
        disk.unmask_port(offers[1])
        assert disk.take_pending() == [offers[1]]
        web.close_port(port)
        with pytest.raises(api.GuestError) as error:
            disk.notify_port(offers[1])
        assert error.value.code == "port_not_bound"

        disk.write_memory(0, bytes(range(256)) * 4096)
        ref = disk.grant_page("web", page=1, writable=True)
        handle = web.map_grant("disk", ref)
        web.write_grant(handle, 1, b"\xff")
        assert web.read_grant(handle, 0, 3) == disk.read_memory(4096, 3) == b"\x00\xff\x02"
        web.unmap_grant(handle)
        disk.revoke_grant(ref)

        client.destroy_vm("disk")
        with pytest.raises(api.CutoverError) as error:
            disk.take_pending()
        assert error.value.code == "NOT_FOUND"


def check_native_guest(client):
    client.create_vm("counter", "r0h0", 4 * MEBIBYTE, image=BIN_DIRECTORY.parent / "guests/counter",
                     arguments=["2", "200"])
    chunks = client.read_console("counter")
    output = next(chunks).data
    assert client.migrate_vm("counter", "r1h0").has_moved
    for chunk in chunks:
        output += chunk.data
    assert output.decode().splitlines() == [f"line {index}" for index in range(200)]
    assert chunk.exit == client.get_vm("counter").exit
    assert [(vm.name, vm.exit.status) for vm in client.list_vms(states=["exited"])] == [
        ("counter", 0)]
    # This image is too large for one request.
    client.create_vm("checker", "r0h0", 8 * MEBIBYTE,
                     image=BIN_DIRECTORY.parent / "guests/cipher-checker")
    assert list(client.read_console("checker"))[-1].exit.status == 0
    client.destroy_vm("checker")


def check_drain(api, client):
    with client.open_guest("web") as web:
        web.write_memory(0, b"\x01" * MEBIBYTE)
    assert client.plan_drain(["r0h0"]).fits
    drain_id = client.start_drain(["r0h0"], settings=api.DrainSettings(
        bandwidth_bytes_per_second=64 << 10, max_aborts=5, abort_window=timedelta(minutes=1)))
    wait_until(lambda: [transfer for transfer in client.get_drain(drain_id).hosts[0].transfers
                        if transfer.bottleneck == "limit"], "the limit is the bottleneck")
    client.update_drain(drain_id, api.DrainSettings(bandwidth_bytes_per_second=0))
    assert list(client.watch_drain(drain_id))[-1].state == api.DrainState.COMPLETED
    assert [drain.id for drain in client.list_drains()] == [drain_id]
    attempt = wait_until(lambda: client.get_vm_history("web"), "the attempt is recorded")[-1]
    assert client.get_drain_report(drain_id).attempts[-1].epoch == attempt.epoch
    breakdown = client.get_drain_report(drain_id, host_bytes_per_second=MEBIBYTE).time_breakdown
    assert breakdown.limit.total_seconds() == pytest.approx(1, rel=0.1)
    assert sum([*breakdown.sending.values(), *breakdown.waiting.values()]) == pytest.approx(1)
    assert [(host.host, host.finish) for host in breakdown.last_hosts] == [
        ("r0h0", breakdown.finish.max)]
    assert (attempt.source, attempt.destination) == ("r0h0", client.get_vm("web").host)
    assert client.get_host_status("r0h0").safe_to_reboot


def check_rollout(api, client):
    client.create_vm("cache", "r1h0", MEBIBYTE)
    settings = api.RolloutSettings(canary_count=0)
    plan = client.plan_rollout(racks=[1], settings=settings)
    assert (plan.fits, sorted(plan.hosts)) == (True, ["r1h0", "r1h1"])
    rollout_id = client.start_rollout(racks=[1], settings=settings)
    client.pause_rollout()
    assert client.get_rollout().state == "paused"
    client.resume_rollout()
    assert list(client.watch_rollout(rollout_id))[-1].has_succeeded
    assert client.get_rollout_report().vms["cache"].move_count > 0
    assert client.start_rollout(["r1h0"]) == rollout_id + 1
    client.cancel_rollout()
    assert client.get_rollout().state == "cancelled"


def check_hosts(api, client, cluster):
    client.cordon_hosts(racks=[1])
    assert [host.is_cordoned for host in client.list_hosts(["r0h1"], [1])] == [False, True, True]
    client.uncordon_hosts(["r0h0"], racks=[1])
    client.create_vm("victim", "r0h0", MEBIBYTE)
    with pytest.raises(api.CutoverError, match="still answers"):
        client.fence_host("r0h0")
    cluster.kill("r0h0")
    client.fence_host("r0h0")
    assert [vm.name for vm in client.list_vms(racks=[0], states=["lost"])] == ["victim"]
    with pytest.raises(api.CutoverError, match="is lost"):
        client.open_guest("victim")
    client.destroy_vm("victim")
    client.remove_hosts(["r0h0"])
    assert [host.name for host in client.list_hosts(racks=[0])] == ["r0h1"]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="native guests need x86-64")
def test_client_covers_every_rpc_and_guest_operation(api, api_methods, used_names, cluster):
    with api.Client(cluster.directory) as client:
        assert client.create_vm("web", "r0h0", MEBIBYTE) == client.get_vm("web")
        client.create_vm("disk", "r1h0", MEBIBYTE)
        assert [vm.name for vm in client.list_vms(racks=[1])] == ["disk"]
        assert client.update_vm("web", labels={"tier": "1"}).labels == {"tier": "1"}
        assert not client.cancel_migration("web")
        assert client.rebalance(dry_run=True).moves == client.rebalance().moves == ()
        assert client.create_vm("placed", memory_bytes=MEBIBYTE).host in ("r0h1", "r1h1")
        client.destroy_vm("placed")
        check_guests(api, client)
        check_native_guest(client)
        check_drain(api, client)
        check_hosts(api, client, cluster)
        check_rollout(api, client)
    operations = set(api.GuestCall.Operation.values()) - {api.GuestCall.OPERATION_UNSPECIFIED}
    assert (set(api_methods) | operations) - used_names == set(), "add these to the client"


def test_bad_arguments_raise_errors_that_name_them(api, shared_cluster):
    with api.Client(shared_cluster.directory) as client:
        client.create_vm("web", "r0h0", MEBIBYTE)
        for call, expected_code, expected_text in (
                (lambda: client.create_vm("web", "r0h1", MEBIBYTE), "ALREADY_EXISTS", "web"),
                (lambda: client.create_vm("db", "r9h9", MEBIBYTE), "NOT_FOUND", "r9h9"),
                (lambda: client.create_vm("db", "r0h0", 1000), "INVALID_ARGUMENT", "1000"),
                (lambda: client.create_vm("db", "r0h0", MEBIBYTE, image=__file__),
                 "INVALID_ARGUMENT", "ELF"),
                (lambda: client.open_guest("db"), "NOT_FOUND", "db"),
                (lambda: client.migrate_vm("web", "r9h9"), "NOT_FOUND", "r9h9"),
                (lambda: client.cordon_hosts(racks=[7]), "NOT_FOUND", "rack 7"),
                (lambda: next(client.read_console("web")), "FAILED_PRECONDITION", "no console")):
            with pytest.raises(api.CutoverError, match=expected_text) as error:
                call()
            assert error.value.code == expected_code
        with client.open_guest("web") as web:
            with pytest.raises(ValueError, match="1048577 bytes"):
                web.write_memory(0, bytes(MEBIBYTE + 1))
            assert web.read_memory(0, 1) == b"\0"
