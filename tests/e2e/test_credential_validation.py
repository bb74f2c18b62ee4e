"""Which certificates a host adopts, and which ones clients and etcd accept."""

import contextlib
import importlib
import itertools
import re
import shutil
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

from drain_harness import select_endpoint
from harness import CUTOVERD, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_program, wait_until
from proxy_harness import TcpRelay
from test_startup_checks import edit_config, get_endpoint

TWO_HOSTS = ("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1)
EXPIRY_METRIC = "cutover_certificate_expiry_timestamp_seconds"
DAY_SECONDS = 86400
HOST_NAMES = "URI:cutover://host/r0h0,IP:127.0.0.1"
GUEST_NAMES = "URI:cutover://guest/web,IP:127.0.0.1"
# Arguments of issue_certificate, and a part of the host's error.
UNUSABLE_CERTIFICATES = {
    "no_address": ({"names": "URI:cutover://host/r0h0"}, "no subject alternative name"),
    "address_in_common_name": ({"names": "URI:cutover://host/r0h0", "common_name": "127.0.0.1"},
                               "no subject alternative name"),
    "client_only": ({"usage": "clientAuth"}, "fails a test handshake"),
    "server_only": ({"usage": "serverAuth"}, "fails a test handshake"),
    "ed25519": ({"key_type": "ed25519"}, "fails a test handshake"),
    "p521": ({"key_type": "ec -pkeyopt ec_paramgen_curve:P-521"}, "fails a test handshake"),
    "refused_by_etcd": ({"extension": "nsCertType=critical,client,server"}, "etcd would refuse"),
    "sha224": ({"digest": "sha224"}, "etcd would refuse"),
    **{name: ({"issuer": issuer}, "etcd would refuse") for name, issuer in {
        "pss_issuer": ("rsa-pss", "-sigopt rsa_pss_saltlen:digest"),
        "pss_salt": ("rsa", "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max"),
        "brainpool_issuer": ("ec -pkeyopt ec_paramgen_curve:brainpoolP256r1", "")}.items()},
    "critical_extension": ({"extension": "inhibitAnyPolicy=critical,0"}, "etcd would refuse"),
    "large_policy_arc": ({"extension": "certificatePolicies=2.25.4294967296"}, "etcd would refuse"),
    "large_usage_arc": ({"usage": "serverAuth,clientAuth,2.25.4294967296"}, "etcd would refuse"),
    "name_constraint": ({"extension": "nameConstraints=critical,excluded;RID:1.2.3"},
                        "etcd would refuse"),
    "compressed_point": ({"is_point_compressed": True}, "etcd would refuse"),
}


def issue_certificate(cluster, stem, names=HOST_NAMES, common_name="r0h0", day_count=90,
                      usage="serverAuth,clientAuth", key_type="ec -pkeyopt ec_paramgen_curve:P-256",
                      extension="keyUsage=digitalSignature", digest="sha256",
                      is_point_compressed=False, issuer=None):
    """Write STEM.key and STEM.crt, signed by the cluster's CA.

    `issuer` is the key type and the signing options of an intermediate CA, if there is one.
    """
    authority, signing_options = cluster.directory / "ca", []
    if issuer:
        run_program(["openssl", "req", "-x509", "-newkey", *issuer[0].split(), "-noenc", "-subj",
                     "/CN=issuer", "-CA", f"{authority}.crt", "-CAkey", f"{authority}.key",
                     "-keyout", f"{stem}-issuer.key", "-out", f"{stem}-issuer.crt"])
        authority, signing_options = f"{stem}-issuer", issuer[1].split()
    key_options = ["-newkey", *key_type.split()]
    if is_point_compressed:
        key_pem = run_program(["openssl", "ecparam", "-genkey", "-name", "prime256v1"]).stdout
        run_program(["openssl", "ec", "-conv_form", "compressed", "-out", f"{stem}.pem"],
                    input_text=key_pem)
        key_options = ["-key", f"{stem}.pem"]
    run_program(["openssl", "req", "-x509", *key_options, "-noenc",
                 f"-{digest}", "-days", day_count, "-subj", f"/CN={common_name}",
                 "-CA", f"{authority}.crt", "-CAkey", f"{authority}.key", *signing_options,
                 "-addext", "basicConstraints=CA:FALSE", "-addext", f"extendedKeyUsage={usage}",
                 "-addext", f"subjectAltName={names}", "-addext", extension,
                 "-keyout", f"{stem}.key", "-out", f"{stem}.crt"])
    if issuer:
        with open(f"{stem}.crt", "a") as chain:
            chain.write(Path(f"{authority}.crt").read_text())


def set_directory_keys(cluster, **paths):
    path = edit_config(cluster, "r0h0")
    lines = "".join(f'{key} = "{value}"\n' for key, value in paths.items())
    head, tail = path.read_text().split("[directory]\n")
    for key in paths:
        tail = re.sub(rf'(?m)^{key} = ""\n', "", tail)
    path.write_text(f"{head}[directory]\n{lines}{tail}")
    return path


def wait_for_rejection(cluster, expected_text, log_offset=0):
    wait_until(lambda: re.search(f"keeping the earlier certificate.*{expected_text}",
                                 cluster.read_log("r0h0")[log_offset:]),
               f"the host logs '{expected_text}'")


def get_remaining_days(cluster):
    return round((cluster.read_metrics("r0h0")[EXPIRY_METRIC] - time.time()) / DAY_SECONDS)


@pytest.fixture
def host_stem(shared_cluster):
    """The path of the certificate files of r0h0, which are restored afterwards."""
    node = shared_cluster.get_node_directory("r0h0")
    contents = {path: path.read_bytes() for path in (node / "node.key", node / "node.crt")}
    yield node / "node"
    for path, data in contents.items():
        path.write_bytes(data)


@pytest.mark.parametrize("case", UNUSABLE_CERTIFICATES)
def test_unusable_certificate_is_refused_on_reload_and_at_start(shared_cluster, host_stem, case):
    arguments, expected_text = UNUSABLE_CERTIFICATES[case]
    expiry = shared_cluster.read_metrics("r0h0")[EXPIRY_METRIC]
    # A host logs an error once, so another one separates this case's from the previous case's.
    log_offset = len(shared_cluster.read_log("r0h0"))
    host_stem.with_suffix(".crt").write_text("invalid")
    wait_for_rejection(shared_cluster, "parse a PEM certificate", log_offset)
    log_offset = len(shared_cluster.read_log("r0h0"))
    issue_certificate(shared_cluster, host_stem, **arguments)
    wait_for_rejection(shared_cluster, expected_text, log_offset)
    assert shared_cluster.read_metrics("r0h0")[EXPIRY_METRIC] == expiry
    shared_cluster.run("migrate", shared_cluster.create_vm("web", "r0h0"), "--to", "r0h1")

    config = host_stem.with_name("copy.toml")
    config.write_text(re.sub(r'(?m)^((?:peer|api|metrics) = ".*):\d+"', r'\1:0"',
                             edit_config(shared_cluster, "r0h0").read_text()))
    assert expected_text in run_program([CUTOVERD, "--config", config], 2).stderr


def test_ca_file_with_a_nul_byte_is_refused(start_cluster):
    cluster = start_cluster(*TWO_HOSTS)
    path = cluster.get_node_directory("r0h0") / "ca.crt"
    path.write_bytes(b"\0\n" + path.read_bytes())
    wait_for_rejection(cluster, "has a NUL byte")


def test_certificate_is_issued_under_the_second_ca_of_a_replacement(shared_cluster, tmp_path):
    run_program(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=other",
                 "-keyout", tmp_path / "other.key", "-out", tmp_path / "ca.crt"])
    with (tmp_path / "ca.crt").open("a") as authorities:
        authorities.write((shared_cluster.directory / "ca.crt").read_text())
    shutil.copy(shared_cluster.directory / "client.toml", tmp_path)
    shared_cluster.run("certificate", "issue", "reader", "dashboard", "--cluster", tmp_path,
                       "--ca-key", shared_cluster.directory / "ca.key",
                       "--output", tmp_path / "new")
    shared_cluster.run("vm", "list", "--cluster", tmp_path / "new")


