"""After a restore of etcd, a new drain can get the id of one that the backup lacks."""

import contextlib
import importlib
import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success


def save_backup_before_first_drain(fleet):
    """No host can take the VM of host "full", so its drain never ends."""
    fleet.start_etcd()
    fleet.start_hosts("full", "empty")
    fleet.create_vm("web", "full")
    fleet.run("host", "cordon", "empty")
    return fleet.save_backup()


def restore_and_drain_other_host(fleet, backup):
    fleet.restore_etcd(backup)
    repeat_until_success(fleet, "drain", "empty")


def create_full_pipe():
    """Return both descriptors of a pipe whose next write blocks."""
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n")
    os.set_blocking(writer, True)
    return reader, writer


def is_writing_to_stderr(pid):
    """True while the main thread waits in a system call whose first argument is descriptor 2."""
    return Path(f"/proc/{pid}/syscall").read_text().split()[1:2] == ["0x2"]


@run_in_namespace
def test_drain_does_not_take_another_drain_for_its_own(fleet):
    backup = save_backup_before_first_drain(fleet)
    # The command blocks in its first message, before it reads the first status.
    reader, writer = create_full_pipe()
    drain = subprocess.Popen([CUTOVER, "drain", "full"], stderr=writer, env=fleet.environment)
    os.close(writer)
    wait_until(lambda: is_writing_to_stderr(drain.pid), "the command has started its drain")
    restore_and_drain_other_host(fleet, backup)
    with open(reader) as errors:
        assert "no longer has drain 1" in errors.read()
    assert drain.wait(TIMEOUT_SECONDS) == 1


@pytest.mark.usefixtures("client_library")
@run_in_namespace
def test_python_does_not_take_another_drain_for_its_own(fleet):
    api = importlib.import_module("cutover_client")
    backup = save_backup_before_first_drain(fleet)
    with api.Client(fleet.directory) as client:
        drain_id = client.start_drain(racks=[0])
        restore_and_drain_other_host(fleet, backup)
        for read_drain in (lambda key: next(client.watch_drain(key)), client.get_drain,
                           client.get_drain_report):
            with pytest.raises(api.CutoverError, match="names another drain"):
                read_drain(drain_id)


@expect_violation("After a restore, a new drain can get the id of one that the backup lacks, and "
                  "`drain status ID` then shows the new one.")
@run_in_namespace
def test_id_of_a_drain_is_not_reused(fleet):
    backup = save_backup_before_first_drain(fleet)
    drain_id = fleet.run_json("drain", "full", "--detach")["id"]
    restore_and_drain_other_host(fleet, backup)
    output = fleet.run("drain", "status", drain_id, "--json", expected_status=None).stdout
    names = [host["name"] for drain in json.loads(output or "[]") for host in drain["hosts"]]
    assert_promise("empty" not in names, f"drain {drain_id} now has the hosts {names}")
