"""Who may call the API, and the reload of certificates."""

import shutil
from pathlib import Path

import grpc
import pytest

from harness import CUTOVER, CUTOVERD, TIMEOUT_SECONDS, run_program, wait_until

HEALTH_CHECK = "/grpc.health.v1.Health/Check"
SERVING_REPLY = b"\x08\x01"
NEW_KEY_ARGUMENTS = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "1"]


class Authority:
    """A CA such as an operator would run, made with the openssl command."""

    def __init__(self, directory):
        self.directory = directory
        self.certificate, self.key = directory / "other-ca.crt", directory / "other-ca.key"
        run_program(["openssl", "req", "-x509", *NEW_KEY_ARGUMENTS, "-subj", "/CN=other CA",
                     "-keyout", self.key, "-out", self.certificate])

    def issue(self, role, name):
        """Return the paths of a new certificate and its key."""
        certificate, key = self.directory / f"{name}.crt", self.directory / f"{name}.key"
        run_program(["openssl", "req", "-x509", *NEW_KEY_ARGUMENTS, "-subj", f"/CN={name}",
                     "-CA", self.certificate, "-CAkey", self.key,
                     "-addext", "basicConstraints=CA:FALSE",
                     "-addext", f"subjectAltName=URI:cutover://{role}/{name},IP:127.0.0.1",
                     "-keyout", key, "-out", certificate])
        return certificate, key


def call_host(cluster, ca_file, key_pair, method=HEALTH_CHECK, request=b""):
    """Call r0h0 on a new connection, and return the reply's bytes or the error's code."""
    address = cluster.get_addresses("r0h0")["api_address"]
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    if ca_file is None:
        channel = grpc.insecure_channel(address, options)
    else:
        certificate, key = [path.read_bytes() for path in key_pair] if key_pair else (None, None)
        channel = grpc.secure_channel(
            address, grpc.ssl_channel_credentials(ca_file.read_bytes(), key, certificate), options)
    with channel:
        try:
            return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)
        except grpc.RpcError as error:
            return error.code()


def get_operator_files(cluster):
    directory = cluster.directory
    return directory / "ca.crt", (directory / "client.crt", directory / "client.key")


def test_client_without_a_certificate_of_the_ca_gets_nothing(shared_cluster, tmp_path):
    ca_file, operator = get_operator_files(shared_cluster)
    assert call_host(shared_cluster, ca_file, operator) == SERVING_REPLY
    foreign = Authority(tmp_path).issue("operator", "admin")
    for arguments in ((None, None), (ca_file, None), (ca_file, foreign)):
        assert call_host(shared_cluster, *arguments) == grpc.StatusCode.UNAVAILABLE


def test_host_certificate_can_only_check_health(api_methods, shared_cluster, tmp_path):
    node = shared_cluster.get_node_directory("r0h1")
    ca_file, host = node / "ca.crt", (node / "node.crt", node / "node.key")
    assert call_host(shared_cluster, ca_file, host) == SERVING_REPLY
    for method in api_methods:
        assert call_host(shared_cluster, ca_file, host, method) == grpc.StatusCode.PERMISSION_DENIED

    for source, name in ((ca_file, "ca.crt"), (host[0], "client.crt"), (host[1], "client.key"),
                         (shared_cluster.directory / "client.toml", "client.toml")):
        shutil.copy(source, tmp_path / name)
    result = run_program([CUTOVER, "host", "cordon", "r0h0", "--cluster", tmp_path], 1)
    assert "operator certificate" in result.stderr


