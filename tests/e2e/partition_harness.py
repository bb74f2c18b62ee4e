"""A fleet in a private network namespace, for partitions, faults of etcd members and restores.

    @run_in_namespace
    def test_example(fleet):
        fleet.start_etcd()
        fleet.start_hosts("source", "destination")

Each host has an address of its own, and reaches etcd at a second one, so a rule can match either.
The hosts use no TLS. The commands and guests are those of `harness.Cluster`.
"""

import base64
import contextlib
import functools
import importlib
import inspect
import json
import os
import shutil
import re
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from harness import (BIN_DIRECTORY, CUTOVERD, Cluster, fetch_text, fill_memory, run_program,
                     wait_until)
from known_issues import PromiseViolation
from packet_relay import HandoffRelay, add_drop_rules, delete_drop_rules

# The kernel ends every process of the PID namespace when the test's exits.
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
TEST_TIMEOUT_SECONDS = 600
VIOLATION_STATUS = 10

MEMBERS = ("etcd0", "etcd1", "etcd2")
PEER_PORT, API_PORT, METRICS_PORT = 7400, 7401, 7402
# A keepalive ping and an acknowledgement of one.
MAX_IDLE_BYTES = 80
# Small enough for `fill_etcd`.
SMALL_QUOTA_FLAG = "--quota-backend-bytes=4000000"

HOST_CONFIG = """\
name = "{name}"
rack = {rack}
memory = "1GiB"
memory_reserve = 0
loop_cores = []
ready_file = "{ready_file}"
[listen]
peer = "{address}:{peer_port}"
api = "{address}:{api_port}"
metrics = "{address}:{metrics_port}"
[tls]
enabled = false
[directory]
endpoints = {endpoints}
{settings}
"""


def run_in_namespace(test):
    """Run `test(fleet, **parameters)` in a child process that has its own network and PIDs.

    The parameters must be serializable as JSON, so they cannot be fixtures. A PromiseViolation
    stays one, for `expect_violation`.
    """
    @functools.wraps(test)
    def run_child(tmp_path, **parameters):
        result = subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, __file__, Path(inspect.getfile(test)).stem,
             test.__name__, tmp_path, json.dumps(parameters)],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            timeout=TEST_TIMEOUT_SECONDS, check=False)
        if result.returncode == VIOLATION_STATUS:
            raise PromiseViolation(result.stdout)
        assert result.returncode == 0, f"{result.stdout}\nThe logs are in {tmp_path}/nodes"

    fleet_parameter, *others = inspect.signature(test).parameters.values()
    run_child.__signature__ = inspect.Signature([fleet_parameter.replace(name="tmp_path"), *others])
    return run_child


def get_client_port(member):
    return 23790 + MEMBERS.index(member)


def get_peer_url(member):
    return f"http://127.0.0.1:{23800 + MEMBERS.index(member)}"


def format_set(values):
    """Return `values` as a set of nft."""
    return "{ " + ", ".join(map(str, values)) + " }"