@pytest.mark.parametrize("has_own_ca_file", [False, True])
def test_etcd_client_keeps_the_credentials_that_the_host_keeps(start_cluster, has_own_ca_file):
    cluster = start_cluster(*TWO_HOSTS)
    if has_own_ca_file:
        set_directory_keys(cluster, ca_file=cluster.directory / "ca.crt")
        cluster.run("cluster", "restart", "r0h0")
    cluster.create_vm("web", "r0h0")
    shutil.copy(cluster.get_node_directory("r0h1") / "node.key", cluster.get_node_directory("r0h0"))
    wait_for_rejection(cluster, "use the key")
    cluster.run("cluster", "restart", "etcd0")
    assert cluster.run_json("drain", "r0h0", "--deadline", "60s")["state"] == "completed"


def test_own_certificate_for_etcd_is_validated_and_has_its_expiry_reported(start_cluster, tmp_path):
    cluster = start_cluster(*TWO_HOSTS)
    stem, arguments = tmp_path / "etcd", {"names": "DNS:client", "usage": "clientAuth"}
    config = set_directory_keys(cluster, certificate_file=f"{stem}.crt", key_file=f"{stem}.key")
    issue_certificate(cluster, stem, day_count=3, **arguments)
    cluster.run("cluster", "restart", "r0h0")
    assert get_remaining_days(cluster) == 3
    issue_certificate(cluster, stem, day_count=30, **arguments)
    wait_until(lambda: get_remaining_days(cluster) == 30, "the metric has the renewal's expiry")

    stem.with_suffix(".key").write_text("invalid")
    wait_for_rejection(cluster, "etcd.key: cannot parse")
    cluster.run("cluster", "restart", "etcd0")
    cluster.run("drain", "r0h0", "--deadline", "60s")
    cluster.kill("r0h0")
    assert "etcd.key: cannot parse" in run_program([CUTOVERD, "--config", config], 2).stderr


