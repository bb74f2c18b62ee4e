"""`cutover drain` and its subcommands on real hosts."""

import json
import os
import pty
import signal
import subprocess
import time

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, fill_memory, open_channel, read_memory, wait_until

# With the lowest bandwidth, each VM of start_slow_drain needs 16 s.
SLOW = ("--bandwidth", "64KiB/s")
FAST = ("--bandwidth", "unlimited")


def create_filled_vms(cluster, host, vm_count):
    """Return each VM's memory by its name."""
    contents = {}
    for index in range(vm_count):
        name = f"{host}-vm{index}"
        guest = cluster.create_guest(name, host)
        contents[name] = fill_memory(guest, 1)
        guest.close()
    return contents


def get_drain(cluster):
    (drain,) = cluster.run_json("drain", "status")
    return drain


def list_waiting_vms(cluster, wait_reason):
    return [vm for host in get_drain(cluster)["hosts"] for vm in host["vms"]
            if vm["wait_reason"] == wait_reason]


def wait_for_copy(cluster):
    """Return a VM whose memory is being copied."""
    return wait_until(lambda: [vm for vm in list_waiting_vms(cluster, "migrating")
                               if vm["wait_detail"] == "copying memory"], "a VM is copied")[0]


def start_slow_drain(cluster, *options):
    """Return the memory of three VMs on r0h0, and a `drain` of it that is copying the first."""
    contents = create_filled_vms(cluster, "r0h0", 3)
    drain = cluster.spawn("drain", "r0h0", *SLOW, *options)
    assert "started drain" in drain.stderr.readline()
    wait_for_copy(cluster)
    return contents, drain


def check_evacuated(cluster, contents, *drained_hosts):
    hosts = cluster.get_hosts()
    assert all(hosts[name]["safe_to_reboot"] for name in drained_hosts)
    for name, expected in contents.items():
        vm = cluster.get_vm(name)
        assert vm["state"] == "running" and vm["host"] not in drained_hosts
        assert read_memory(cluster.open_guest(name), len(expected)) == expected


def test_minimize_moves_plans_both_sources_onto_a_patched_host(cluster):
    cluster.run("drain", "r1h1")
    cluster.run("host", "uncordon", "r1h1")
    for host in ("r0h0", "r0h1"):
        cluster.create_vm(f"{host}-vm", host)

    def list_destinations(*options):
        plan = cluster.run_json("drain", "--rack", 0, "--dry-run", *options)
        return sorted(move["destination"] for move in plan["moves"])

    wait_until(lambda: len(list_destinations()) == 2, "the hosts have reported their VMs")
    assert list_destinations() == ["r1h0", "r1h1"]
    assert list_destinations("--minimize-moves") == ["r1h1", "r1h1"]


def test_dry_run_predicts_the_drain_and_changes_nothing(shared_cluster):
    cluster = shared_cluster
    contents = create_filled_vms(cluster, "r0h0", 2) | create_filled_vms(cluster, "r0h1", 2)

    def plan_all_vms():
        plan = cluster.run_json("drain", "--rack", 0, "--dry-run", "--bandwidth", "1MiB/s")
        return len(plan["moves"]) == len(contents) and plan

    plan = wait_until(plan_all_vms, "the hosts have reported their VMs")
    assert plan["fits"] and plan["estimated_ms"] == 2000
    assert {host["state"] for host in cluster.get_hosts().values()} == {"ready"}

    result = cluster.run("drain", "--rack", 0, "--json")
    assert json.loads(result.stdout)["state"] == "completed"
    assert "r0h1 is safe to reboot" in result.stderr and "\x1b" not in result.stderr
    assert {vm["name"]: vm["host"] for vm in cluster.run_json("vm", "list")} == {
        move["vm"]: move["destination"] for move in plan["moves"]}
    check_evacuated(cluster, contents, "r0h0", "r0h1")


