"""Requests and daemons that span a restore, and etcd faults that must start no recovery."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from partition_harness import MEMBERS, SMALL_QUOTA_FLAG, run_in_namespace
from restore_harness import (LateRepair, list_lost_vms, poll_until, repeat_until_success,
                             try_command)


def read_generation(fleet):
    return fleet.run_etcdctl("get", "/cutover/generation-id", "--print-value-only").stdout.strip()


def read_incarnation(fleet, host):
    return json.loads((fleet.get_node_directory(host) / "ready.json").read_text())["incarnation"]


@run_in_namespace
def test_fence_that_waits_for_a_full_etcd_loses_no_vm_after_a_restore(fleet):
    fleet.etcd_flags = [SMALL_QUOTA_FLAG]
    repair = LateRepair(fleet, is_new_host_in_backup=True)
    fleet.set_endpoints("other")
    fleet.fill_etcd()
    attempts = []

    def try_fence():
        attempts.append(try_command(fleet, "host", "fence", "old"))
        return attempts[-1]

    with ThreadPoolExecutor() as executor:
        fence = executor.submit(wait_until, try_fence, "the fence succeeds")
        wait_until(lambda: attempts, "etcd has refused the fence's write")
        repair.restore_without_new_host()
        fence.result()
    assert not poll_until(lambda: list_lost_vms(fleet), 10)
    repair.assert_vm_survives()


def start_two_daemons(fleet, backup):
    """Let two daemons of one name register, one before a restore and one after it.

    The first holds a VM and is cut off from etcd. Return the function that heals that.
    """
    heal_second = fleet.cut_off_from_etcd("second")
    # Both daemons start in the same second.
    time.sleep(1 - time.time() % 1)
    for host in ("first", "second"):
        fleet.start_host(host, name="twin")
    wait_until(lambda: fleet.is_host_ready("first"), "the first daemon serves")
    fleet.set_endpoints("first")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "twin", "--memory", "1MiB")
    heal_first = fleet.cut_off_from_etcd("first")
    fleet.restore_etcd(backup)
    heal_second()
    wait_until(lambda: fleet.is_host_ready("second"), "the second daemon serves")
    return heal_first


@run_in_namespace
def test_one_of_two_daemons_that_start_in_one_second_exits(fleet):
    fleet.start_etcd()
    heal_first = start_two_daemons(fleet, fleet.save_backup())
    assert read_incarnation(fleet, "first") < read_incarnation(fleet, "second")
    heal_first()
    wait_until(lambda: fleet.get_exit_status("second") is not None, "the daemon without VMs exits")
    fleet.wait_for_vm("web", "running on twin")
    assert fleet.get_exit_status("first") is None


@run_in_namespace
def test_restarts_of_each_member_and_each_host_start_no_recovery(fleet):
    hosts = ("alder", "birch", "cedar")
    fleet.start_etcd()
    fleet.start_hosts(*hosts)
    repeat_until_success(fleet, "vm", "create", "web", "--host", "alder", "--memory", "1MiB")
    generation = read_generation(fleet)
    assert generation
    for member in MEMBERS:
        fleet.kill(member)
        fleet.start_member(member)
        wait_until(lambda: all(member in fleet.read_sent_bytes(host) for host in hosts)
                   and fleet.is_member_healthy(member), f"each host is connected to {member}")
    for host in hosts:
        fleet.patch_host(host)
    assert read_generation(fleet) == generation
    assert try_command(fleet, "vm", "create", "disk", "--host", "birch", "--memory", "1MiB")


@pytest.mark.parametrize("fault", ["pause", "hung_disk"])
@run_in_namespace
def test_start_while_the_only_voucher_leaves_a_silent_member_starts_no_recovery(fleet, fault):
    fleet.start_etcd()
    fleet.start_hosts("alder")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "alder", "--memory", "1MiB")
    member = fleet.demote_member_of("alder")
    if fault == "pause":
        fleet.send_signal(member, signal.SIGSTOP)
    else:
        fleet.hang_disk(member)
    fleet.start_hosts("birch")
    assert "recovering" not in fleet.read_log("birch")
    assert "detached" not in fleet.read_log("alder")