class Fleet(Cluster):
    """Three etcd members and any number of hosts. Nothing runs until it is started."""

    def __init__(self, directory):
        super().__init__(directory)
        self.nodes = {}
        # Further flags of each etcd member.
        self.etcd_flags = []
        # By host: TOML that ends its configuration.
        self.host_settings = {}
        # By host: its rack, if not 0.
        self.racks = {}
        # By host: the daemon that `start_hosts` runs, if not this build's.
        self.programs = {}
        # By host. Set one before the host starts to override it, as with a loopback address.
        self.addresses = {}
        # Each member preallocates 128 MB of log, so the members' data is on a tmpfs.
        self.data_directory = self.directory / "data"
        self.data_directory.mkdir()
        run_program(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", self.data_directory])
        run_program(["ip", "link", "set", "lo", "up"])
        for network in ("192.0.2.0/24", "198.51.100.0/24"):
            run_program(["ip", "address", "add", network, "dev", "lo"])

    def start_node(self, node, command):
        self.get_node_directory(node).mkdir(parents=True, exist_ok=True)
        with (self.get_node_directory(node) / "log").open("a") as log:
            self.nodes[node] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def get_pid(self, node):
        return self.nodes[node].pid

    def get_exit_status(self, node):
        """Return None while the node runs."""
        return self.nodes[node].poll()

    def kill(self, node):
        self.nodes[node].kill()
        self.nodes[node].wait()

    # etcd

    def get_member_flags(self, member):
        """Return the flags that both `etcd` and `etcdctl snapshot restore` take."""
        cluster = ",".join(f"{other}={get_peer_url(other)}" for other in MEMBERS)
        return [f"--name={member}", f"--data-dir={self.data_directory / member}",
                f"--initial-cluster={cluster}",
                f"--initial-advertise-peer-urls={get_peer_url(member)}"]

    def start_member(self, member, *flags):
        port = get_client_port(member)
        self.start_node(member, [
            shutil.which("etcd", path=BIN_DIRECTORY) or "etcd", *self.get_member_flags(member),
            f"--listen-peer-urls={get_peer_url(member)}",
            f"--listen-client-urls=http://0.0.0.0:{port}",
            f"--advertise-client-urls=http://127.0.0.1:{port}", "--election-timeout=500",
            "--heartbeat-interval=50", "--pre-vote=true", "--logger=zap", "--log-level=warn",
            *self.etcd_flags, *flags])

    def is_member_healthy(self, member):
        with contextlib.suppress(OSError):
            return "true" in fetch_text(f"http://127.0.0.1:{get_client_port(member)}/health")
        return False

    def start_etcd(self):
        for member in MEMBERS:
            self.start_member(member)
        wait_until(lambda: all(map(self.is_member_healthy, MEMBERS)), "etcd is healthy")

    def stop_etcd(self):
        for member in MEMBERS:
            self.nodes[member].kill()
        for member in MEMBERS:
            self.nodes[member].wait()

    def run_etcdctl(self, *arguments, member="etcd0", expected_status=0, input_text=""):
        return run_program(["etcdctl", f"--endpoints=127.0.0.1:{get_client_port(member)}",
                            *arguments], expected_status, input_text)

    def read_etcd_values(self, prefix):
        """Return the bytes at each key that starts with `prefix`."""
        reply = json.loads(self.run_etcdctl("get", "--prefix", prefix, "-w", "json").stdout)
        return {base64.b64decode(entry["key"]).decode(): base64.b64decode(entry.get("value", ""))
                for entry in reply.get("kvs", [])}

    def write_etcd_value(self, key, value):
        subprocess.run(["etcdctl", f"--endpoints=127.0.0.1:{get_client_port('etcd0')}", "put", key],
                       input=value, capture_output=True, check=True)

    def get_member_status(self, member):
        output = self.run_etcdctl("endpoint", "status", "-w", "json", member=member).stdout
        return json.loads(output)[0]["Status"]

    def demote_member(self, member):
        """Make `member` a follower, so that its fault causes no election."""
        def move_leader():
            status = self.get_member_status(member)
            if status.get("leader") != status["header"]["member_id"]:
                return "leader" in status
            successor = self.get_member_status(MEMBERS[MEMBERS.index(member) - 1])
            self.run_etcdctl("move-leader", f"{successor['header']['member_id']:x}",
                             member=member, expected_status=None)
            return False

        wait_until(move_leader, f"{member} is a follower")

    def read_sent_bytes(self, host):
        """Return the bytes that `host` has sent, for each member that it has a connection to."""
        sockets = run_program(["ss", "-HtniO", "state", "established", "dst",
                               self.get_etcd_address(host)]).stdout
        members = {get_client_port(member): member for member in MEMBERS}
        sizes = {}
        for line in sockets.splitlines():
            port = int(line.split()[3].rsplit(":", 1)[1])
            if port in members and (match := re.search(r"bytes_sent:(\d+)", line)):
                sizes[members[port]] = sizes.get(members[port], 0) + int(match[1])
        return sizes

    def list_members_of(self, host):
        """Return the members that `host` sends requests to.

        A host keeps a connection to each member, and reads a key every few seconds.
        """
        before = self.read_sent_bytes(host)
        if len(before) <= 1:
            return list(before)

        def list_active_members():
            return [member for member, size in self.read_sent_bytes(host).items()
                    if size - before.get(member, 0) > MAX_IDLE_BYTES]

        wait_until(list_active_members, f"{host} sends a request")
        time.sleep(0.5)
        return list_active_members()

    def demote_member_of(self, host):
        """Return the one member that `host` uses, as a follower."""
        def get_only_member():
            members = self.list_members_of(host)
            return len(members) == 1 and members[0]

        member = wait_until(get_only_member, f"{host} uses one member")
        self.demote_member(member)
        return member

    def hang_disk(self, member):
        """Block each fdatasync of `member` from now on."""
        pid = self.get_pid(member)
        self.start_node(f"{member}-strace", [
            "strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync",
            "-e", f"inject=fdatasync:delay_enter={TEST_TIMEOUT_SECONDS}s", "-p", pid])
        wait_until(lambda: not any("TracerPid:\t0\n" in path.read_text()
                                   for path in Path(f"/proc/{pid}/task").glob("*/status")),
                   f"strace has attached to {member}")

    def fill_etcd(self):
        """Raise the alarm of an etcd that was started with SMALL_QUOTA_FLAG."""
        wait_until(lambda: "space exceeded" in self.run_etcdctl(
            "put", "/filler", expected_status=None, input_text="x" * 100_000).stderr,
            "etcd is at its quota")

    def compact_etcd(self):
        """Free the space that `fill_etcd` took. The alarm stays until it is disarmed."""
        self.run_etcdctl("compact", self.get_member_status("etcd0")["header"]["revision"],
                         "--physical")
        for member in MEMBERS:
            self.run_etcdctl("defrag", member=member)

    def save_backup(self, name="backup"):
        """Return the path of a snapshot that holds every acknowledged write."""
        # A member serves a linearizable read only once it has applied them, and `defrag` commits
        # them to the database file that the snapshot copies.
        self.run_etcdctl("get", "/cutover/")
        self.run_etcdctl("defrag")
        self.run_etcdctl("snapshot", "save", self.data_directory / name)
        return self.data_directory / name

    def erase_member_data(self, member):
        shutil.rmtree(self.data_directory / member)

    def replace_etcd_data(self, backup):
        """Give the stopped members the data of `backup`, or none if that is None."""
        for member in MEMBERS:
            self.erase_member_data(member)
            if backup:
                run_program(["etcdctl", "snapshot", "restore", backup,
                             *self.get_member_flags(member)])

    def restore_etcd(self, backup):
        """Steps 1, 3 and 4 of the procedure in docs/directory.md, without its wait."""
        self.stop_etcd()
        self.replace_etcd_data(backup)
        self.start_etcd()

    def copy_member_disk(self, member):
        """Return a function that gives the stopped `member` the data that it has now."""
        data, copy = self.data_directory / member, self.data_directory / f"{member}-copy"
        self.send_signal(member, signal.SIGSTOP)
        run_program(["cp", "-a", "--sparse=always", data, copy])
        self.send_signal(member, signal.SIGCONT)

        def revert_disk():
            shutil.rmtree(data)
            copy.rename(data)

        return revert_disk

    # Hosts

    def get_address(self, host):
        return self.addresses.setdefault(host, f"192.0.2.{len(self.addresses) + 1}")

    def get_etcd_address(self, host):
        self.get_address(host)
        return f"198.51.100.{list(self.addresses).index(host) + 1}"

    def start_host(self, host, name=None, program=CUTOVERD):
        """Start a daemon without waiting. `name` is its name in the fleet, if not `host`."""
        directory = self.get_node_directory(host)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "ready.json").unlink(missing_ok=True)
        endpoints = [f"{self.get_etcd_address(host)}:{get_client_port(member)}"
                     for member in MEMBERS]
        (directory / "config.toml").write_text(HOST_CONFIG.format(
            name=name or host, ready_file=directory / "ready.json", address=self.get_address(host),
            peer_port=PEER_PORT, api_port=API_PORT, metrics_port=METRICS_PORT,
            rack=self.racks.get(host, 0), endpoints=json.dumps(endpoints),
            settings=self.host_settings.get(host, "")))
        self.start_node(host, [program, "--config", directory / "config.toml"])

    def is_host_ready(self, host):
        return (self.get_node_directory(host) / "ready.json").exists()

    def start_hosts(self, *hosts):
        """Start `hosts`, wait until they serve, and make all hosts the clients' endpoints."""
        for host in hosts:
            self.start_host(host, program=self.programs.get(host, CUTOVERD))
        wait_until(lambda: all(map(self.is_host_ready, hosts)), f"{hosts} serve")
        self.set_endpoints(*self.addresses)

    def set_endpoints(self, *hosts):
        endpoints = [f"{self.get_address(host)}:{API_PORT}" for host in hosts]
        (self.directory / "client.toml").write_text(
            f"tls = false\nendpoints = {json.dumps(endpoints)}\n")

    def limit_bandwidth(self, host, rate):
        """Cap the page traffic of a host that has not yet started."""
        self.host_settings[host] = f'[migration]\nbandwidth = "{rate}"'

    def patch_host(self, host):
        """Drain, restart and uncordon `host`."""
        self.run("drain", host)
        self.kill(host)
        self.start_hosts(host)
        self.run("host", "uncordon", host)

    def read_metric(self, host, name):
        return self.read_metrics(host)[f"cutover_{name}"]

    def count_vms(self, host, *residencies):
        metrics = self.read_metrics(host)
        return int(sum(metrics[f'cutover_vms{{residency="{name}"}}'] for name in residencies))

    def list_running_hosts(self, *hosts):
        """Return those of `hosts` that run a VM, by their own word."""
        return [host for host in hosts if self.count_vms(host, "resident", "settling", "outgoing")]

    def describe_vm(self, name):
        """Return "STATE on HOST", or the error of `vm show`."""
        result = self.run("vm", "show", name, "--json", expected_status=None)
        if result.returncode != 0:
            return result.stderr
        return "{state} on {host}".format(**json.loads(result.stdout))

    def wait_for_vm(self, name, description):
        wait_until(lambda: self.describe_vm(name) == description, f"{name} is {description}")

    # Partitions. Each returns a function that heals it.

    def drop_packets(self, *matches):
        """Drop the packets that any of the nft expressions `matches` selects."""
        return functools.partial(delete_drop_rules, add_drop_rules(*matches))

    def cut_off_from_etcd(self, host):
        return self.drop_packets(f"ip daddr {self.get_etcd_address(host)}")

    def cut_off_from_member(self, host, member):
        return self.drop_packets(
            f"ip daddr {self.get_etcd_address(host)} tcp dport {get_client_port(member)}")

    def cut_off_from_hosts(self, host):
        """Clients cannot reach `host` either. It still reaches etcd."""
        address = self.get_address(host)
        return self.drop_packets(f"ip daddr {address}", f"ip saddr {address}")

    def isolate_host(self, host):
        addresses = format_set([self.get_address(host), self.get_etcd_address(host)])
        return self.drop_packets(f"ip daddr {addresses}", f"ip saddr {addresses}")

    def cut_channel_link(self, first_host, second_host):
        """Drop the UDP packets between two hosts."""
        pair = format_set([self.get_address(first_host), self.get_address(second_host)])
        return self.drop_packets(f"ip saddr {pair} ip daddr {pair} ip protocol udp")


