"""Reader and guest certificates, and the audit log."""

import importlib
import json
import stat

import grpc
import pytest

from harness import TIMEOUT_SECONDS, Cluster, Guest, open_channel, run_program, wait_until
from test_api_security import call_host

LOCATING_METHODS = {"GetVm", "FindLocalVm"}
ALLOWED_METHODS = {
    "reader": LOCATING_METHODS | {
        "ListHosts", "GetHost", "GetHostStatus", "GetLogSegment", "ListVms", "GetVmHistory",
        "ListChannels", "PlanDrain", "GetDrains", "ListDrains", "GetDrainReport",
        "PlanRollout", "GetRollout", "GetRolloutReport", "PlaceVm", "PlanRebalance"},
    "guest": LOCATING_METHODS | {"CallGuest", "StreamGuest"},
}


def issue_certificate(cluster, directory, role, name, *arguments):
    cluster.run("certificate", "issue", role, name, "--output", directory, *arguments)
    return directory


def get_files(directory):
    return directory / "ca.crt", (directory / "client.crt", directory / "client.key")


def read_audit_lines(text):
    lines = (json.loads(line) for line in text.splitlines() if line.startswith("{"))
    return [line for line in lines if line["message"].startswith("audit ")]


@pytest.mark.parametrize("role", ALLOWED_METHODS)
def test_role_may_call_exactly_its_methods(api_methods, shared_cluster, tmp_path, role):
    files = get_files(issue_certificate(shared_cluster, tmp_path, role, "web"))
    # A malformed request passes the check of its method, and then changes nothing.
    codes = {path.rsplit("/", 1)[1]: call_host(shared_cluster, *files, path, b"\xff")
             for path in api_methods}
    assert set(codes.values()) == {grpc.StatusCode.INVALID_ARGUMENT,
                                   grpc.StatusCode.PERMISSION_DENIED}
    assert {name for name, code in codes.items()
            if code == grpc.StatusCode.INVALID_ARGUMENT} == ALLOWED_METHODS[role]


def test_reader_sees_the_fleet_and_changes_nothing(shared_cluster, tmp_path):
    shared_cluster.create_vm("web", "r0h0")
    issue_certificate(shared_cluster, tmp_path, "Reader", "dashboard")
    assert stat.S_IMODE((tmp_path / "client.key").stat().st_mode) == 0o600
    for command in ("host list", "vm list --rack 0", "vm show web", "vm history web",
                    "vm channels web", "drain list", "drain --rack 0 --dry-run"):
        shared_cluster.run(*command.split(), "--cluster", tmp_path)
    for command in ("host cordon r0h0", "drain --rack 0", "migrate web", "vm destroy web",
                    "vm create db --host r0h0 --memory 1MiB", "vm console web"):
        result = shared_cluster.run(*command.split(), "--cluster", tmp_path, expected_status=1)
        assert "cutover://reader/dashboard" in result.stderr + result.stdout
    guest = Guest(shared_cluster.spawn("guest", "web", "--cluster", tmp_path))
    assert guest.request("read_memory", address=0, length=1)["error"] == "host_error"
    assert [vm["epoch"] for vm in shared_cluster.run_json("vm", "list")] == [1]
    assert {host["state"] for host in shared_cluster.get_hosts().values()} == {"ready"}


def test_guest_certificate_follows_its_vm_and_acts_for_no_other(api, shared_cluster, tmp_path):
    messages = importlib.import_module("cutover.v1.api_pb2")
    shared_cluster.create_vm("web", "r0h0")
    disk = shared_cluster.create_guest("disk", "r0h0")
    issue_certificate(shared_cluster, tmp_path, "guest", "web")
    with api.Client(shared_cluster.directory) as client:
        disk_id = client.get_vm("disk").id
    write = api.GuestCall(client_id=1, sequence=1, operation="WRITE_MEMORY", data=b"\x01")
    for method, request in (
            ("GetVm", messages.GetVmRequest(name="disk")),
            ("GetVm", messages.GetVmRequest(name="web", id=disk_id)),
            ("FindLocalVm", messages.FindLocalVmRequest(name="web", id=disk_id)),
            ("CallGuest", messages.CallGuestRequest(id=disk_id, call=write)),
            ("StreamGuest", messages.GuestCallBatch(
                vm_id=disk_id, client_id=1, first_new_sequence=1, calls=[write]))):
        assert call_host(shared_cluster, *get_files(tmp_path), f"/cutover.v1.Cutover/{method}",
                         request.SerializeToString()) == grpc.StatusCode.PERMISSION_DENIED
    assert disk.call("read_memory", address=0, length=1)["hex"] == "00"
    result = shared_cluster.run("guest", "disk", "--cluster", tmp_path, expected_status=1)
    assert "acts only for VM web" in result.stderr

    web = Guest(shared_cluster.spawn("guest", "web", "--cluster", tmp_path))
    disk_port, web_port = open_channel(disk, "disk", web, "web")
    with api.Client(tmp_path) as client, client.open_guest("web") as library_guest:
        for destination in ("r1h0", "r1h1"):
            shared_cluster.run("migrate", "web", "--to", destination)
            for notify in (lambda: web.call("notify", port=web_port),
                           lambda: library_guest.notify_port(web_port)):
                notify()
                assert disk.call("take_pending")["ports"] == [disk_port]


