"""A second daemon that starts on another machine just after a restore has erased the live one."""

import os
import shutil
import signal
import sys

from deployment_harness import CONFIG, ROUTER_ADDRESS, Deployment
from harness import CUTOVERD, run_program, wait_until
from test_path_faults import NAMESPACE_COMMAND


def start_duplicate(fleet, host):
    """Start a daemon named `host` in the router's network namespace. Return its log's name."""
    name = f"second-{host}"
    fleet.issue_certificate(name, f"URI:cutover://host/{host},IP:{ROUTER_ADDRESS}")
    config = CONFIG.format(name=host, rack=0, memory="8 MiB", address=ROUTER_ADDRESS,
                           router=ROUTER_ADDRESS).replace(f'"{host}.', f'"{name}.')
    for port in (7400, 7401, 7402):
        config = config.replace(f":{port}", ":0")
    (fleet.directory / f"{name}.toml").write_text(config, encoding="utf-8")
    fleet.start_program(name, CUTOVERD, "--config", f"{name}.toml")
    return name


def wait_for_refusal(fleet, name, expected_text):
    wait_until(lambda: any(text in fleet.read_log(name) for text in (expected_text, '"serving"')),
               f"{name} logs {expected_text!r}")
    assert '"serving"' not in fleet.read_log(name), f"{name} has registered"


def run_etcdctl(fleet, *arguments):
    return run_program(["env", "-C", fleet.directory, "etcdctl", "--cacert=ca.crt",
                        "--cert=client.crt", "--key=client.key",
                        f"--endpoints=https://[{ROUTER_ADDRESS}]:2379", *arguments], None)


def run_restore(directory):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    hosts = ("alder", "birch")
    fleet = Deployment(directory, dict.fromkeys(hosts, (0, "8 MiB")))
    etcd = fleet.daemons["etcd"]
    etcd.send_signal(signal.SIGSTOP)
    shutil.copytree("/run/etcd", "/run/backup")
    etcd.send_signal(signal.SIGCONT)
    fleet.restart_host("alder")
    for host in hosts:
        fleet.create_guest(f"on-{host}", host).call("write_memory", address=0, hex="01")
    # The pause lets the duplicates read the records before the hosts repair them.
    for host in hosts:
        fleet.daemons[host].send_signal(signal.SIGSTOP)

    # The backup names a dead daemon of alder that registered seconds ago, and lacks birch.
    etcd.kill()
    etcd.wait()
    shutil.rmtree("/run/etcd")
    shutil.move("/run/backup", "/run/etcd")
    fleet.start_etcd()
    wait_until(lambda: run_etcdctl(fleet, "del", "/cutover/hosts/birch").returncode == 0,
               "etcd answers")
    duplicates = [start_duplicate(fleet, host) for host in hosts]
    for host, duplicate in zip(hosts, duplicates):
        wait_for_refusal(fleet, duplicate, "may have been restored")
        fleet.daemons[host].send_signal(signal.SIGCONT)

    for host, duplicate in zip(hosts, duplicates):
        wait_for_refusal(fleet, duplicate, f"(pid {fleet.daemons[host].pid}, ")
    wait_until(lambda: len(fleet.run_json("vm", "list")) == len(hosts), "the VMs are repaired")
    for host in hosts:
        guest = fleet.open_guest(f"on-{host}")
        assert guest.call("read_memory", address=0, length=1)["hex"] == "01"


def test_duplicate_on_another_machine_does_not_fence_a_live_host(tmp_path):
    run_program([*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path])


if __name__ == "__main__" and os.getpid() == 1:
    run_restore(*sys.argv[1:])