def test_bad_requests_get_errors_and_harm_no_host(api_methods, shared_cluster):
    operator = get_operator_files(shared_cluster)
    for method in api_methods:
        assert call_host(shared_cluster, *operator, method, b"\xff" * 16) == (
            grpc.StatusCode.INVALID_ARGUMENT)
        call_host(shared_cluster, *operator, method, b"")
    assert call_host(shared_cluster, *operator, request=bytes(5 << 20)) == (
        grpc.StatusCode.RESOURCE_EXHAUSTED)
    assert call_host(shared_cluster, *operator, "/cutover.v1.Cutover/InjectFault") == (
        grpc.StatusCode.UNIMPLEMENTED)
    assert call_host(shared_cluster, *operator, request=b"\x0a\x01x") == grpc.StatusCode.NOT_FOUND
    assert {host["state"] for host in shared_cluster.get_hosts().values()} == {"ready"}


def test_api_refuses_to_fence_a_host_that_answers(shared_cluster):
    request = b"\x0a\x04r0h1"
    assert call_host(shared_cluster, *get_operator_files(shared_cluster),
                     "/cutover.v1.Cutover/FenceHost", request) == (
        grpc.StatusCode.FAILED_PRECONDITION)


def test_host_refuses_to_start_with_the_certificate_of_another(shared_cluster, tmp_path):
    text = (shared_cluster.get_node_directory("r0h0") / "config.toml").read_text()
    (tmp_path / "host.toml").write_text(text.replace('name = "r0h0"', 'name = "r9h9"'))
    result = run_program([CUTOVERD, "--config", tmp_path / "host.toml"], 2)
    assert "cutover://host/r9h9" in result.stderr


def test_core_dump_of_a_host_holds_no_memory(shared_cluster):
    mapping_types = Path(f"/proc/{shared_cluster.get_pid('r0h0')}/coredump_filter").read_text()
    assert int(mapping_types, 16) == 0


@pytest.fixture
def rotation(cluster, tmp_path):
    """A new CA, and the directory of the files of r0h0."""
    return Authority(tmp_path), cluster.get_node_directory("r0h0")


def test_certificates_reload_without_a_restart(cluster, rotation):
    authority, node = rotation
    web = cluster.create_guest("web", "r0h0")
    web.call("write_memory", address=0, hex="01")
    new_operator = authority.issue("operator", "admin")
    with (node / "ca.crt").open("ab") as ca_file:
        ca_file.write(authority.certificate.read_bytes())
    for source, name in zip(authority.issue("host", "r0h0"), ("node.crt", "node.key")):
        shutil.copy(source, node / name)
    wait_until(lambda: call_host(cluster, authority.certificate, new_operator) == SERVING_REPLY,
               "the host serves with the new CA")
    assert web.call("read_memory", address=0, length=1)["hex"] == "01"

    shutil.copy(authority.certificate, node / "ca.crt")
    old_operator = get_operator_files(cluster)[1]
    wait_until(lambda: call_host(cluster, authority.certificate, old_operator)
               == grpc.StatusCode.UNAVAILABLE, "the host refuses the old CA")
    assert call_host(cluster, authority.certificate, new_operator) == SERVING_REPLY


def test_certificate_and_ca_that_change_together_take_effect_together(cluster, rotation):
    authority, node = rotation
    new_operator = authority.issue("operator", "admin")
    for source, name in zip((*authority.issue("host", "r0h0"), authority.certificate),
                            ("node.crt", "node.key", "ca.crt")):
        shutil.copy(source, node / name)

    wait_until(lambda: call_host(cluster, authority.certificate, new_operator) == SERVING_REPLY,
               "the host serves with the new CA")
    old_operator = get_operator_files(cluster)[1]
    assert call_host(cluster, authority.certificate, old_operator) == grpc.StatusCode.UNAVAILABLE


def test_bad_new_certificate_leaves_the_old_one_in_use(cluster, rotation):
    authority, node = rotation
    shutil.copy(authority.issue("host", "r0h0")[0], node / "node.crt")
    wait_until(lambda: "keeping the earlier certificate" in cluster.read_log("r0h0"),
               "the host logs the error")
    assert call_host(cluster, *get_operator_files(cluster)) == SERVING_REPLY