class Handoff:
    """Moves VM "web" from host "source" to "destination", and interrupts that at READY.

    VM "peer", on host "other", has mapped page 0 of "web". The constructor starts the fleet.
    """

    def __init__(self, fleet, mebibyte_count=1):
        """The pre-copy takes 4 s for each of the VM's `mebibyte_count`."""
        self.fleet = fleet
        fleet.limit_bandwidth("source", "256KiB/s")
        fleet.start_etcd()
        fleet.start_hosts("other", "source", "destination")
        web = fleet.create_guest("web", "source", f"{mebibyte_count}MiB")
        fill_memory(web, mebibyte_count)
        self.peer = fleet.create_guest("peer", "other")
        ref = web.call("grant", remote="peer", page=0, writable=True)["ref"]
        self.handle = self.peer.call("map", remote="web", ref=ref)["handle"]

    def start_precopy(self, partitioned_host, *other_hosts):
        """At the handoff, `partitioned_host` will be cut off from etcd and from the other side.

        `other_hosts` will be cut off from etcd too.
        """
        self.partitioned_host = partitioned_host
        self.relay = HandoffRelay(*map(self.fleet.get_address, ("source", "destination")),
                                  *map(self.fleet.get_etcd_address,
                                       (partitioned_host, *other_hosts)))
        self.migrate = self.fleet.spawn("migrate", "web", "--to", "destination")
        wait_until(lambda: self.relay.has_seen_ready.is_set()
                   or self.fleet.count_vms("destination", "incoming"), "the pre-copy has begun")

    def wait_for_partition(self):
        """Wait until the partitioned host has timed out, and cut it off from "other" too."""
        def has_seen_ready():
            # On an overloaded machine, the page connection can time out and end the pre-copy.
            if self.migrate.poll() is not None and not self.relay.has_seen_final:
                error = self.migrate.stderr.read()
                assert re.search("page connection to host|does not answer", error), error
                self.migrate = self.fleet.spawn("migrate", "web", "--to", "destination")
            return self.relay.has_seen_ready.is_set()

        wait_until(has_seen_ready, "the destination sends READY")
        self.heal_peer_link = self.fleet.cut_channel_link(self.partitioned_host, "other")
        wait_until(lambda: self.fleet.read_metric(self.partitioned_host, "handoff_timeouts_total"),
                   f"{self.partitioned_host} has timed out")

    def heal_etcd_link(self):
        self.relay.is_etcd_healed = True

    def heal_host_links(self):
        self.relay.is_link_healed = True
        self.heal_peer_link()

    def write_from_peer(self, hex_bytes):
        self.peer.call("write_grant", handle=self.handle, offset=0, hex=hex_bytes)

    def read_granted_page(self, length):
        return self.fleet.open_guest("web").call("read_memory", address=0, length=length)["hex"]


def run_test(module_name, test_name, directory, parameters):
    """Return the exit status of the child process of `run_in_namespace`."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.environ["no_proxy"] = "*"
    test = getattr(importlib.import_module(module_name), test_name).__wrapped__
    fleet = Fleet(directory)
    try:
        test(fleet, **json.loads(parameters))
    except PromiseViolation:
        traceback.print_exc()
        return VIOLATION_STATUS
    fleet.check_logs()
    return 0


if __name__ == "__main__":
    sys.exit(run_test(*sys.argv[1:]))
