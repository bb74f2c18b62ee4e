"""A host whose configuration or directory cannot work names the cause, and is never ready."""

import http.client
import json
import os
import re
import signal
import socket
import ssl

import pytest

from harness import CUTOVERD, MEBIBYTE, run_program, wait_until
from test_directory_recovery import (MEMBERS, erase_disk, get_flags, list_locations,
                                     restore_backup, run_etcdctl)

SINGLE_HOST = ("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)


def edit_config(cluster, host, **values):
    """Set keys of the host's configuration, and return its path."""
    path = cluster.get_node_directory(host) / "config.toml"
    text = path.read_text()
    for key, value in values.items():
        line = f"{key} = {json.dumps(value)}"
        text, count = re.subn(rf"(?m)^{key} = .*", line, text)
        text = text if count else f"{line}\n{text}"
    path.write_text(text)
    return path


def get_endpoint(cluster):
    return get_flags(cluster, "etcd0")["--advertise-client-urls"].removeprefix("https://")


def wait_for_log_message(cluster, host, expected_text):
    """Start the host's daemon again, and read its log up to `expected_text`."""
    cluster.kill(host)
    daemon = cluster.spawn("--config", edit_config(cluster, host), program=CUTOVERD)
    waits = (line for line in daemon.stderr if "waiting to" in line)
    lines = []
    while len(lines) < 4 and expected_text not in "".join(lines):
        lines.append(next(waits))
    assert expected_text in lines[-1], lines


@pytest.fixture
def stopped_host(module_cluster):
    """The name of a host that is not running. Its configuration is restored afterwards."""
    path = edit_config(module_cluster, "r0h0")
    text = path.read_text()
    module_cluster.kill("r0h0")
    yield "r0h0"
    path.write_text(text)
    module_cluster.run("cluster", "restart", "r0h0")


@pytest.mark.parametrize("values, expected_message", [
    ({"transport": "tcp"}, "channel.transport is tcp, but the running host"),
    ({"memory": "1000TiB", "overcommit_memory": False}, "but this machine has"),
    ({"advertise_host": "192.0.2.1"}, "others cannot reach at the advertised address 192.0.2.1"),
    ({"peer": "0.0.0.0:0", "advertise_host": "0.0.0.0"}, "advertised address 0.0.0.0"),
    ({"advertise_host": "[::1]"}, "advertised address [::1]"),
    ({"api": "127.0.0.2:0"}, "no subject alternative name for 127.0.0.2"),
])
def test_unusable_configuration_is_refused(module_cluster, stopped_host, values, expected_message):
    config = edit_config(module_cluster, stopped_host, **values)
    assert expected_message in run_program([CUTOVERD, "--config", config], 2).stderr
    assert module_cluster.get_hosts()[stopped_host]["state"] == "unreachable"


@pytest.mark.parametrize("fenced_incarnation", [1, 0], ids=["fenced", "dead"])
def test_transport_is_compared_behind_many_absent_hosts(cluster, fenced_incarnation):
    for index in range(64):
        # The fence, and a HostRecord of format 1 with a name, incarnation 1 and the transport.
        name = f"a{index:02}"
        run_etcdctl(cluster, "etcd0", "put", f"/cutover/hosts/{name}",
                    f"{fenced_incarnation:020}\x08\x01\x12\x07\x0a\x03{name}\x10\x01\x72\x03udp")
    cluster.kill("r0h0")
    daemon = cluster.spawn("--config", edit_config(cluster, "r0h0", transport="tcp"),
                           program=CUTOVERD)
    assert "channel.transport is tcp" in next(
        line for line in daemon.stderr if "serving" in line or "channel.transport" in line)


def test_listen_address_that_is_not_up_lets_systemd_try_again(module_cluster, stopped_host):
    config = edit_config(module_cluster, stopped_host, peer="192.0.2.1:0")
    assert "listen on TCP 192.0.2.1" in run_program([CUTOVERD, "--config", config], 1).stderr


def test_listener_on_another_local_address_advertises_that_address(cluster):
    edit_config(cluster, "r0h1", peer="127.0.0.2:0", api="0.0.0.0:0", advertise_host="127.0.0.1",
                memory="1GiB")
    cluster.run("cluster", "restart", "r0h1")
    assert cluster.get_addresses("r0h1")["peer_address"].startswith("127.0.0.2:")
    cluster.run("migrate", cluster.create_vm("web", "r0h0"), "--to", "r0h1")


def test_advertise_host_may_name_a_proxy_on_the_same_machine(cluster):
    config = edit_config(cluster, "r0h1", peer="127.0.0.2:0", api="127.0.0.2:0",
                         advertise_host="127.0.0.1", memory="1GiB")
    cluster.kill("r0h1")
    daemon = cluster.spawn("--config", config, program=CUTOVERD)
    addresses = json.loads(next(line for line in daemon.stderr if '"serving"' in line))
    for key in ("peer_address", "api_address"):
        assert addresses[key].startswith("127.0.0.1:")


def test_loopback_address_is_refused_in_a_remote_fleet(module_cluster, stopped_host):
    isolate = ["unshare", "--map-root-user", "--net"]
    if run_program([*isolate, "true"], None).returncode != 0:
        pytest.skip("this user cannot create a network namespace")
    config = edit_config(module_cluster, stopped_host, endpoints=["192.0.2.1:2379"], metrics="",
                         peer="0.0.0.0:0", api="0.0.0.0:0", advertise_host="127.0.0.1")
    error = run_program([*isolate, CUTOVERD, "--config", config], 2).stderr
    assert "advertises the loopback address" in error


def start_foreign_etcd(cluster):
    """Start an etcd cluster with etcd0's certificate. Return its process and endpoint."""
    flags = get_flags(cluster, "etcd0")
    with socket.create_server(("127.0.0.1", 0)) as unused:
        endpoint = f"127.0.0.1:{unused.getsockname()[1]}"
    peer_url = flags["--listen-peer-urls"].replace("127.0.0.1", "127.0.0.2")
    flags.update({"--listen-client-urls": f"https://{endpoint}", "--listen-peer-urls": peer_url,
                  "--initial-cluster-token": "foreign",
                  "--data-dir": cluster.get_node_directory("foreign") / "data"})
    process = cluster.spawn(*(f"{name}={value}" for name, value in flags.items()),
                            program=os.readlink(f"/proc/{cluster.get_pid('etcd0')}/exe"))
    wait_until(lambda: list_keys(cluster, endpoint).returncode == 0, "the foreign etcd answers")
    return process, endpoint


def list_keys(cluster, endpoint):
    return run_program(["env", "-C", cluster.directory, "etcdctl", "--endpoints", endpoint,
                        "--cacert=ca.crt", "--cert=client.crt", "--key=client.key",
                        "get", "--prefix", "/", "--keys-only"], None)


def test_endpoints_of_two_clusters_never_split_the_fleet(cluster):
    foreign, endpoint = start_foreign_etcd(cluster)
    cluster.kill("r1h1")
    config = edit_config(cluster, "r1h1", endpoints=[get_endpoint(cluster), endpoint])
    assert "two etcd clusters" in run_program([CUTOVERD, "--config", config], 2).stderr

    # The foreign cluster is silent at the start, and later the only one that answers.
    foreign.send_signal(signal.SIGSTOP)
    cluster.run("cluster", "restart", "r1h1")
    cluster.create_vm("web", "r1h1")
    foreign.send_signal(signal.SIGCONT)
    cluster.kill("etcd0")
    wait_until(lambda: cluster.read_log("r1h1").count("two etcd clusters") >= 2,
               "r1h1 has rejected the foreign cluster twice")
    keys = list_keys(cluster, endpoint)
    assert (keys.returncode, keys.stdout) == (0, "")
    cluster.run("cluster", "restart", "etcd0")
    cluster.run("migrate", "web", "--to", "r0h0")


def test_hosts_follow_a_restore_that_changes_the_cluster_id(start_cluster, tmp_path):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2)
    run_etcdctl(cluster, "etcd0", "snapshot", "save", tmp_path / "backup")
    cluster.create_vm("web", "r0h0")
    for member in MEMBERS:
        erase_disk(cluster, member)
    restore_backup(cluster, tmp_path / "backup", "--initial-cluster-token=restored")
    wait_until(lambda: "web" in list_locations(cluster), "the VM's record is repaired")
    cluster.run("migrate", "web", "--to", "r0h1")