def test_guest_certificate_learns_only_where_its_own_vm_went(api, shared_cluster, tmp_path):
    messages = importlib.import_module("cutover.v1.api_pb2")
    issue_certificate(shared_cluster, tmp_path, "guest", "web")
    replies = {}
    for name in ("web", "disk"):
        shared_cluster.run("migrate", shared_cluster.create_vm(name, "r0h0"), "--to", "r0h1")
        with api.Client(shared_cluster.directory) as client:
            request = messages.FindLocalVmRequest(name="web", id=client.get_vm(name).id)
        replies[name] = call_host(shared_cluster, *get_files(tmp_path),
                                  "/cutover.v1.Cutover/FindLocalVm", request.SerializeToString())
    assert replies["disk"] == grpc.StatusCode.PERMISSION_DENIED
    assert messages.FindLocalVmReply.FromString(replies["web"]).next_api_address == (
        shared_cluster.get_addresses("r0h1")["api_address"])


def test_one_guest_cannot_take_all_of_a_hosts_calls(api, shared_cluster, tmp_path):
    messages = importlib.import_module("cutover.v1.api_pb2")
    shared_cluster.create_vm("web", "r0h0")
    address = shared_cluster.get_addresses("r0h0")["api_address"]
    issue_certificate(shared_cluster, tmp_path, "guest", "web")
    with api.Client(tmp_path) as client:
        vm_id = client.get_vm("web").id
    connection = api.connection.Connection(tmp_path, TIMEOUT_SECONDS)
    with connection.get_channel(address).connect(TIMEOUT_SECONDS) as channel:
        futures = [
            channel.unary_unary("/cutover.v1.Cutover/CallGuest").future(messages.CallGuestRequest(
                id=vm_id, call=api.GuestCall(client_id=index + 1, sequence=1,
                                             operation="TAKE_PENDING", timeout_ms=10**6),
            ).SerializeToString()) for index in range(1030)]
        wait_until(lambda: sum(future.done() for future in futures) >= 6, "calls are refused")
        assert {future.code() for future in futures if future.done()} == {
            grpc.StatusCode.RESOURCE_EXHAUSTED}
        shared_cluster.open_guest("web").call("get_port", port=1)
    assert shared_cluster.run("guest", "web", "--cluster", tmp_path).returncode == 0


