"""What drains answer after a restart of all etcd members, or a restore."""

import signal

import pytest

from harness import TIMEOUT_SECONDS, fill_memory, wait_until
from partition_harness import run_in_namespace
from restore_harness import poll_until, repeat_until_success
from test_takeovers import interrupt_handoff

SLOW = ("--detach", "--bandwidth", "64KiB/s")


def restart_etcd(fleet, serving_host):
    fleet.set_endpoints(serving_host)
    fleet.stop_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.read_metric(serving_host, "directory_recovering"),
               "the directory recovers")
    repeat_until_success(fleet, "host", "cordon", serving_host)


def get_drain(fleet, drain_id):
    [drain] = fleet.run_json("drain", "status", drain_id)
    return drain


def get_host_states(fleet, drain_id):
    return {host["name"]: host["state"] for host in get_drain(fleet, drain_id)["hosts"]}


def start_busy_fleet(fleet):
    """A SLOW drain of host "busy" takes over four minutes."""
    fleet.start_etcd()
    fleet.start_hosts("busy", "off", "spare")
    fill_memory(fleet.create_guest("web", "busy", "16MiB"), 16)


@pytest.mark.parametrize("is_fenced", [False, True])
@run_in_namespace
def test_completed_drain_stays_completed_while_its_host_is_off(fleet, is_fenced):
    start_busy_fleet(fleet)
    fleet.create_vm("disk", "off")
    fleet.run("drain", "off")
    fleet.kill("off")
    if is_fenced:
        fleet.run("host", "fence", "off")
    active_id = fleet.run_json("drain", "busy", *SLOW)["id"]
    # The directory then recovers for good.
    fleet.cut_off_from_etcd("spare")
    restart_etcd(fleet, "busy")

    completed, _ = fleet.run_json("drain", "list")
    assert completed["state"] == "completed" and not completed["hosts"][0]["safe_to_reboot"]
    assert [drain["id"] for drain in fleet.run_json("drain", "status")] == [active_id]
    fleet.run("drain", "pause")
    assert get_drain(fleet, active_id)["state"] == "paused"
    fleet.run("drain", "cancel")
    assert [drain["state"] for drain in fleet.run_json("drain", "list")] == [
        "completed", "cancelled"]


@run_in_namespace
def test_drained_host_that_is_off_blocks_no_command_for_its_drain(fleet):
    start_busy_fleet(fleet)
    drain_id = fleet.run_json("drain", "busy", "off", *SLOW)["id"]
    fleet.send_signal("off", signal.SIGTERM)
    wait_until(lambda: fleet.get_exit_status("off") == 0, "the host has exited")
    restart_etcd(fleet, "busy")

    for command, expected_state in (("pause", "paused"), ("resume", "draining"),
                                    ("cancel", "cancelled")):
        fleet.run("drain", command, drain_id)
        assert get_host_states(fleet, drain_id)["busy"] == expected_state
    assert get_host_states(fleet, drain_id)["off"] == "drained"


@pytest.mark.parametrize("command, expected_state", [("pause", "paused"), ("cancel", "cancelled")])
@run_in_namespace
def test_silent_host_keeps_no_other_from_enforcing_a_command(fleet, command, expected_state):
    start_busy_fleet(fleet)
    fill_memory(fleet.create_guest("disk", "off", "16MiB"), 16)
    drain_id = fleet.run_json("drain", "busy", "off", *SLOW)["id"]
    heal = fleet.cut_off_from_etcd("off")
    restart_etcd(fleet, "busy")

    error = fleet.run("drain", command, expected_status=1).stderr
    assert "the result is unknown" in error and " off" in error
    assert get_host_states(fleet, drain_id)["busy"] == expected_state
    heal()
    wait_until(lambda: get_host_states(fleet, drain_id)["off"] == expected_state,
               "the silent host enforces the command too")


@run_in_namespace
def test_pause_that_a_silent_host_overwrites_does_not_succeed_without_it(fleet):
    start_busy_fleet(fleet)
    fill_memory(fleet.create_guest("disk", "off", "16MiB"), 16)
    drain_id = fleet.run_json("drain", "busy", "off", *SLOW)["id"]
    backup = fleet.save_backup()
    fleet.run("drain", "update", "--max-in-flight", 2)
    heal = fleet.cut_off_from_etcd("off")
    fleet.set_endpoints("busy")
    fleet.restore_etcd(backup)
    repeat_until_success(fleet, "host", "cordon", "busy")

    pause = fleet.spawn("drain", "pause")
    wait_until(lambda: get_host_states(fleet, drain_id)["busy"] == "paused", "busy has paused")
    heal()
    if pause.wait(TIMEOUT_SECONDS) != 0:
        repeat_until_success(fleet, "drain", "pause")
    assert get_drain(fleet, drain_id)["state"] == "paused"