@pytest.mark.parametrize("rejecting_side", ["host", "etcd"])
def test_start_names_a_tls_error_of_etcd(start_cluster, rejecting_side):
    cluster, other = start_cluster(*SINGLE_HOST), start_cluster(*SINGLE_HOST)
    files = ({"ca_file": "ca.crt"} if rejecting_side == "host"
             else {"certificate_file": "client.crt", "key_file": "client.key"})
    config = edit_config(cluster, "r0h0")
    for key, name in files.items():
        config.write_text(
            config.read_text().replace(f'{key} = ""', f'{key} = "{other.directory / name}"'))
    wait_for_log_message(cluster, "r0h0", "trust each other's certificates")


def test_start_names_a_missing_etcd_permission(start_cluster):
    cluster = start_cluster(*SINGLE_HOST)
    run_etcdctl(cluster, "etcd0", "user", "add", "root", "--no-password")
    run_etcdctl(cluster, "etcd0", "auth", "enable")
    wait_for_log_message(cluster, "r0h0", "permission denied")


def restart_etcd_with_small_quota(cluster):
    manifest = cluster.directory / "cluster.json"
    manifest.write_text(manifest.read_text().replace(
        '"--logger=zap"', f'"--logger=zap", "--quota-backend-bytes={MEBIBYTE}"'))
    cluster.kill("etcd0")
    cluster.run("cluster", "restart", "etcd0")