def test_etcd_refuses_the_reader_and_guest_certificates_of_the_guide(shared_cluster, tmp_path):
    guide = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
    functions = "\n".join(re.findall(r"(?ms)^\w+\(\) \{.*?^\}", guide))
    codes = {}
    for role in ("host", "reader", "guest"):
        directory = tmp_path / role
        run_program(["bash", "-ec", f"{functions}\nca={shared_cluster.directory}/ca\n"
                     f"issue_certificate {directory}/client {role} web"])
        for name in ("ca.crt", "client.toml"):
            shutil.copy(shared_cluster.directory / name, directory)
        credentials = grpc.ssl_channel_credentials(
            *((directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")))
        with grpc.secure_channel(get_endpoint(shared_cluster), credentials,
                                 [("grpc.enable_http_proxy", 0)]) as channel:
            codes[role] = channel.unary_unary("/etcdserverpb.KV/Put").future(
                b"\x0a\x01x", timeout=TIMEOUT_SECONDS).code().name
    assert codes == {"host": "OK", "reader": "UNAVAILABLE", "guest": "UNAVAILABLE"}
    shared_cluster.create_vm("web", "r0h0")
    shared_cluster.run("vm", "show", "web", "--cluster", tmp_path / "reader")
    shared_cluster.run("guest", "web", "--cluster", tmp_path / "guest")


@contextlib.contextmanager
def serve_mock_api(cluster, directory, names):
    """Make `directory` a client directory of a server that answers GetVm. Yield its requests."""
    messages = importlib.import_module("cutover.v1.api_pb2")
    issue_certificate(cluster, directory / "mock", names)
    requests = []

    def get_vm(request, _context):
        requests.append(request)
        return messages.GetVmReply(
            vm={"spec": {"id": 1, "name": "web"}, "state": "RUNNING"}).SerializeToString()

    server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler(
        "cutover.v1.Cutover", {"GetVm": grpc.unary_unary_rpc_method_handler(get_vm)})])
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials(
        [tuple((directory / name).read_bytes() for name in ("mock.key", "mock.crt"))]))
    server.start()
    for name in ("ca.crt", "client.crt", "client.key"):
        shutil.copy(cluster.directory / name, directory)
    (directory / "client.toml").write_text(f'endpoints = ["127.0.0.1:{port}"]\n')
    try:
        yield requests
    finally:
        server.stop(None).wait()


