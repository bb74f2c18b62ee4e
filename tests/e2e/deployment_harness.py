"""A fleet made with openssl, etcd and cutoverd alone, on IPv6. Each host has a network namespace.

The process that uses it must be in namespaces of its own. It is the router, and runs etcd.
"""

import subprocess

from harness import CUTOVERD, Cluster, run_program, wait_until

ROUTER_ADDRESS = "fd00::1"
# As an editor on Windows saves it: with a byte order mark and CRLF.
CONFIG = """\ufeffname = "{name}"
rack = {rack}
memory = "{memory}"
memory_reserve = 0
loop_cores = []
log_level = "INFO"
[listen]
peer = "[::]:7400"
api = "[{address}]:7401"
metrics = "[{address}]:7402"
advertise_host = "{address}"
[tls]
ca_file = "ca.crt"
certificate_file = "{name}.crt"
key_file = "{name}.key"
[directory]
endpoints = ["[{router}]:2379"]
[channel]
transport = "UDP"
"""


def run_commands(*commands):
    for command in commands:
        run_program(command.split())


class Deployment(Cluster):
    """Its directory is also the operator's. Its processes end with the pid namespace."""

    def __init__(self, directory, hosts):
        """`hosts` maps each name to a rack and a memory size."""
        super().__init__(directory)
        self.addresses = {name: f"fd00:{index + 1}::2" for index, name in enumerate(hosts)}
        self.daemons = {}
        run_commands("mount -t tmpfs tmpfs /run", "ip link set lo up",
                     f"ip address add {ROUTER_ADDRESS} dev lo",
                     "sysctl -qw net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0")
        self.run_openssl("ca")
        self.issue_certificate("client", "URI:cutover://operator/night")
        self.issue_certificate("etcd", f"IP:{ROUTER_ADDRESS}")
        self.start_etcd()
        for name, (rack, memory) in hosts.items():
            self.add_host(name, rack, memory)
        endpoints = ", ".join(f'"[{address}]:7401"' for address in self.addresses.values())
        (self.directory / "client.toml").write_text(f"endpoints = [{endpoints}]\n")
        for name in hosts:
            self.start_host(name)

    def run_openssl(self, name, *arguments):
        run_program(["env", "-C", self.directory, "openssl", "req", "-x509", "-days", 365, "-noenc",
                     "-subj", f"/CN={name}", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                     "-keyout", f"{name}.key", "-out", f"{name}.crt", *arguments])

    def issue_certificate(self, name, alternative_names):
        self.run_openssl(name, "-CA", "ca.crt", "-CAkey", "ca.key",
                         "-addext", "basicConstraints=critical,CA:FALSE",
                         "-addext", f"subjectAltName={alternative_names}")

    def start_program(self, log_name, *command):
        with (self.directory / f"{log_name}.log").open("w") as log:
            return subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)

    def start_etcd(self):
        url = f"https://[{ROUTER_ADDRESS}]:2379"
        self.daemons["etcd"] = self.start_program(
            "etcd", "etcd", "--data-dir=/run/etcd", f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}", "--cert-file=etcd.crt", "--key-file=etcd.key",
            "--trusted-ca-file=ca.crt", "--client-cert-auth")

    def add_host(self, name, rack, memory):
        address = self.addresses[name]
        gateway = address[:-1] + "1"
        run_commands(f"ip netns add {name}",
                     f"ip link add {name} type veth peer uplink netns {name}",
                     f"ip netns exec {name} sysctl -qw net.ipv6.conf.uplink.accept_dad=0",
                     f"ip address add {gateway}/64 dev {name}", f"ip link set {name} up",
                     f"ip -n {name} address add {address}/64 dev uplink",
                     f"ip -n {name} link set uplink up", f"ip -n {name} link set lo up",
                     f"ip -n {name} route add default via {gateway}")
        self.issue_certificate(name, f"URI:cutover://host/{name},IP:{address}")
        (self.directory / f"{name}.toml").write_text(
            CONFIG.format(name=name, rack=rack, memory=memory, address=address,
                          router=ROUTER_ADDRESS),
            encoding="utf-8", newline="\r\n")

    def start_host(self, name):
        daemon = self.daemons[name] = self.start_program(
            name, "ip", "netns", "exec", name, CUTOVERD, "--config", f"{name}.toml")
        wait_until(lambda: '"serving"' in self.read_log(name) or daemon.poll() is not None,
                   f"{name} has started")
        assert daemon.poll() is None, self.read_log(name)

    def restart_host(self, name):
        self.daemons[name].terminate()
        wait_until(lambda: self.daemons[name].poll() == 0, f"{name} has stopped")
        self.start_host(name)
        # SIGTERM leaves a host cordoned.
        self.run("host", "uncordon", name)

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()
