"""The promises of cutover.h, and the C library, in native guests."""

import signal
import time
from pathlib import Path

import pytest

from harness import MEBIBYTE, is_running, read_memory, wait_until
from limits_harness import MEASUREMENT_LIFETIME_SECONDS, limit_memory
from native_harness import (HOSTS, create_native_vm, list_runners, move_vms, needs_x86_64,
                            wait_for_output, wait_for_progress, wait_for_success)

pytestmark = needs_x86_64

WORDS_PER_PAGE = 1024


def start_check(cluster, check, peer="peer", name="checker", host="r0h0"):
    create_native_vm(cluster, name, "call-checker", check, peer, host=host)


def start_check_with_granter(cluster, check, page_count=1):
    """Return the checker's peer, an API guest on r0h1."""
    peer = cluster.create_guest("peer", "r0h1")
    start_check(cluster, check)
    for page in range(page_count):
        peer.call("grant", remote="checker", page=page, writable=True)
    return peer


def wait_for_words(peer, word_count):
    expected = b"".join((index + 1).to_bytes(4, "little") for index in range(word_count))
    wait_until(lambda: read_memory(peer, len(expected)) == expected, "every write has taken effect")


def test_calls_take_effect_while_the_guest_reads_no_event(shared_cluster):
    peer = start_check_with_granter(shared_cluster, "write-without-reading", page_count=8)
    wait_for_words(peer, 8 * WORDS_PER_PAGE)


def test_calls_take_effect_after_a_crash(cluster):
    peer = start_check_with_granter(cluster, "write-and-crash")
    wait_for_output(cluster, "checker", "mapped")
    runners = list_runners(cluster, "r0h0")
    cluster.send_signal("r0h0", signal.SIGSTOP)
    wait_until(lambda: not any(map(is_running, runners)), "the guest has crashed")
    cluster.send_signal("r0h0", signal.SIGCONT)
    wait_for_words(peer, WORDS_PER_PAGE)


def test_direct_access_ends_a_wait(shared_cluster):
    start_check(shared_cluster, "grant-page", "checker", name="peer")
    start_check(shared_cluster, "wait-for-each-write")
    wait_for_success(shared_cluster, "checker")


@pytest.mark.parametrize("host", HOSTS[:2])
@pytest.mark.parametrize("granter_check, writer_check", [
    ("notify-after-write", "write-after-bind"), ("check-word-order", "write-ordered-words")])
def test_writes_keep_their_order(shared_cluster, granter_check, writer_check, host):
    start_check(shared_cluster, granter_check, "checker", name="peer")
    start_check(shared_cluster, writer_check, host=host)
    wait_for_success(shared_cluster, "peer")
    wait_for_success(shared_cluster, "checker")


def test_stalled_peer_blocks_no_call_to_another_vm(cluster):
    start_check_with_granter(cluster, "call-beside-stalled-peer")
    wait_for_output(cluster, "checker", "mapped")
    cluster.send_signal("r0h1", signal.SIGSTOP)
    cluster.create_vm("start", "r0h0")
    output = cluster.run("vm", "console", "checker", expected_status=None)
    cluster.send_signal("r0h1", signal.SIGCONT)
    assert (output.stdout, output.returncode) == ("mapped\n", 0)


def test_rebind_without_effect_keeps_the_remote_vm(shared_cluster):
    start_check_with_granter(shared_cluster, "rebind-to-missing-vm")
    wait_for_success(shared_cluster, "checker")


def test_freed_port_is_not_pending(shared_cluster):
    peer = shared_cluster.create_guest("peer", "r0h1")
    start_check(shared_cluster, "free-pending-ports")
    wait_for_output(shared_cluster, "checker", "offered")
    for remote_port in (1, 2, 3):
        port = peer.call("bind", remote="checker", remote_port=remote_port)["port"]
        peer.call("notify", port=port)
    shared_cluster.create_vm("start", "r0h0")
    wait_for_success(shared_cluster, "checker")