@pytest.mark.parametrize("arguments, cause", [
    ((), "--rack"),
    (("r9h9",), "r9h9"),
    (("r0h0", "no/such"), "no/such"),
    (("--rack", 7), "rack 7"),
    (("--rack", "-1"), "--rack"),
    (("r0h0", "--max-in-flight", 0), "--max-in-flight"),
    (("r0h0", "--bandwidth", "fast"), "--bandwidth"),
    (("r0h0", "--bandwidth", "1KiB/s"), "bandwidth"),
    (("r0h0", "--deadline", "soon"), "--deadline"),
    (("status", 999), "999"),
    (("update",), "setting"),
    (("r0h0", "--dry-run", "--detach"), "--detach"),
    (("r0h0", "--require-peers", "--no-require-peers"), "--require-peers"),
])
def test_bad_input_names_its_cause_and_cordons_nothing(shared_cluster, arguments, cause):
    assert cause in shared_cluster.run("drain", *arguments, expected_status=2).stderr
    assert {host["state"] for host in shared_cluster.get_hosts().values()} == {"ready"}


def test_pause_update_resume_and_join(shared_cluster):
    cluster = shared_cluster
    contents, first_command = start_slow_drain(cluster, "--max-in-flight", 1)
    assert len(list_waiting_vms(cluster, "queued")) == 2
    first_command.kill()
    drain_id = get_drain(cluster)["id"]
    assert cluster.run_json("drain", "r0h0", "--detach") == {"id": drain_id, "was_joined": True}

    cluster.run("drain", "update", "--max-in-flight", 2)
    assert len(list_waiting_vms(cluster, "migrating")) == 2
    cluster.run("drain", "pause")
    cluster.run("drain", "update", *FAST)
    second_command = cluster.spawn("drain", "r0h0")
    time.sleep(3)
    drain = get_drain(cluster)
    assert (drain["state"], drain["progress"]["remaining_vm_count"]) == ("paused", 3)
    assert drain["progress"]["failed_attempt_count"] == 0

    cluster.run("drain", "resume")
    assert second_command.wait(TIMEOUT_SECONDS) == 0
    check_evacuated(cluster, contents, "r0h0")


def test_argument_that_would_be_ignored_is_refused_and_changes_nothing(shared_cluster):
    cluster = shared_cluster
    _, drain = start_slow_drain(cluster)
    settings = get_drain(cluster)["settings"]
    for arguments in ("--rack 1 cancel", "--dry-run cancel", "r1h0 pause", "--detach pause",
                      "--deadline 1s cancel", "--minimize-moves resume", "--rack 1 status",
                      "--max-in-flight 2 update --max-in-flight 3"):
        words = arguments.split()
        assert words[0] in cluster.run("drain", *words, expected_status=2).stderr
    assert "minimize_moves" in cluster.run(
        "drain", "r0h0", "--minimize-moves", expected_status=1).stderr

    assert [get_drain(cluster)[key] for key in ("state", "settings")] == ["running", settings]
    cluster.run("drain", *FAST, "update")
    assert drain.wait(TIMEOUT_SECONDS) == 0


def test_cancelled_drain_releases_reservations_and_starts_again(shared_cluster):
    cluster = shared_cluster
    contents, drain = start_slow_drain(cluster)
    cluster.run("drain", "cancel")
    assert drain.wait(TIMEOUT_SECONDS) == 1 and "cancelled" in drain.stderr.read()
    wait_until(lambda: [host["reserved_bytes"] > 0 for host in cluster.get_hosts().values()]
               == [True, False, False, False], "only r0h0 holds VMs")
    host = cluster.get_hosts()["r0h0"]
    assert (host["state"], host["safe_to_reboot"]) == ("cordoned", False)

    cluster.run("drain", "r0h0")
    check_evacuated(cluster, contents, "r0h0")


def test_deadline_ends_the_drain_until_it_is_resumed(shared_cluster):
    cluster = shared_cluster
    contents = create_filled_vms(cluster, "r0h0", 2)
    result = cluster.run_json("drain", "r0h0", *SLOW, "--deadline", "500ms", expected_status=1)
    assert result["state"] == "deadline_exceeded"
    wait_until(lambda: len(list_waiting_vms(cluster, "not_draining")) == 2, "the attempts abort")

    cluster.run("drain", "resume", *FAST, "--deadline", 0)
    wait_until(lambda: get_drain(cluster)["state"] == "completed", "the drain completes")
    check_evacuated(cluster, contents, "r0h0")


