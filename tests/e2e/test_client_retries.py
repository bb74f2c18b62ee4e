"""What both clients report when a host refuses a call, or its connection breaks."""

import importlib
import itertools
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from harness import TIMEOUT_SECONDS, Guest, fill_memory, wait_until
from partition_harness import Handoff, run_in_namespace
from proxy_harness import CallError
from test_late_commands import open_channel
from test_native_guests import GUEST_DIRECTORY

REFUSAL_CODES = ["UNAUTHENTICATED", "RESOURCE_EXHAUSTED"]


def create_refusing_hook(code, is_refused=lambda host: True):
    def refuse_call(host, request, forward):
        if is_refused(host):
            raise CallError(code)
        return forward(request)

    return refuse_call


def refuse_probes(fleet, code):
    fleet.hooks.update(FindLocalVm=create_refusing_hook(code), GetVm=create_refusing_hook(code))


def get_error_code(api, function, *arguments):
    with pytest.raises(api.CutoverError) as error:
        function(*arguments)
    return error.value.code


@pytest.fixture
def client(api, proxied_fleet):
    with api.Client(proxied_fleet.directory) as instance:
        yield instance


def test_vm_channels_follows_a_vm_that_moves_during_the_command(shared_cluster, proxied_fleet):
    shared_cluster.create_guest("web", "r0h0").call("allocate_port", remote="web")

    def move_vm_first(host, request, forward):
        if host == "r0h0":
            shared_cluster.run("migrate", "web", "--to", "r0h1")
        return forward(request)

    proxied_fleet.hooks["ListChannels"] = move_vm_first
    channel, = json.loads(proxied_fleet.run("vm", "channels", "web", "--json").stdout)
    assert (channel["port"], channel["remote_host"]) == (1, "r0h1")


@pytest.mark.parametrize("code", REFUSAL_CODES)
def test_refused_repeat_of_a_command_gives_an_unknown_result(api, proxied_fleet, client, code):
    request_ids = set()

    def refuse_repeats(host, request, forward):
        request_id = proxied_fleet.messages.SetCordonRequest.FromString(request).request_id
        if request_id in request_ids:
            raise CallError(code)
        request_ids.add(request_id)
        forward(request)
        raise CallError("UNAVAILABLE", is_answer=False)

    proxied_fleet.hooks["SetCordon"] = refuse_repeats
    result = proxied_fleet.run("host", "cordon", "r0h0", expected_status=1)
    assert "the result is unknown" in result.stderr
    assert get_error_code(api, client.cordon_hosts, ["r0h1"]) == "UNKNOWN"


def test_refusal_of_a_reissued_command_says_that_a_part_was_applied(api, proxied_fleet, client):
    prefix = "the command has changed only some of its hosts: "
    errors_by_id = {}

    def supersede_and_then_refuse(_host, request, _forward):
        request_id = proxied_fleet.messages.SetCordonRequest.FromString(request).request_id
        errors = (("OUT_OF_RANGE", f"{prefix}superseded"), ("NOT_FOUND", "no host is named r0h0"))
        raise CallError(*errors_by_id.setdefault(request_id, errors[len(errors_by_id) % 2]))

    proxied_fleet.hooks["SetCordon"] = supersede_and_then_refuse
    result = proxied_fleet.run("host", "cordon", "r0h0", expected_status=1)
    assert f"{prefix}no host is named r0h0" in result.stderr
    assert get_error_code(api, client.cordon_hosts, ["r0h0"]) == "ABORTED"


def test_python_sends_a_slow_fence_to_three_hosts(api, proxied_fleet):
    def answer_nothing(host, _request, _forward):
        hosts.add(host)
        proxied_fleet.has_ended.wait()
        return b""

    hosts = set()
    proxied_fleet.hooks.update(GetHostStatus=create_refusing_hook("UNAVAILABLE"),
                               FenceHost=answer_nothing)
    with api.Client(proxied_fleet.directory, timeout_seconds=8) as client:
        assert get_error_code(api, client.fence_host, "r0h0") == "DEADLINE_EXCEEDED"
    assert len(hosts) <= 3 < len(proxied_fleet.proxies)


def test_fence_of_another_generation_is_not_bad_input(proxied_fleet):
    proxied_fleet.hooks.update(GetHostStatus=create_refusing_hook("UNAVAILABLE"),
                               FenceHost=create_refusing_hook("OUT_OF_RANGE"))
    assert "scripted error" in proxied_fleet.run("host", "fence", "r0h0", expected_status=1).stderr


def test_python_repeats_a_creation_with_a_new_id(proxied_fleet, client):
    vm_ids = []

    def refuse_first_id(_host, request, forward):
        vm_ids.append(proxied_fleet.messages.CreateVmRequest.FromString(request).spec.id)
        if len(vm_ids) == 1:
            raise CallError("UNAVAILABLE", "the directory (etcd) is recovering, so try again")
        return forward(request)

    proxied_fleet.hooks["CreateVm"] = refuse_first_id
    vm_id = client.create_vm("web", "r0h0", 1 << 20).id
    assert vm_ids[0] != vm_id and vm_ids[1:] == [vm_id]