@run_in_namespace
def test_drain_reports_a_vm_that_arrived_after_the_backup_and_died_with_its_host(fleet):
    fleet.limit_bandwidth("source", "128KiB/s")
    fleet.start_etcd()
    fleet.start_hosts("source", "draining", "neighbor")
    fleet.set_endpoints("source")
    fill_memory(fleet.create_guest("web", "source", "3MiB"), 3)
    fleet.run("host", "cordon", "source", "neighbor")
    fleet.spawn("migrate", "web", "--to", "draining")
    wait_until(lambda: fleet.count_vms("draining", "incoming"), "web is arriving")
    drain_id = fleet.run_json("drain", "draining", "--detach")["id"]
    backup = fleet.save_backup()
    assert fleet.count_vms("draining", "incoming")
    # A running drain rejects an arrival after 20 s, and this one takes 24 s. The restore undoes
    # the pause.
    fleet.run("drain", "pause", drain_id)
    fleet.wait_for_vm("web", "running on draining")

    for host in ("draining", "neighbor"):
        fleet.kill(host)
    fleet.restore_etcd(backup)
    fleet.start_hosts("draining")
    wait_until(lambda: get_host_states(fleet, drain_id)["draining"] == "drained", "it is empty")
    assert get_drain(fleet, drain_id)["state"] == "running"
    repeat_until_success(fleet, "host", "fence", "neighbor")
    wait_until(lambda: get_drain(fleet, drain_id)["state"] == "completed", "the drain has ended")
    assert [vm["name"] for vm in get_drain(fleet, drain_id)["lost_vms"]] == ["web"]


@pytest.mark.parametrize("is_fenced", [False, True])
@run_in_namespace
def test_drain_omits_a_vm_that_its_host_had_destroyed_before_a_restore(fleet, is_fenced):
    fleet.start_etcd()
    fleet.start_hosts("spare", "patched")
    fleet.set_endpoints("spare")
    fleet.create_vm("destroyed", "patched")
    backup = fleet.save_backup()
    fleet.run("vm", "destroy", "destroyed")
    fleet.create_vm("web", "patched")
    fleet.restore_etcd(backup)
    fleet.wait_for_vm("destroyed", "lost on patched")

    fleet.kill("patched")
    if is_fenced:
        fleet.run("host", "fence", "patched")
    drain = fleet.spawn("drain", "patched")
    assert "started drain" in drain.stderr.readline()
    if not is_fenced:
        fleet.start_hosts("patched")
    assert drain.wait(TIMEOUT_SECONDS) == 1
    assert [vm["name"] for vm in fleet.run_json("drain", "status")[0]["lost_vms"]] == ["web"]


@run_in_namespace
def test_drain_omits_a_vm_that_was_destroyed_during_it_and_after_the_backup(fleet):
    fleet.start_etcd()
    fleet.start_hosts("spare", "patched")
    fleet.run("host", "cordon", "spare")
    for name in ("destroyed", "web"):
        fleet.create_vm(name, "patched")
    fleet.run("drain", "patched", "--detach")
    backup = fleet.save_backup()
    fleet.run("vm", "destroy", "destroyed")
    fleet.restore_etcd(backup)
    fleet.wait_for_vm("destroyed", "lost on patched")

    fleet.run("host", "uncordon", "spare")
    fleet.run("drain", "patched")


@run_in_namespace
def test_status_names_what_a_suspended_vm_waits_for(fleet):
    handoff, _ = interrupt_handoff(fleet)
    fleet.set_endpoints("other")
    drain = fleet.spawn("drain", "source", "--detach")
    wait_until(lambda: fleet.run_json("drain", "list"), "the drain is recorded")
    drain.kill()
    for host in ("source", "other"):
        fleet.kill(host)
    fleet.stop_etcd()
    handoff.heal_etcd_link()
    fleet.start_etcd()
    fleet.set_endpoints("destination")

    def get_detail():
        return get_drain(fleet, 1)["hosts"][0]["detail"]

    for host, expected_text in (("source", "witnesses"), ("other", "cutover vm destroy web")):
        repeat_until_success(fleet, "host", "fence", host)
        assert poll_until(lambda: expected_text in get_detail(), 30), get_detail()


def test_dead_rack_blocks_only_its_own_drain(start_cluster):
    cluster = start_cluster("--racks", 3, "--hosts-per-rack", 3)
    cluster.create_vm("web", "r1h0")
    cluster.create_vm("db", "r0h0")
    members = ["etcd0", "etcd1", "etcd2"]
    for node in ["r0h0", "r0h1", "r0h2", *members]:
        cluster.kill(node)
    for member in members:
        cluster.run("cluster", "restart", member)

    repeat_until_success(cluster, "drain", "--rack", 1)
    assert cluster.get_vm("web")["host"].startswith("r2")
    assert "is recovering" in cluster.run("drain", "--rack", 0, expected_status=1).stderr
