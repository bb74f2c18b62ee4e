"""The exit status and the counts of a drain, while other commands change its hosts."""

import contextlib
import functools
import signal
import threading

import grpc
import pytest

from drain_harness import (FAST, SLOW, create_full_vm, finish_drain, get_counts, get_drain,
                           start_drain, wait_for_migration, wait_for_report)
from harness import wait_until
from known_issues import assert_promise, expect_violation
from limits_harness import disable_overcommit, limit_memory


@pytest.mark.parametrize("is_restarted", [False, True])
def test_drain_fails_if_a_drained_host_has_returned_to_service(cluster, is_restarted):
    create_full_vm(cluster, "slow", "r0h1")
    drain = start_drain(cluster, "--rack", 0, *SLOW)
    wait_until(lambda: get_drain(cluster)["hosts"][0]["state"] == "drained", "r0h0 is drained")
    if is_restarted:
        cluster.run("cluster", "restart", "r0h0")
    cluster.run("host", "uncordon", "r0h0")
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "update", *FAST)

    finish_drain(drain, 1)
    assert "r0h0, but it has been uncordoned" in drain.stderr.read()


@pytest.mark.parametrize("has_destination", [True, False])
def test_removal_of_a_dead_host_keeps_its_loss(cluster, has_destination):
    cluster.create_vm("victim", "r0h0")
    create_full_vm(cluster, "slow", "r0h1")
    wait_for_report(cluster, "r0h0", 1)
    cluster.kill("r0h0")
    if not has_destination:
        cluster.run("host", "cordon", "--rack", 1)
    drain = start_drain(cluster, "--rack", 0, *SLOW)
    cluster.run("host", "fence", "r0h0")
    cluster.run("vm", "destroy", "victim")
    cluster.run("host", "remove", "r0h0")
    cluster.run("host", "uncordon", "--rack", 1)
    cluster.run("drain", "update", *FAST)

    result = finish_drain(drain, 1)
    assert result["lost_vms"] == [{"name": "victim", "host": "r0h0"}]
    assert get_counts(result) == (1, 0, 1)


def start_drain_with_incoming_vm(cluster, mebibyte_count, *hosts):
    """Start a drain while `incoming` is being copied from r0h1 to r0h0, which runs `own`."""
    cluster.limit_bandwidth("r0h1", "512KiB/s")
    create_full_vm(cluster, "own", "r0h0")
    create_full_vm(cluster, "incoming", "r0h1", mebibyte_count)
    cluster.spawn("migrate", "incoming", "--to", "r0h0")
    wait_until(lambda: cluster.get_hosts()["r0h0"]["reserved_bytes"] > 8 << 20, "it is admitted")
    drain = start_drain(cluster, *hosts, *SLOW)
    wait_for_migration(cluster, "own")
    return drain


def test_vm_that_never_arrived_is_not_in_the_drain(cluster):
    drain = start_drain_with_incoming_vm(cluster, 32, "r0h0")
    cluster.run("cluster", "restart", "r0h1")
    cluster.run("drain", "update", *FAST)

    assert get_counts(finish_drain(drain, 0)) == (1, 0, 0)


def test_vm_that_moves_between_two_hosts_of_a_drain_counts_once(cluster):
    drain = start_drain_with_incoming_vm(cluster, 4, "r0h0", "r0h1")
    cluster.run("drain", "update", *FAST)

    assert get_counts(finish_drain(drain, 0)) == (2, 0, 0)


@pytest.mark.parametrize("ending", ["completion", "cancel", "fence"])
def test_loss_after_the_end_of_an_unread_drain_is_not_its_loss(cluster, ending):
    cluster.run("host", "cordon", "r1h1")
    cluster.create_vm("web", "r0h0")
    if ending != "completion":
        cluster.kill("r0h1")
    if ending == "cancel":
        cluster.run("cluster", "restart", "r0h1")
        create_full_vm(cluster, "slow", "r0h1")
    finish = start_drain(cluster, "--rack", 0, *SLOW)
    finish.kill()
    wait_until(lambda: cluster.run_json("host", "list", "r0h0")[0]["safe_to_reboot"],
               "r0h0 is drained")
    if ending == "cancel":
        cluster.run("drain", "cancel")
    elif ending == "fence":
        cluster.run("host", "fence", "r0h1")
    else:
        # A host that stops has recorded the results of its drains.
        for host in ("r0h0", "r0h1"):
            cluster.send_signal(host, signal.SIGTERM)
            cluster.wait_for_exit(host)
    cluster.run("cluster", "restart", "r1h0")

    assert cluster.get_vm("web")["state"] == "lost"
    assert get_drain(cluster)["lost_vms"] == []


