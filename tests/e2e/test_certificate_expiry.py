"""A client whose certificate expires or whose CA is removed loses its access until it renews."""

import importlib
import json
import queue
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from grpc.experimental import session_cache

from harness import TIMEOUT_SECONDS, Guest, fill_memory, run_program, wait_until

LIFETIME_SECONDS = 5
CA_CONFIG = """
[ca]
default_ca = test
[test]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
copy_extensions = copy
policy = policy
[policy]
commonName = supplied
"""
OPERATOR_EXTENSION = "subjectAltName=URI:cutover://operator/temporary"


def issue_certificate(directory, name, issuer, extension, expiry):
    """Write NAME.crt and NAME.key. `issuer` is the path of the CA's files, without a suffix."""
    (directory / "ca.cnf").write_text(CA_CONFIG)
    (directory / "index.txt").write_text("")
    openssl = ["env", "-C", directory, "openssl"]
    run_program([*openssl, "req", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                 "-subj", f"/CN={name}", "-addext", extension, "-keyout", f"{name}.key",
                 "-out", "request.pem"])
    run_program([*openssl, "ca", "-batch", "-notext", "-config", "ca.cnf", "-in", "request.pem",
                 "-cert", f"{issuer}.crt", "-keyfile", f"{issuer}.key", "-out", f"{name}.crt",
                 "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(expiry))])


def issue_certificate_of_other_ca(directory):
    """Write the CA `other`, and an operator's certificate `client` that it has signed."""
    run_program(["env", "-C", directory, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                 "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=other", "-keyout", "other.key",
                 "-out", "other.crt"])
    issue_certificate(directory, "client", "other", OPERATOR_EXTENSION, time.time() + 3600)


class Operator:
    """A cluster directory whose operator certificate, or its issuer, is about to expire."""

    def __init__(self, cluster, directory, expiring_certificate="leaf"):
        self.directory, self.authority = directory, cluster.directory / "ca"
        directory.mkdir(exist_ok=True)
        for name in ("ca.crt", "client.toml"):
            shutil.copy(cluster.directory / name, directory)
        self.expiry = int(time.time()) + LIFETIME_SECONDS
        if expiring_certificate == "leaf":
            issue_certificate(directory, "client", self.authority, OPERATOR_EXTENSION, self.expiry)
            return
        issue_certificate(directory, "issuer", self.authority, "basicConstraints=CA:TRUE",
                          self.expiry)
        issue_certificate(directory, "client", "issuer", OPERATOR_EXTENSION, self.expiry + 3600)
        with (directory / "client.crt").open("a") as chain:
            chain.write((directory / "issuer.crt").read_text())

    def renew_certificate(self):
        issue_certificate(self.directory, "client", self.authority, OPERATOR_EXTENSION,
                          self.expiry + 3600)

    def wait_for_expiry(self):
        time.sleep(max(self.expiry + 1 - time.time(), 0))


class ResumingClient:
    """Keeps one connection open, and resumes its TLS session on each new one."""

    def __init__(self, address, directory):
        self.address = address
        self.credentials = grpc.ssl_channel_credentials(
            *((directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")))
        self.options = [("grpc.ssl_session_cache", session_cache.ssl_session_cache_lru(4)),
                        ("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
        self.channel = grpc.secure_channel(address, self.credentials, self.options)

    def get_status_codes(self):
        """Call on the open connection and on a new one."""
        with grpc.secure_channel(self.address, self.credentials, self.options) as resumed:
            return [channel.unary_unary("/cutover.v1.Cutover/ListHosts").future(
                b"", timeout=TIMEOUT_SECONDS).code() for channel in (self.channel, resumed)]


def test_expired_chain_is_refused_on_open_and_resumed_connections(shared_cluster, tmp_path):
    address = shared_cluster.get_addresses("r0h0")["api_address"]
    clients = []
    for expiring_certificate in ("leaf", "issuer"):
        operator = Operator(shared_cluster, tmp_path / expiring_certificate, expiring_certificate)
        clients.append(ResumingClient(address, operator.directory))
        assert clients[-1].get_status_codes() == [grpc.StatusCode.OK] * 2
    operator.wait_for_expiry()
    for client in clients:
        # A full handshake would fail with UNAVAILABLE, so the second code shows a resumption.
        assert client.get_status_codes() == [grpc.StatusCode.UNAUTHENTICATED] * 2
        client.channel.close()


def install_authorities(cluster, pem):
    reload_count = cluster.read_log("r0h0").count("reloaded certificate")
    path = cluster.get_node_directory("r0h0") / "ca.new"
    path.write_text(pem)
    path.rename(path.with_suffix(".crt"))
    wait_until(lambda: cluster.read_log("r0h0").count("reloaded certificate") > reload_count,
               "r0h0 has reloaded its CA file")


def test_removed_ca_ends_calls_in_progress_and_refuses_new_ones(cluster, tmp_path):
    issue_certificate_of_other_ca(tmp_path)
    kept_pem = Path(shutil.copy(cluster.directory / "ca.crt", tmp_path)).read_text()
    install_authorities(cluster, kept_pem + (tmp_path / "other.crt").read_text())
    clients = [ResumingClient(cluster.get_addresses("r0h0")["api_address"], directory)
               for directory in (tmp_path, cluster.directory)]
    # Each call is admitted before the removal, and its request is held back.
    queues = [queue.Queue() for _ in clients]
    removed_call, kept_call = (
        client.channel.stream_unary("/cutover.v1.Cutover/ListHosts").future(
            iter(requests.get, None), timeout=TIMEOUT_SECONDS)
        for client, requests in zip(clients, queues))
    for client in clients:
        assert client.get_status_codes() == [grpc.StatusCode.OK] * 2

    install_authorities(cluster, kept_pem)
    assert clients[0].get_status_codes()[0] == grpc.StatusCode.UNAUTHENTICATED
    assert removed_call.code() == grpc.StatusCode.UNAVAILABLE
    for requests in queues:
        requests.put(b"")
        requests.put(None)
    assert kept_call.code() == grpc.StatusCode.OK
    for client in clients:
        client.channel.close()


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_migrate_that_a_removed_ca_interrupts_is_not_reported_as_refused(
        api, cluster, tmp_path, client_kind):
    cluster.limit_bandwidth("r0h0", "1MiB/s")
    fill_memory(cluster.create_guest("web", "r0h0", "6MiB"), 6)
    issue_certificate_of_other_ca(tmp_path)
    kept_pem = (cluster.directory / "ca.crt").read_text()
    (tmp_path / "ca.crt").write_text(kept_pem + (tmp_path / "other.crt").read_text())
    install_authorities(cluster, (tmp_path / "ca.crt").read_text())
    (tmp_path / "client.toml").write_text(
        f'endpoints = ["{cluster.get_addresses("r0h0")["api_address"]}"]\n')

    def is_refused():
        if client_kind == "cli":
            output = cluster.run("migrate", "web", "--to", "r0h1", "--json", "--cluster", tmp_path,
                                 expected_status=None).stdout
            return bool(output) and not json.loads(output)["moved"]
        try:
            with api.Client(tmp_path) as client:
                return not client.migrate_vm("web", "r0h1").has_moved
        except api.CutoverError as error:
            return error.code != "UNKNOWN"

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(is_refused)
        wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
        for name in ("client.key", "client.crt"):
            shutil.copy(cluster.directory / name, tmp_path)
        install_authorities(cluster, kept_pem)
        assert not result.result()
    wait_until(lambda: cluster.get_vm("web")["host"] == "r0h1", "web has moved")


def test_running_clients_report_expiry_and_reload_a_renewal(api, shared_cluster, tmp_path):
    shared_cluster.create_vm("web", "r0h0")
    operator = Operator(shared_cluster, tmp_path)
    guests = [Guest(shared_cluster.spawn("guest", "web", "--cluster", tmp_path)) for _ in range(2)]
    with api.Client(tmp_path) as client, api.Client(tmp_path) as idle_client:
        for guest in guests:
            guest.call("write_memory", address=0, hex="01")
        assert client.list_vms() == idle_client.list_vms()

        operator.wait_for_expiry()
        reply = guests[0].request("write_memory", address=0, hex="02")
        assert reply["error"] == "host_error" and "expired" in reply["message"]
        with api.Client(tmp_path) as new_client:
            for expired_client in (client, new_client):
                with pytest.raises(api.CutoverError, match="expired") as error:
                    expired_client.list_vms()
                assert error.value.code == "UNAUTHENTICATED"

        operator.renew_certificate()
        shared_cluster.run("migrate", "web", "--to", "r1h1")
        for guest in guests:
            assert guest.call("read_memory", address=0, length=1)["hex"] == "01"
        assert [vm.name for vm in client.list_vms() + idle_client.list_vms()] == ["web"] * 2


@pytest.mark.parametrize("name", ["ca.crt", "client.crt", "client.key"])
def test_python_ignores_a_file_that_it_read_in_the_middle_of_a_renewal(
        api, shared_cluster, tmp_path, monkeypatch, name):
    shared_cluster.run("certificate", "issue", "operator", "alice", "--output", tmp_path)
    credentials = importlib.import_module("cutover_client.credentials")
    current = credentials.read_credentials(tmp_path)
    read_bytes = Path.read_bytes
    # The file is empty when the client reads it, and complete just afterwards.
    monkeypatch.setattr(Path, "read_bytes",
                        lambda path: b"" if path.name == name else read_bytes(path))
    assert credentials.reload_credentials(tmp_path, current) is current
    # gRPC aborts the process at an empty key or certificate, so it must never get one.
    with api.Client(tmp_path, timeout_seconds=1) as client:
        with pytest.raises(api.CutoverError, match="invalid"):
            client.list_vms()


def test_waiting_guest_names_a_ca_that_does_not_match_and_reloads_the_right_one(
        shared_cluster, tmp_path):
    shared_cluster.create_vm("web", "r0h0")
    for name in ("ca.crt", "client.crt", "client.key", "client.toml"):
        shutil.copy(shared_cluster.directory / name, tmp_path)
    guest = Guest(shared_cluster.spawn("guest", "web", "--cluster", tmp_path))
    guest.call("write_memory", address=0, hex="01")

    # The client's certificate stays valid under the new CA, and the hosts' do not.
    issue_certificate_of_other_ca(tmp_path)
    shutil.copy(tmp_path / "other.crt", tmp_path / "ca.crt")
    guest.send("read_memory", address=0, length=1)
    report = guest.process.stderr.readline()
    assert "still waiting for VM web" in report and "certificate" in report

    for name in ("ca.crt", "client.crt", "client.key"):
        shutil.copy(shared_cluster.directory / name, tmp_path)
    assert guest.receive()["hex"] == "01"