def test_refused_poll_of_a_recorded_drain_gives_an_unknown_result(proxied_fleet):
    proxied_fleet.hooks["GetDrains"] = create_refusing_hook("UNAUTHENTICATED")
    result = proxied_fleet.run("drain", "r0h0", "--detach", expected_status=1)
    assert "the result is unknown" in result.stderr


def test_commands_pass_over_overloaded_endpoints(shared_cluster, proxied_fleet, client):
    for method in ("GetLogSegment", "SetCordon", "ListVms"):
        proxied_fleet.hooks[method] = create_refusing_hook(
            "RESOURCE_EXHAUSTED", lambda host: host != "r1h1")
    # The CLI shuffles its endpoints.
    for _ in range(4):
        proxied_fleet.run("host", "cordon", "r0h0")
        proxied_fleet.run("vm", "list")
    client.cordon_hosts(["r0h1"])
    assert all(shared_cluster.get_hosts()[host]["cordoned"] for host in ("r0h0", "r0h1"))


def test_watch_drain_outlasts_overloaded_endpoints(proxied_fleet, client):
    drain_id, call_counter = client.start_drain(["r0h0"]), itertools.count()
    proxied_fleet.hooks["GetDrains"] = create_refusing_hook(
        "RESOURCE_EXHAUSTED", lambda host: next(call_counter) < 8)
    assert list(client.watch_drain(drain_id))[-1].has_ended


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_guest_call_waits_while_its_probes_meet_a_limit(
        shared_cluster, proxied_fleet, client, client_kind):
    other = shared_cluster.create_guest("web", "r0h0")
    offered_port = other.call("allocate_port", remote="web")["port"]
    refusal_counter, has_refused = itertools.count(), threading.Event()

    def refuse_call(*_):
        if next(refusal_counter) >= 20:
            has_refused.set()
        raise CallError("RESOURCE_EXHAUSTED")

    if client_kind == "cli":
        guest = Guest(shared_cluster.spawn("guest", "web", "--cluster", proxied_fleet.directory))
        guest.call("get_port", port=1)
    else:
        guest = client.open_guest("web")

    def take_pending():
        try:
            if client_kind == "python":
                return guest.take_pending(TIMEOUT_SECONDS)
            return guest.call("take_pending", timeout_ms=TIMEOUT_SECONDS * 1000)["ports"]
        finally:
            has_refused.set()

    proxied_fleet.hooks.update(FindLocalVm=refuse_call, GetVm=refuse_call)
    with ThreadPoolExecutor(1) as pool:
        ports = pool.submit(take_pending)
        assert has_refused.wait(TIMEOUT_SECONDS)
        proxied_fleet.hooks.clear()
        bound_port = other.call("bind", remote="web", remote_port=offered_port)["port"]
        assert ports.result() == [bound_port]


def test_refused_probe_does_not_hide_a_started_guest_call(
        api, shared_cluster, proxied_fleet, client):
    shared_cluster.create_vm("web", "r0h0")

    def refuse_probes_after_second_call(host, requests, forward):
        first_batch = next(requests)
        if proxied_fleet.messages.GuestCallBatch.FromString(first_batch).confirmed_sequence == 0:
            yield next(forward(iter([first_batch])))
            raise CallError("UNAVAILABLE")
        refuse_probes(proxied_fleet, "UNAUTHENTICATED")
        proxied_fleet.has_ended.wait()

    proxied_fleet.hooks["StreamGuest"] = refuse_probes_after_second_call
    guest = client.open_guest("web")
    # With a new connection, the call is the first on its stream.
    client.close()
    assert get_error_code(api, guest.allocate_port, "web") == "UNKNOWN"


@pytest.mark.parametrize("code", REFUSAL_CODES)
def test_refused_probe_is_not_the_result_of_migrate_vm(shared_cluster, proxied_fleet, client, code):
    shared_cluster.create_vm("web", "r0h0")
    has_refused = threading.Event()

    def refuse_probe(*_):
        has_refused.set()
        raise CallError(code)

    def migrate_after_a_probe(host, request, forward):
        proxied_fleet.hooks["FindLocalVm"] = refuse_probe
        has_refused.wait(TIMEOUT_SECONDS)
        return forward(request)

    proxied_fleet.hooks["MigrateVm"] = migrate_after_a_probe
    assert client.migrate_vm("web").has_moved


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_destroy_believes_only_the_directory_that_a_vm_is_gone(
        shared_cluster, proxied_fleet, client, client_kind):
    shared_cluster.create_vm("web", "r0h0")
    errors = [CallError("NOT_FOUND"), CallError("UNAVAILABLE", is_answer=False)]

    def fail_twice(host, request, forward):
        if errors:
            raise errors.pop()
        return forward(request)

    proxied_fleet.hooks["DestroyVm"] = fail_twice
    if client_kind == "cli":
        proxied_fleet.run("vm", "destroy", "web")
    else:
        client.destroy_vm("web")
    assert shared_cluster.run_json("vm", "list") == []