def test_etcd_with_the_same_ca_refuses_reader_and_guest_certificates(shared_cluster, tmp_path):
    manifest = json.loads((shared_cluster.directory / "cluster.json").read_text())
    address = next(node for node in manifest["nodes"] if node["name"] == "etcd0")["client_address"]
    codes = {}
    for role in ("operator", "reader", "guest"):
        directory = issue_certificate(shared_cluster, tmp_path / role, role, "web")
        credentials = grpc.ssl_channel_credentials(
            *((directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")))
        with grpc.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
            codes[role] = channel.unary_unary("/etcdserverpb.KV/Range").future(
                b"\x0a\x01x", timeout=TIMEOUT_SECONDS).code().name
    assert codes == {"operator": "OK", "reader": "UNAVAILABLE", "guest": "UNAVAILABLE"}


def test_issue_renews_a_certificate_and_refuses_bad_input(shared_cluster, tmp_path):
    certificate = issue_certificate(shared_cluster, tmp_path, "guest", "web") / "client.crt"
    first_text = certificate.read_text()
    issue_certificate(shared_cluster, tmp_path, "guest", "web", "--lifetime", "1h")
    renewed_text = certificate.read_text()
    assert renewed_text != first_text
    run_program(["openssl", "x509", "-in", certificate, "-checkend", 3700], expected_status=1)
    for arguments, expected_text in (
            (["host", "r0h0"], "ROLE"), (["guest", "a@b"], "a@b"), (["reader", "a,b"], "a,b"),
            (["guest", "db"], "is not a certificate of cutover://guest/db"),
            (["guest", "web", "--lifetime", "soon"], "soon"),
            (["guest", "web", "--ca-key", tmp_path / "missing"], "missing"),
            (["guest", "web", "--ca-key", tmp_path / "client.key"], "CA's key")):
        result = shared_cluster.run("certificate", "issue", *arguments, "--output", tmp_path,
                                    expected_status=2)
        assert expected_text in result.stderr
    assert certificate.read_text() == renewed_text


@pytest.mark.parametrize("key_type", ["ed25519", "rsa:2048", "rsa-pss:2048"])
def test_issue_signs_with_each_type_of_ca_key(tmp_path, key_type):
    run_program(["openssl", "req", "-x509", "-newkey", key_type, "-noenc", "-subj", "/CN=ca",
                 "-keyout", tmp_path / "ca.key", "-out", tmp_path / "ca.crt"])
    (tmp_path / "client.toml").write_text('endpoints = ["127.0.0.1:1"]\n')
    directory = issue_certificate(Cluster(tmp_path), tmp_path / "reader", "reader", "ada")
    run_program(["openssl", "verify", "-auth_level", 2, "-CAfile", tmp_path / "ca.crt",
                 directory / "client.crt"])


def test_every_change_is_audited_with_its_operator(cluster, tmp_path):
    hosts = list(cluster.get_hosts())
    issue_certificate(cluster, tmp_path, "operator", "ada@example")

    def run_as_ada(command, **options):
        cluster.run(*command.split(), "--cluster", tmp_path, **options)

    def list_audit_lines():
        return [line for host in hosts for line in read_audit_lines(cluster.read_log(host))]

    run_as_ada("vm create web --host r0h0 --memory 1MiB")
    run_as_ada("guest web", input_text='{"op": "write_memory", "address": 0, "hex": "5ec2e7"}')
    run_as_ada("migrate web --to r0h1")
    run_as_ada("vm create web --host r0h0 --memory 1MiB", expected_status=2)
    for command in ("host cordon r1h1", "drain r0h1", "drain pause", "vm list", "vm destroy web"):
        run_as_ada(command)
    cluster.kill("r1h1")
    run_as_ada("host fence r1h1")
    run_as_ada("host remove r1h1")

    def find_results():
        results = [line for line in list_audit_lines() if line["message"] == "audit result"]
        return results if any(line["method"] == "RemoveHosts" for line in results) else None

    results = {(line["method"], line["status"]): line
               for line in wait_until(find_results, "the last result is written")}
    lines = list_audit_lines()
    assert {line["operator"] for line in lines} == {"ada@example"}
    changes = {"CreateVm", "MigrateVm", "SetCordon", "StartDrain", "UpdateDrains", "DestroyVm",
               "FenceHost", "RemoveHosts"}
    assert {line["method"] for line in lines if line["message"] == "audit request"} == (
        changes | {"StreamGuest"})
    assert results["CreateVm", "ALREADY_EXISTS"]["request"]["spec"]["name"] == "web"
    assert results["MigrateVm", "OK"]["reply"]["attempt"]["destination"] == "r0h1"
    assert results["DestroyVm", "OK"]["vm"] == "web"
    assert results["FenceHost", "OK"]["request"]["host"] == "r1h1"
    assert "127.0.0.1" in results["SetCordon", "OK"]["address"]


def test_change_that_cannot_be_audited_is_refused(cluster, tmp_path):
    path = tmp_path / "audit.log"
    config = cluster.get_node_directory("r0h0") / "config.toml"
    text = config.read_text().replace('log_level = "info"', 'log_level = "error"')
    config.write_text(f'audit_file = "{path}"\n{text}')
    cluster.run("cluster", "restart", "r0h0")
    web = cluster.create_guest("web", "r0h0")
    assert read_audit_lines(path.read_text())[0]["method"] == "CreateVm"
    wait_until(lambda: "audit result" in path.read_text(), "the result is written")

    path.unlink()
    path.mkdir()
    result = cluster.run("vm", "create", "db", "--host", "r0h0", "--memory", "1MiB",
                         expected_status=1)
    assert "write the audit log" in result.stderr
    assert [vm["name"] for vm in cluster.run_json("vm", "list")] == ["web"]
    web.call("write_memory", address=0, hex="01")
    cluster.run("host", "cordon", "r1h1")

    path.rmdir()
    cluster.create_vm("db", "r0h0")
    assert '"db"' in path.read_text()