def free_etcd_space(cluster):
    deletion = json.loads(run_etcdctl(cluster, "etcd0", "del", "large", "-w", "json").stdout)
    run_etcdctl(cluster, "etcd0", "compact", "--physical", deletion["header"]["revision"])
    run_etcdctl(cluster, "etcd0", "defrag")
    run_etcdctl(cluster, "etcd0", "alarm", "disarm")


def wait_for_vm_creation(cluster, name, host):
    wait_until(lambda: cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                                   expected_status=None).returncode == 0, f"{name} is created")


def test_hosts_name_the_quota_of_an_etcd_that_restarts_full(cluster):
    run_etcdctl(cluster, "etcd0", "put", "large", input_text="x" * MEBIBYTE)
    run_etcdctl(cluster, "etcd0", "defrag")
    restart_etcd_with_small_quota(cluster)
    wait_until(lambda: "quota" in cluster.run("vm", "list", expected_status=1).stderr,
               "a read names the quota")
    assert cluster.read_metrics("r0h0")["cutover_directory_available"] == 0
    free_etcd_space(cluster)
    wait_for_vm_creation(cluster, "web", "r0h0")


def test_full_etcd_is_named_until_it_has_space(cluster):
    restart_etcd_with_small_quota(cluster)
    wait_for_vm_creation(cluster, "web", "r0h0")
    # The refusal raises the alarm, which then refuses every write.
    run_etcdctl(cluster, "etcd0", "put", "large", input_text="x" * MEBIBYTE, expected_status=1)

    error = cluster.run("migrate", "web", "--to", "r0h1", expected_status=1).stderr
    assert "not yet known" in error and "quota" in error
    for command in (("vm", "create", "other", "--host", "r1h0", "--memory", "1MiB"),
                    ("host", "cordon", "r1h0")):
        assert "quota" in cluster.run(*command, expected_status=1).stderr
    assert cluster.read_metrics("r0h0")["cutover_directory_available"] == 0
    wait_for_log_message(cluster, "r1h1", "quota")

    free_etcd_space(cluster)
    wait_until(lambda: cluster.get_vm("web")["host"] == "r0h1", "web has moved")
    wait_until(lambda: cluster.get_hosts()["r1h1"]["state"] == "ready", "r1h1 is ready")
    assert cluster.read_metrics("r0h0")["cutover_directory_available"] == 1


def enable_etcd_authentication(cluster, permission):
    """Give each host `permission` on the directory's prefix, and nothing else."""
    commands = ["user add root --no-password", "role add root", "user grant-role root root",
                "role add host", f"role grant-permission host {permission} /cutover/ --prefix"]
    roles = {cluster.get_node_directory(host) / "node.crt": "host"
             for host in cluster.get_hosts()} | {cluster.directory / "client.crt": "root"}
    for command in commands:
        run_etcdctl(cluster, "etcd0", *command.split())
    for certificate, role in roles.items():
        subject = run_program(["openssl", "x509", "-noout", "-subject", "-in", certificate]).stdout
        user = subject.split("CN = ")[1].strip()
        run_etcdctl(cluster, "etcd0", "user", "add", user, "--no-password")
        run_etcdctl(cluster, "etcd0", "user", "grant-role", user, role)
    run_etcdctl(cluster, "etcd0", "auth", "enable")


def list_called_etcd_methods(cluster):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.load_cert_chain(cluster.directory / "client.crt", cluster.directory / "client.key")
    connection = http.client.HTTPSConnection(get_endpoint(cluster), context=context)
    connection.request("GET", "/metrics")
    return set(re.findall(r'(?m)^grpc_server_started_total\{grpc_method="(\w+)".* [1-9]',
                          connection.getresponse().read().decode()))


def test_hosts_need_only_the_documented_etcd_role(cluster):
    """This etcd allows Maintenance/Status to any user, and later versions only to root."""
    enable_etcd_authentication(cluster, "readwrite")
    cluster.run("cluster", "restart", "etcd0")
    cluster.run("cluster", "restart", "r0h0")
    wait_for_vm_creation(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0")
    assert list_called_etcd_methods(cluster) == {"Range", "Txn", "Watch"}


def test_etcd_that_refuses_writes_is_named_until_it_accepts_them(cluster):
    cluster.create_vm("web", "r0h0")
    enable_etcd_authentication(cluster, "read")

    error = cluster.run("migrate", "web", "--to", "r0h1", expected_status=1).stderr
    assert "not yet known" in error and "permission denied" in error
    assert cluster.read_metrics("r0h0")["cutover_directory_available"] == 0
    assert cluster.read_metrics("r0h0")["cutover_directory_refusing_writes"] == 1

    run_etcdctl(cluster, "etcd0", "auth", "disable")
    wait_until(lambda: cluster.get_vm("web")["host"] == "r0h1", "web has moved")
    assert cluster.read_metrics("r0h0")["cutover_directory_available"] == 1