def test_python_keeps_its_endpoints_while_client_toml_is_invalid(proxied_fleet, client):
    call_counter = itertools.count()
    proxied_fleet.hooks["ListVms"] = create_refusing_hook(
        "UNAVAILABLE", lambda host: next(call_counter) % 2 == 0)
    (proxied_fleet.directory / "client.toml").write_text("endpoints = [")
    assert client.list_vms() == []
    (proxied_fleet.directory / "client.toml").unlink()
    assert client.list_vms() == []


@pytest.mark.parametrize("text", [
    'endpoints = "127.0.0.1:1"\ntls = false', 'endpoints = ["127.0.0.1:1"]\ntls = ""',
    'endpoints = ["127.0.0.1:1"]\ntls = false\nendpoint = 1'])
def test_python_refuses_an_invalid_client_toml(api, tmp_path, text):
    (tmp_path / "client.toml").write_text(text)
    assert get_error_code(api, api.Client, tmp_path) == "INVALID_ARGUMENT"


def test_python_reports_a_suspended_vm(api, cluster):
    fill_memory(cluster.create_guest("web", "r0h0", "4MiB"), 4)
    cluster.run("host", "cordon", "--rack", 1)
    cluster.run("drain", "r0h0", "--detach", "--bandwidth", "64KiB/s")
    with api.Client(cluster.directory) as client:
        wait_until(lambda: client.get_vm("web").state == "migrating", "web is migrating")
        # A side that survived would abort the attempt after 2 s.
        for host in ("r0h0", "r0h1"):
            cluster.send_signal(host, signal.SIGKILL)
        for host in ("r0h0", "r0h1"):
            cluster.wait_for_exit(host)
        assert client.get_vm("web").state == cluster.get_vm("web")["state"] == "suspended"
        assert [vm.name for vm in client.list_vms(states=["suspended"])] == ["web"]


@pytest.mark.usefixtures("client_library")
@run_in_namespace
def test_python_reports_a_suspended_vm_whose_destination_answers(fleet):
    api = importlib.import_module("cutover_client")
    handoff = Handoff(fleet, mebibyte_count=2)
    # Without etcd, neither side can decide the handoff.
    handoff.start_precopy("source", "destination")
    handoff.wait_for_partition()
    fleet.set_endpoints("other")
    with api.Client(fleet.directory) as client:
        assert client.get_vm("web").state == "suspended"
        fleet.kill("source")
        assert client.get_vm("web").state == "suspended"
        assert fleet.describe_vm("web").startswith("suspended")
        assert [vm.name for vm in client.list_vms(states=["suspended"])] == ["web"]


@pytest.mark.skipif(not GUEST_DIRECTORY.is_dir(), reason="native guests need x86-64")
def test_python_creates_a_vm_from_a_file_with_large_symbols(shared_cluster, client, tmp_path):
    (tmp_path / "image").write_bytes((GUEST_DIRECTORY / "counter").read_bytes() + bytes(5 << 20))
    assert client.create_vm("counter", "r0h0", 4 << 20, image=tmp_path / "image").name == "counter"


def test_migrate_repeats_a_lookup_whose_connection_broke(shared_cluster, proxied_fleet):
    shared_cluster.create_vm("web", "r0h0")

    def break_once(*_):
        proxied_fleet.hooks.clear()
        raise CallError("UNAVAILABLE", is_answer=False)

    proxied_fleet.hooks["FindLocalVm"] = break_once
    proxied_fleet.run("migrate", "web")


def test_python_refuses_a_string_as_a_sequence_and_an_empty_selection(client):
    for function in (client.cordon_hosts, client.remove_hosts, client.start_drain, client.list_vms):
        with pytest.raises(TypeError, match="hosts is 'r0h0'"):
            function("r0h0")
    with pytest.raises(TypeError, match="arguments is '20'"):
        client.create_vm("counter", "r0h0", 4 << 20, image=__file__, arguments="20")
    with pytest.raises(ValueError, match="at least one host"):
        client.cordon_hosts()


def test_destination_does_not_call_an_arriving_vm_destroyed(api, cluster):
    messages = importlib.import_module("cutover.v1.api_pb2")
    fill_memory(cluster.create_guest("web", "r0h0", "4MiB"), 4)
    cluster.run("drain", "r0h0", "--detach", "--bandwidth", "64KiB/s")
    with api.Client(cluster.directory) as client:
        vm = wait_until(lambda: (entry := client.get_vm("web")).destination and entry,
                        "web is migrating")
        wait_until(lambda: client.get_host_status(vm.destination).reserved_bytes, "web is arriving")
    with open_channel(cluster, vm.destination) as channel, pytest.raises(grpc.RpcError) as error:
        channel.unary_unary("/cutover.v1.Cutover/DestroyVm")(
            messages.DestroyVmRequest(id=vm.id).SerializeToString(), timeout=TIMEOUT_SECONDS)
    assert error.value.code() == grpc.StatusCode.UNAVAILABLE
