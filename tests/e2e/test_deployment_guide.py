"""Runs the commands of docs/deployment.md in a network namespace that has the guide's addresses.

Each machine is a directory that stands for its root. Shell functions replace the commands that
would change this machine, and `Machine.restart` replaces systemd.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness import (BIN_DIRECTORY, SOURCE_DIRECTORY, Cluster, open_channel, run_program,
                     stop_process, wait_until)
from test_path_faults import NAMESPACE_COMMAND

GUIDE = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
CA_BLOCK, ETCD_BLOCK, HOST_BLOCK, OPERATOR_BLOCK, ROTATION_BLOCK = re.findall(
    r"```sh\n(.*?)```", GUIDE, re.DOTALL)
PRELUDE = """set -euo pipefail
sudo() { [[ $1 != -u ]] || shift 2; "$@"; }
install() { command install $(sed -E 's/-g [a-z]+//' <<<"$*"); }
apt() { :; }
sysctl() { :; }
systemctl() { :; }
"""


def run_script(directory, script):
    environment = {"PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}", "HOME": str(directory)}
    run_program(["env", "-C", directory, "bash", "-c", PRELUDE + script], environment=environment)


class Machine:
    def __init__(self, directory, block, **variables):
        self.directory, self.variables, self.process = directory, variables, None
        self.root = directory / variables["name"]
        (self.root / "etc/default").mkdir(parents=True)
        example, commands = block.split("\n", 1)
        assert set(re.findall(r"(\w+)=", example)) == set(variables)
        self.commands = commands.replace("/etc/", f"{self.root}/etc/").replace(
            "/var/lib/", f"{self.root}/").replace("/usr/share/cutover",
                                                  f"{SOURCE_DIRECTORY}/packaging")
        run_program(["ip", "address", "add", variables["address"], "dev", "lo"])
        self.run_commands(self.commands)

    def run_commands(self, commands):
        assignments = " ".join(f"{name}={value}" for name, value in self.variables.items())
        run_script(self.directory, f"{assignments}\n{commands}")

    def install_certificates(self):
        self.run_commands(find_install_command(self.commands))

    def restart(self):
        if self.process:
            stop_process(self.process)
        with (self.root / "log").open("a") as log:
            self.process = subprocess.Popen(["bash", "-c", self.get_start_command()],
                                            stdout=log, stderr=log)


class Member(Machine):
    def get_start_command(self):
        # On one loopback interface, a connection's source address is that of its destination.
        return (f"set -a; source {self.root}/etc/default/etcd; "
                "exec etcd --experimental-peer-skip-client-san-verification")

    def is_healthy(self):
        files = self.root / "etc/etcd"
        return run_program(
            ["etcdctl", "--endpoints", f"https://{self.variables['address']}:2379", "--cacert",
             files / "ca.crt", "--cert", files / "member.crt", "--key", files / "member.key",
             "endpoint", "health"], expected_status=None).returncode == 0


class Host(Machine):
    def get_start_command(self):
        # The hosts share one loopback interface, on which only one can have the metrics port.
        config = self.root / "etc/cutover/cutoverd.toml"
        config.write_text(config.read_text().replace("127.0.0.1", self.variables["address"]))
        return f"exec {BIN_DIRECTORY}/cutoverd --config {config}"

    def restart(self):
        log = self.root / "log"
        log.write_text("")
        super().restart()
        wait_until(lambda: '"serving"' in log.read_text(), f"{log} shows that the host serves")


def find_install_command(block):
    [command] = re.findall(r"(?m)^(?:sudo )?install .*", block)
    return command


def patch_fleet(operator, hosts):
    """Drain and restart each host, so that it needs new connections to etcd and to its peers."""
    for host in hosts:
        operator.run("drain", host.variables["name"])
        host.restart()
        operator.run("host", "uncordon", host.variables["name"])


def follow_guide(directory):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_program(["ip", "link", "set", "lo", "up"])
    run_script(directory, CA_BLOCK)
    members = [Member(directory, ETCD_BLOCK, name=f"etcd{n}", address=f"192.0.2.{n}")
               for n in (1, 2, 3)]
    hosts = [Host(directory, HOST_BLOCK, name=f"r{n}h0", address=f"192.0.2.1{n}", rack=n,
                  memory="64MiB") for n in (0, 1)]
    for machine in members + hosts:
        machine.restart()
    run_script(directory, OPERATOR_BLOCK)

    operator = Cluster(directory / ".config/cutover")
    web, disk = operator.create_guest("web", "r0h0"), operator.create_guest("disk", "r1h0")
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    functions = CA_BLOCK[:CA_BLOCK.index("ca=ca1")]
    for index, step in enumerate(ROTATION_BLOCK.splitlines()):
        run_script(directory, functions + step)
        for machine in members + hosts:
            machine.install_certificates()
        run_script(directory, OPERATOR_BLOCK.splitlines()[0] + "\n"
                   + find_install_command(OPERATOR_BLOCK))
        for member in members if index != 1 else []:
            member.restart()
            wait_until(member.is_healthy, f"{member.root} is healthy")
        patch_fleet(operator, hosts)
        disk.call("notify", port=disk_port)
        assert web.call("take_pending")["ports"] == [web_port]


def test_guide_deploys_a_fleet_and_replaces_its_ca(tmp_path):
    try:
        run_program([*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path])
    finally:
        # Each member preallocates 128 MB of log.
        run_program(["rm", "-rf", *tmp_path.glob("etcd*/etcd")])


if __name__ == "__main__" and os.getpid() == 1:
    follow_guide(Path(sys.argv[1]))
