"""Each sign of life refuses a fence by itself."""

import resource
import shutil
import signal
import socket
import time
import tomllib

import pytest

from harness import run_program, wait_until
from test_certificate_expiry import LIFETIME_SECONDS, issue_certificate
from test_directory_recovery import run_etcdctl


def replace_in_record(cluster, host, old_text, new_text):
    """The two texts must have the same length."""
    key = f"/cutover/hosts/{host}"
    value = run_etcdctl(cluster, "etcd0", "get", key, "--print-value-only", "--hex").stdout
    record = bytes.fromhex(value.replace("\\x", "")).replace(old_text.encode(), new_text.encode())
    run_etcdctl(cluster, "etcd0", "put", key, input_text=record.decode(errors="surrogateescape"))


def redirect_addresses(cluster, host, addresses):
    """Replace the port of each of `addresses` in the host's record with one that is closed."""
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        closed_address = f"127.0.0.1:{unused.getsockname()[1]}"
    for address in addresses:
        replace_in_record(cluster, host, address, closed_address)


def assert_fence_is_refused(cluster, expected_evidence):
    error = cluster.run("host", "fence", "r0h0", expected_status=1).stderr
    assert f"still answers {expected_evidence}" in error
    assert cluster.get_hosts()["r0h0"]["state"] == "unreachable"


def test_host_whose_certificate_is_rejected_is_not_fenced(cluster, tmp_path):
    tls = tomllib.loads((cluster.get_node_directory("r0h0") / "config.toml").read_text())["tls"]
    request = ["openssl", "req", "-x509", "-key", tls["key_file"]]
    authority = run_program([*request, "-subj", "/CN=second CA"]).stdout
    (tmp_path / "ca.crt").write_text(authority)
    with open(tls["ca_file"], "a") as trusted:
        trusted.write(authority)
    run_program([*request, "-subj", "/CN=r0h0", "-CA", tmp_path / "ca.crt", "-CAkey",
                 tls["key_file"], "-addext",
                 "subjectAltName=URI:cutover://host/r0h0,IP:127.0.0.1",
                 "-out", tls["certificate_file"]])
    wait_until(lambda: cluster.get_hosts()["r0h0"]["state"] == "unreachable", "clients reject r0h0")
    assert_fence_is_refused(cluster, "at " + cluster.get_addresses("r0h0")["api_address"])


@pytest.mark.parametrize("api_host, lifetime_seconds", [
    ("127.0.0.1", 2 * LIFETIME_SECONDS), ("localhost", 3600)], ids=["expired", "lacks_address"])
def test_host_whose_certificate_became_invalid_is_not_fenced(
        cluster, tmp_path, api_host, lifetime_seconds, api):
    def install_certificate(further_names, lifetime_seconds):
        issue_certificate(tmp_path, "node", cluster.directory / "ca",
                          f"subjectAltName=URI:cutover://host/r0h0,IP:127.0.0.1{further_names}",
                          time.time() + lifetime_seconds)
        for name in ("node.crt", "node.key"):
            shutil.copy(tmp_path / name, cluster.get_node_directory("r0h0"))

    cluster.create_guest("web", "r0h0").call("write_memory", address=0, hex="01")
    install_certificate("", lifetime_seconds)
    # A host does not load a certificate that lacks its address, so the address changes instead.
    loaded_address = cluster.get_addresses("r0h0")["api_address"]
    api_address = loaded_address.replace("127.0.0.1", api_host)
    replace_in_record(cluster, "r0h0", loaded_address, api_address)
    wait_until(lambda: cluster.get_hosts()["r0h0"]["state"] == "unreachable", "clients reject r0h0")
    assert_fence_is_refused(cluster, "at " + api_address)
    # The CLI probes the host itself, so only this call tests the guard behind the API.
    with api.Client(cluster.directory) as client:
        with pytest.raises(api.CutoverError, match="still answers"):
            client.fence_host("r0h0")

    install_certificate(",DNS:localhost", 3600)
    wait_until(lambda: cluster.get_hosts()["r0h0"]["state"] == "ready", "clients accept r0h0")
    assert cluster.open_guest("web").call("read_memory", address=0, length=1)["hex"] == "01"


@pytest.mark.parametrize("is_peer_port_open", [True, False])
def test_host_without_a_reachable_api_is_not_fenced(cluster, is_peer_port_open):
    api, peer = (cluster.get_addresses("r0h0")[key] for key in ("api_address", "peer_address"))
    redirect_addresses(cluster, "r0h0", [api] if is_peer_port_open else [api, peer])
    assert_fence_is_refused(cluster, f"at {peer}" if is_peer_port_open else "through etcd")


def test_host_that_accepts_no_connection_is_not_fenced(cluster):
    resource.prlimit(cluster.get_pid("r0h0"), resource.RLIMIT_NOFILE, (3, 3))
    assert_fence_is_refused(cluster, "through etcd")


def test_few_hosts_serve_one_fence(start_cluster):
    """Each of them asks other hosts for signs of life, and a rack's fences run at once."""
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 10)
    cluster.send_signal("r0h0", signal.SIGSTOP)
    cluster.run("host", "fence", "r0h0")
    serving_hosts = [host for host in cluster.get_hosts() if "FenceHost" in cluster.read_log(host)]
    assert 1 <= len(serving_hosts) <= 3