def test_blocked_vm_is_explained_and_moves_once_a_host_is_uncordoned(shared_cluster):
    cluster = shared_cluster
    cluster.run("host", "cordon", "r0h1", "r1h1")
    for name, host in (("primary", "r0h0"), ("replica", "r1h0")):
        cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                    "--anti-affinity-group", "database")
    cluster.create_vm("web", "r0h0")
    drain = cluster.spawn("drain", "r0h0")
    wait_until(lambda: cluster.get_vm("web")["host"] == "r1h0", "web has moved")

    (blocked,) = wait_until(lambda: list_waiting_vms(cluster, "no_destination"), "a VM is blocked")
    assert blocked["name"] == "primary" and "'database'" in blocked["wait_detail"]
    plan = cluster.run_json("drain", "r0h0", "--dry-run", expected_status=1)
    assert [blocker["vm"] for blocker in plan["blockers"]] == ["primary"]

    cluster.run("host", "uncordon", "r1h1")
    assert drain.wait(TIMEOUT_SECONDS) == 0
    assert cluster.get_vm("primary")["host"] == "r1h1"


def test_overlapping_drain_of_the_destination_leaves_no_vm_there(shared_cluster):
    cluster = shared_cluster
    contents, first_drain = start_slow_drain(cluster)
    destination = wait_for_copy(cluster)["destination"]

    cluster.run("drain", "r0h0", destination, *FAST)
    assert first_drain.wait(TIMEOUT_SECONDS) == 0
    check_evacuated(cluster, contents, "r0h0", destination)


def test_terminal_shows_a_bar_and_the_time_left(shared_cluster):
    create_filled_vms(shared_cluster, "r0h0", 2)
    reader, terminal = pty.openpty()
    with subprocess.Popen([CUTOVER, "drain", "r0h0", "--bandwidth", "1MiB/s"], stderr=terminal,
                          stdout=subprocess.DEVNULL, env=shared_cluster.environment) as drain:
        os.close(terminal)
        output = b""
        while b"safe to reboot" not in output:
            output += os.read(reader, 4096)
        assert drain.wait(TIMEOUT_SECONDS) == 0
    os.close(reader)
    assert b"\x1b[J" in output and b"[#" in output and b", about " in output


def test_nearly_full_fleet_with_mixed_sizes(start_cluster):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "10MiB")
    # The only packing is 5 + 3 + 2 and 4 + 3 + 3, which best fit decreasing misses.
    for index, size_mib in enumerate((5, 3, 2, 4, 3, 3)):
        cluster.create_vm(f"vm{index}", f"r0h{index // 3}", f"{size_mib}MiB")
    wait_until(lambda: len(cluster.run_json("drain", "--rack", 0, "--dry-run")["moves"]) == 6,
               "the hosts have reported their VMs")

    assert cluster.run_json("drain", "--rack", 0)["progress"]["failed_attempt_count"] == 0
    assert [host["vm_count"] for host in cluster.get_hosts().values()] == [0, 0, 3, 3]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_destination_is_replaced(cluster, fault):
    contents, drain = start_slow_drain(cluster)
    destination = wait_for_copy(cluster)["destination"]
    cluster.send_signal(destination, fault)
    cluster.run("drain", "update", *FAST)

    assert drain.wait(TIMEOUT_SECONDS) == 0
    check_evacuated(cluster, contents, "r0h0")
    assert destination not in {vm["host"] for vm in cluster.run_json("vm", "list")}


def test_drain_outlasts_an_etcd_outage(cluster):
    contents, drain = start_slow_drain(cluster, "--max-in-flight", 1)
    cluster.kill("etcd0")
    while "still waiting" not in drain.stderr.readline():
        assert drain.poll() is None
    cluster.run("cluster", "restart", "etcd0")
    cluster.run("drain", "update", *FAST)

    assert drain.wait(TIMEOUT_SECONDS) == 0
    check_evacuated(cluster, contents, "r0h0")


@pytest.mark.parametrize("recovery, state", [(("cluster", "restart"), "drained"),
                                             (("host", "fence"), "fenced")])