def test_repeated_command_reports_the_loss_of_a_drain_that_ended_unread(cluster):
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0", "--detach", *SLOW)
    cluster.run("cluster", "restart", "r0h0")
    cluster.send_signal("r0h0", signal.SIGTERM)
    cluster.wait_for_exit("r0h0")

    assert get_counts(cluster.run_json("drain", "r0h0", expected_status=1)) == (0, 0, 1)
    assert cluster.run_json("drain", "r0h0")["id"] == 2


@pytest.mark.parametrize("signal_name", ["SIGTERM", pytest.param("SIGKILL", marks=expect_violation(
    "A repeated `drain` waits for a drained host that is off, until it starts or is fenced, unless "
    "that host exited on SIGTERM."))])
def test_repeated_drain_ignores_a_drained_host_that_is_off(cluster, signal_name):
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "--rack", 0)
    cluster.send_signal("r0h0", signal.Signals[signal_name])
    cluster.wait_for_exit("r0h0")

    result = cluster.run("drain", "--rack", 0, "--deadline", "5s", expected_status=None)
    assert_promise(result.returncode == 0, result.stderr)


def test_detached_drain_of_a_paused_host_is_unconfirmed_after_its_deadline(cluster):
    cluster.send_signal("r0h0", signal.SIGSTOP)
    result = cluster.run("drain", "r0h0", "--detach", "--deadline", "1s", expected_status=1)
    assert "not yet confirmed by r0h0" in result.stderr


def test_rack_with_a_leading_zero_is_decimal(start_cluster):
    cluster = start_cluster("--racks", "011", "--hosts-per-rack", 1, "--directory-members", 1)
    assert [host["name"] for host in cluster.run_json("drain", "--rack", "010")["hosts"]] == [
        "r10h0"]
    assert [host["name"] for host in cluster.run_json("host", "list", "--rack", "09")] == ["r9h0"]
    for arguments in (("host", "cordon", "--rack", "0x1"), ("vm", "list", "--rack", "0x1"),
                      ("drain", "status", "0x1"), ("drain", "r0h0", "--max-aborts", "0x1"),
                      ("vm", "list", "--rack", "[0,1]")):
        assert "not a decimal integer" in cluster.run(*arguments, expected_status=2).stderr
    cluster.run("drain", "[r0h0,r1h0]", expected_status=2)


def test_uncordon_whose_client_gave_up_does_not_undo_a_later_drain(shared_cluster, proxied_fleet):
    held_calls = []

    def hold_call(host, request, forward):
        held_calls.append(functools.partial(forward, request))
        proxied_fleet.has_ended.wait()

    proxied_fleet.hooks["SetCordon"] = hold_call
    uncordon = shared_cluster.spawn("host", "uncordon", "r0h0", "--cluster",
                                    proxied_fleet.directory)
    wait_until(lambda: held_calls, "the request is sent")
    uncordon.kill()
    shared_cluster.run("drain", "r0h0")

    with contextlib.suppress(grpc.RpcError):
        held_calls[0]()
    assert shared_cluster.get_hosts()["r0h0"]["safe_to_reboot"]


@pytest.mark.parametrize("uses_python", [False, True])
def test_client_that_still_waits_repeats_a_superseded_command(api, shared_cluster, proxied_fleet,
                                                              uses_python):
    overtake = functools.cache(lambda: shared_cluster.run("host", "uncordon", "r0h0"))
    lock = threading.Lock()

    def forward_late(host, request, forward):
        with lock:
            overtake()
        return forward(request)

    proxied_fleet.hooks["SetCordon"] = forward_late
    if uses_python:
        with api.Client(proxied_fleet.directory) as client:
            client.cordon_hosts(["r0h0"])
    else:
        proxied_fleet.run("host", "cordon", "r0h0")
    assert shared_cluster.get_hosts()["r0h0"]["cordoned"]


def test_host_that_answers_with_a_vm_overrides_the_directory(shared_cluster, proxied_fleet):
    def add_vm(host, request, forward):
        status = proxied_fleet.messages.HostStatus.FromString(forward(request))
        status.vm_count, status.reserved_bytes = 1, 1 << 20
        return status.SerializeToString()

    proxied_fleet.hooks["GetHostStatus"] = add_vm
    assert "has 1 VMs" in proxied_fleet.run("drain", "r0h0", expected_status=1).stderr


def test_dry_run_counts_the_memory_limit_of_a_destination(start_cluster):
    def does_drain_fit():
        return cluster.run_json("drain", "r0h0", "--dry-run", expected_status=None)["fits"]

    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "1GiB")
    disable_overcommit(cluster, "r0h1")
    cluster.create_vm("web", "r0h0", "900MiB")
    wait_for_report(cluster, "r0h0", 1)
    with limit_memory(cluster.get_pid("r0h1"), "RLIMIT_DATA", 400):
        cluster.run("migrate", "web", "--to", "r0h1", expected_status=1)
        wait_until(lambda: not does_drain_fit(), "the dry run does not fit")
    wait_until(does_drain_fit, "the dry run fits without the limit")
