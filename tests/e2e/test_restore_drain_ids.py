"""The id of a drain that etcd has lost does not select another drain."""

import contextlib
import importlib
import os
import subprocess
from pathlib import Path

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, wait_until
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success


def start_fleet(fleet):
    """No host can take the VM of host "full", so its drain never ends."""
    fleet.start_etcd()
    fleet.start_hosts("full", "empty")
    fleet.create_vm("web", "full")
    fleet.run("host", "cordon", "empty")


def restore_and_drain_other_host(fleet, backup, restarted_hosts):
    """Return the new drain's id."""
    for host in restarted_hosts:
        fleet.kill(host)
    fleet.restore_etcd(backup)
    fleet.start_hosts(*restarted_hosts)
    repeat_until_success(fleet, "drain", "empty")
    return fleet.run_json("drain", "list")[-1]["id"]


def erase_first_drain(fleet, backup):
    """With no `backup` and no process left, the cluster is a new one, and reuses the drain's id."""
    if backup is None:
        assert restore_and_drain_other_host(fleet, None, ["full", "empty"]) == 1
    else:
        restore_and_drain_other_host(fleet, backup, [])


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


@pytest.mark.parametrize("has_backup", [False, True])
@run_in_namespace
def test_drain_does_not_take_another_drain_for_its_own(fleet, has_backup):
    start_fleet(fleet)
    backup = fleet.save_backup() if has_backup else None
    # The command blocks in its first message, before it reads the first status.
    reader, writer = create_full_pipe()
    drain = subprocess.Popen([CUTOVER, "drain", "full"], stderr=writer, env=fleet.environment)
    os.close(writer)
    wait_until(lambda: is_writing_to_stderr(drain.pid), "the command has started its drain")
    erase_first_drain(fleet, backup)
    with open(reader) as errors:
        assert "no longer has drain 1" in errors.read()
    assert drain.wait(TIMEOUT_SECONDS) == 1


@pytest.mark.usefixtures("client_library")
@pytest.mark.parametrize("has_backup, message",
                         [(False, "names another drain"), (True, "no drain has id")])
@run_in_namespace
def test_python_does_not_take_another_drain_for_its_own(fleet, has_backup, message):
    api = importlib.import_module("cutover_client")
    start_fleet(fleet)
    backup = fleet.save_backup() if has_backup else None
    with api.Client(fleet.directory) as client:
        drain_id = client.start_drain(racks=[0])
        erase_first_drain(fleet, backup)
        for read_drain in (lambda key: next(client.watch_drain(key)), client.get_drain,
                           client.get_drain_report):
            with pytest.raises(api.CutoverError, match=message):
                read_drain(drain_id)


@pytest.mark.parametrize("has_backup, restarted_hosts",
                         [(True, []), (True, ["full", "empty"]), (False, ["empty"])])
@run_in_namespace
def test_id_of_a_drain_is_not_reused(fleet, has_backup, restarted_hosts):
    start_fleet(fleet)
    backup = fleet.save_backup() if has_backup else None
    erased_id = fleet.run_json("drain", "full", "--detach")["id"]
    new_id = restore_and_drain_other_host(fleet, backup, restarted_hosts)

    assert new_id > erased_id
    for command in ("status", "cancel"):
        result = fleet.run("drain", command, erased_id, expected_status=None)
        assert result.returncode != 0 and "no drain has id" in result.stderr
    repeat_until_success(fleet, "drain", "full", "--detach")
    assert fleet.run_json("drain", "list")[-1]["id"] == new_id + 1
