"""Runs the etcdctl commands of docs/directory.md and docs/runbook.md on the guide's TLS cluster.

See test_deployment_guide.py for what stands for a machine.
"""

import os
import re
import shutil
import sys
from pathlib import Path

from harness import SOURCE_DIRECTORY, Cluster, run_program, stop_process, wait_until
from test_deployment_guide import (CA_BLOCK, ETCD_BLOCK, HOST_BLOCK, NAMESPACE_COMMAND,
                                   OPERATOR_BLOCK, Host, Member, run_script)

MANUAL = (SOURCE_DIRECTORY / "docs/directory.md").read_text()
RUNBOOK = (SOURCE_DIRECTORY / "docs/runbook.md").read_text()


def find_block(text):
    """Return the one shell block of MANUAL that contains `text`."""
    blocks = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
    [block] = [block for block in blocks if text in block]
    return block


def run_on_member(member, commands, **placeholders):
    """Return the output of `commands`, in a shell that is prepared as MANUAL says."""
    script = f"{find_block('ETCDCTL_CACERT')}{{\n{commands}\n}} >{member.root}/output"
    script = script.replace("/etc/", f"{member.root}/etc/").replace("/var/lib/", f"{member.root}/")
    for name, value in placeholders.items():
        script = re.sub(rf"\b{name}\b", str(value), script)
    member.run_commands(script)
    return (member.root / "output").read_text()


def erase_member(member):
    stop_process(member.process)
    member.process = None
    shutil.rmtree(member.root / "etcd/cutover")


def start_members(*members):
    for member in members:
        member.restart()
    wait_until(lambda: all(member.is_healthy() for member in members), "the members are healthy")


def repeat_on_member(member, command, **placeholders):
    """etcd refuses a change of membership until its members have been connected for 5 s."""
    script = f"until {command.split('#')[0]}; do sleep 1; done"
    run_on_member(member, script, **placeholders)


def replace_member(lost_member, other_member):
    erase_member(lost_member)
    list_command, *changes = find_block("member remove").splitlines()
    member_id = re.search(r"(\w+), started, etcd1,", run_on_member(other_member, list_command))[1]
    for command in changes:
        repeat_on_member(other_member, command, ID=member_id)
    run_on_member(lost_member, find_block("CLUSTER_STATE"))
    start_members(lost_member)


def free_space(member):
    commands = re.findall(r"`(etcdctl [^`]+)`", RUNBOOK)
    status = run_on_member(member, commands[0])
    revision = re.search(r'"revision":(\d+)', status)[1]
    output = run_on_member(member, "\n".join(commands[1:]), REVISION=revision)
    assert output.count("Finished defragmenting") == 3


def restore_members(members, backup):
    for member in members:
        erase_member(member)
    for member in members:
        run_on_member(member, find_block("snapshot restore"), FILE=backup)
    start_members(*members)


def follow_procedures(directory):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_program(["ip", "link", "set", "lo", "up"])
    run_script(directory, CA_BLOCK)
    members = [Member(directory, ETCD_BLOCK, name=f"etcd{n}", address=f"192.0.2.{n}")
               for n in (1, 2, 3)]
    start_members(*members)
    Host(directory, HOST_BLOCK, name="r0h0", address="192.0.2.10", rack=0, memory="64MiB").restart()
    run_script(directory, OPERATOR_BLOCK)
    operator = Cluster(directory / ".config/cutover")

    replace_member(members[0], members[1])
    free_space(members[0])
    backup = directory / "backup"
    run_on_member(members[0], re.search(r"`(etcdctl snapshot save FILE)`", MANUAL)[1], FILE=backup)
    wait_until(lambda: operator.run("vm", "list", expected_status=None).returncode == 0,
               "r0h0 reaches etcd")
    operator.create_vm("web", "r0h0")
    restore_members(members, backup)
    wait_until(lambda: "running" in operator.run("vm", "show", "web", expected_status=None).stdout,
               "r0h0 has repaired the record of web")


def test_manual_replaces_a_member_frees_space_and_restores_a_backup(tmp_path):
    try:
        run_program([*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path])
    finally:
        # Each member preallocates 128 MB of log.
        run_program(["rm", "-rf", *tmp_path.glob("etcd*/etcd")])


if __name__ == "__main__" and os.getpid() == 1:
    follow_procedures(Path(sys.argv[1]))