def start_reads(cluster):
    """Leave r1h0 paused, with 10 MB of the checker's reads in flight. Return one of its VMs."""
    start_check(cluster, "read-and-sleep", "peer0")
    peers = [cluster.create_guest(f"peer{index}", "r1h0") for index in range(20)]
    for peer in peers:
        peer.call("grant", remote="checker", page=0, writable=False)
    wait_for_output(cluster, "checker", "mapped")
    cluster.send_signal("r1h0", signal.SIGSTOP)
    cluster.create_vm("start", "r0h0")
    wait_for_output(cluster, "checker", "started")
    return peers[0]


def finish_reads(cluster, peer):
    handle = peer.call("map", remote="checker", ref=1)["handle"]
    peer.call("write_grant", handle=handle, offset=0, hex="01")
    wait_for_success(cluster, "checker")


def test_unread_completions_move_before_the_cut(cluster):
    peer = start_reads(cluster)
    cluster.send_signal("r1h0", signal.SIGCONT)
    wait_until(lambda: cluster.read_metrics("r0h0")["cutover_oldest_unacknowledged_seconds"] == 0,
               "the reads are answered")
    move_vms(cluster, ["checker"], 2)
    attempts = cluster.run_json("vm", "history", "checker")
    assert max(attempt["final_bytes"] for attempt in attempts) < 2 * MEBIBYTE
    finish_reads(cluster, peer)


def test_unread_completions_leave_the_host_its_memory(cluster):
    peer = start_reads(cluster)
    pid = cluster.get_pid("r0h0")

    def has_stopped_reading():
        count = cluster.read_metrics("r1h0")["cutover_operations_applied_total"]
        time.sleep(1)
        return count == cluster.read_metrics("r1h0")["cutover_operations_applied_total"]

    with limit_memory(pid, "RLIMIT_DATA", 12):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        cluster.send_signal("r1h0", signal.SIGCONT)
        wait_until(has_stopped_reading, "r0h0 accepts no more results")
        assert is_running(pid)
    finish_reads(cluster, peer)


def test_results_are_the_same_on_one_host_on_two_and_while_moving(shared_cluster):
    for name, host in (("local", "r1h1"), ("remote", "r1h0"), ("moving", "r0h0")):
        create_native_vm(shared_cluster, f"{name}-peer", "call-sequence", name,
                         host="r0h0" if name == "moving" else "r1h1")
        create_native_vm(shared_cluster, name, "call-sequence", f"{name}-peer", 1, host=host)
    move_vms(shared_cluster, ["moving", "moving-peer"], 24)
    local, remote, moving = (wait_for_success(shared_cluster, name).splitlines()
                             for name in ("local", "remote", "moving"))
    assert local[:-1] == remote[:-1] == moving[:-1]
    assert int(local[-1]) > 1000, "too few accesses were direct"


@pytest.mark.skipif("fsgsbase" not in Path("/proc/cpuinfo").read_text(),
                    reason="the processor lacks WRGSBASE")
def test_segment_registers_survive_moves(shared_cluster):
    create_native_vm(shared_cluster, "checker", "segment-checker")
    wait_for_progress(shared_cluster, "checker")
    move_vms(shared_cluster, ["checker"], 2)
    wait_for_progress(shared_cluster, "checker")


@pytest.mark.parametrize("check", ["descriptors", "clocks", "timed-wait", "signals", "protection"])
def test_c_library_gives_the_right_answer_or_an_error(shared_cluster, check):
    create_native_vm(shared_cluster, "checker", "libc-checker", check)
    output = "perror: No such file or directory\ndprintf\nfdopen\ndup2\n" * (check == "descriptors")
    assert wait_for_success(shared_cluster, "checker") == output + "passed\n"


def test_cpu_time_continues_across_a_move(shared_cluster):
    create_native_vm(shared_cluster, "checker", "libc-checker", "cpu-time")
    wait_for_output(shared_cluster, "checker", "computed")
    move_vms(shared_cluster, ["checker"], 1)
    shared_cluster.create_vm("moved", "r0h0")
    wait_for_success(shared_cluster, "checker")