def test_dead_source_ends_its_share_once_restarted_or_fenced(cluster, recovery, state):
    contents, drain = start_slow_drain(cluster, "--json")
    cluster.kill("r0h0")
    assert not get_drain(cluster)["hosts"][0]["safe_to_reboot"]
    cluster.run(*recovery, "r0h0")

    assert drain.wait(TIMEOUT_SECONDS) == 1
    assert "lost with a host that was fenced or restarted: 3 on r0h0" in drain.stderr.read()
    result = json.load(drain.stdout)
    assert (result["state"], result["hosts"][0]["state"]) == ("completed", state)
    assert result["lost_vms"] == [{"name": name, "host": "r0h0"} for name in contents]
    assert {vm["state"] for vm in cluster.run_json("vm", "list")} == {"lost"}


def test_fenced_host_without_vms_drains_with_status_0(cluster):
    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")
    result = cluster.run_json("drain", "r0h0")
    assert (result["hosts"][0]["state"], result["lost_vms"]) == ("fenced", [])


def test_drained_host_stays_drained_when_it_is_retired(cluster):
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "r0h0")
    cluster.kill("r0h0")
    for command in ("fence", "remove"):
        cluster.run("host", command, "r0h0")
        assert "1/1 hosts drained, 1/1 VMs moved" in cluster.run("drain", "status", 1).stdout


def test_host_stops_itself_when_a_required_peer_keeps_aborting_it(cluster):
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r1h1")
    open_channel(web, "web", disk, "disk")
    cluster.run("host", "cordon", "r1h1")
    cluster.send_signal("r1h1", signal.SIGSTOP)

    drain = cluster.run_json("drain", "r0h0", "--require-peers", "--max-aborts", 1,
                             "--abort-window", 0, expected_status=1)
    assert drain["state"] == "stopped" and "peer" in drain["hosts"][0]["detail"]

    cluster.run("drain", "r0h0", "--no-require-peers")
    assert cluster.get_vm("web")["host"] != "r0h0"


def test_report_has_the_attempts_of_its_own_drain_only(cluster, tmp_path):
    contents = create_filled_vms(cluster, "r0h0", 3)
    cluster.run("migrate", "r0h0-vm0", "--to", "r0h1")
    cluster.run("drain", "--rack", 0)
    cluster.run("host", "uncordon", "--rack", 0)
    cluster.run("drain", "--rack", 1)
    cluster.run("drain", "r0h0")

    report = cluster.run_json("drain", "report", 1, "--html", tmp_path / "report.html")
    assert len(report["attempts"]) == report["blackout_ms"]["count"] == len(contents)
    assert report["wire_bytes"] >= sum(map(len, contents.values()))
    for text in ((tmp_path / "report.html").read_text(), cluster.run("drain", "report", 1).stdout):
        assert "3/3 VMs moved" in text and all(name in text for name in contents)
        assert "The last sources" in text
    assert report["drain_limit_seconds"] is None
    assert report["source_finish_seconds"]["max"] == report["drain_seconds"]
    report = cluster.run_json("drain", "report", 1, "--uplink-rate", "1MB/s")
    assert "the uplink of rack 0" in report["drain_limit_method"]
    assert report["drain_limit_seconds"] == pytest.approx(report["wire_bytes"] / 1e6, rel=0.1)


def test_paused_drain_does_not_block_the_drain_of_its_destination(cluster):
    create_filled_vms(cluster, "r0h0", 1)
    cluster.run("drain", "r0h0", *SLOW, "--detach")
    destination = wait_for_copy(cluster)["destination"]
    cluster.run("drain", "pause")

    cluster.run("drain", destination)

    assert cluster.get_vm("r0h0-vm0")["host"] == "r0h0"


def test_slow_copy_toward_a_draining_host_completes(cluster):
    cluster.limit_bandwidth("r0h0", "128KiB/s")
    create_filled_vms(cluster, "r0h0", 1)
    migration = cluster.spawn("migrate", "r0h0-vm0", "--to", "r0h1")
    wait_until(lambda: cluster.get_hosts()["r0h1"]["reserved_bytes"], "r0h1 has admitted the VM")

    cluster.run("drain", "r0h1")

    assert migration.wait(TIMEOUT_SECONDS) == 0
    assert [attempt["outcome"] for attempt in cluster.run_json("vm", "history", "r0h0-vm0")] == [
        "completed", "completed"]