for_each_server = pytest.mark.parametrize("names, is_accepted", [
    (HOST_NAMES, True),
    (GUEST_NAMES, False),
    ("URI:cutover://host/r0h0,IP:127.0.0.2", False),
    ("IP:127.0.0.1", False),
    (f"{HOST_NAMES},URI:cutover://guest/web", False),
    ("URI:cutover://host/r0h0,DNS:127.0.0.1", True),
    ("URI:cutover://host/r0h0,DNS:127.0.0.2", False),
], ids=["host", "guest", "other_address", "no_identity", "two_identities", "address_as_dns_name",
        "other_address_as_dns_name"])


@for_each_server
def test_cli_sends_requests_only_to_a_host(api, shared_cluster, tmp_path, names, is_accepted):
    with serve_mock_api(shared_cluster, tmp_path, names) as requests:
        shared_cluster.run("vm", "show", "web", "--cluster", tmp_path,
                           expected_status=0 if is_accepted else 1)
    assert bool(requests) == is_accepted


@for_each_server
def test_python_sends_requests_only_to_a_host(api, shared_cluster, tmp_path, names, is_accepted):
    with (serve_mock_api(shared_cluster, tmp_path, names) as requests,
          api.Client(tmp_path, TIMEOUT_SECONDS if is_accepted else 2) as client,
          contextlib.suppress(api.CutoverError)):
        client.get_vm("web")
    assert bool(requests) == is_accepted


@pytest.mark.parametrize("kind, name, host, is_accepted", [
    ("DNS", "R0H0.example.com", "r0h0.Example.com.", True),
    ("DNS", "*.example.com", "r0h0.example.com", True),
    ("DNS", "*.example.com", "a.r0h0.example.com", False),
    ("DNS", "r*.example.com", "r0h0.example.com", False),
    ("DNS", "*.com", "example.com", False),
    ("DNS", "*.0.0.1", "127.0.0.1", False),
    ("URI", "r0h0.example.com", "r0h0.example.com", False),
    ("IP Address", "0:0:0:0:0:0:0:1", "::1", True),
    ("IP Address", "0:0:0:0:0:0:0:1", "::2", False),
    ("IP Address", "127.0.0.1", "localhost", False),
])
def test_python_matches_addresses_as_grpc_does(api, kind, name, host, is_accepted):
    host_channel = importlib.import_module("cutover_client.host_channel")
    assert host_channel.has_address([(kind, name)], host) == is_accepted


def test_python_checks_the_role_on_each_connection(api, shared_cluster, tmp_path):
    """A guest's server takes over the address after a host has answered there."""
    (guest_directory := tmp_path / "guest").mkdir()
    with (serve_mock_api(shared_cluster, tmp_path, HOST_NAMES),
          serve_mock_api(shared_cluster, guest_directory, GUEST_NAMES) as guest_requests,
          contextlib.closing(TcpRelay(read_endpoint(tmp_path))) as relay):
        (tmp_path / "client.toml").write_text(f'endpoints = ["{relay.address}"]\n')
        connection = api.connection.Connection(tmp_path, TIMEOUT_SECONDS)
        with connection.get_channel(relay.address).connect(TIMEOUT_SECONDS) as channel:
            # gRPC has not yet made its own connection.
            relay.target_port = int(read_endpoint(guest_directory).rpartition(":")[2])
            with pytest.raises(grpc.RpcError, match="is not in peer certificate"):
                channel.unary_unary("/cutover.v1.Cutover/GetVm")(b"", timeout=TIMEOUT_SECONDS)
    assert not guest_requests


def test_python_works_through_a_round_robin_proxy_and_causes_no_warning(api, cluster, tmp_path):
    class RoundRobinRelay(TcpRelay):
        ports = itertools.cycle(int(host["api_address"].rpartition(":")[2])
                                for host in cluster.get_hosts().values())
        target_port = property(lambda self: next(self.ports), lambda self, port: None)

    with contextlib.closing(RoundRobinRelay("127.0.0.1:0")) as relay:
        select_endpoint(cluster, relay.address, tmp_path)
        with api.Client(tmp_path) as client:
            hosts = client.list_hosts()
    assert hosts and not any("No match found" in cluster.read_log(host.name) for host in hosts)


def read_endpoint(directory):
    return tomllib.loads((directory / "client.toml").read_text())["endpoints"][0]
