"""A native guest's calls to all peers share one queue, which a send log must not hold."""

import time

import pytest

from harness import wait_until
from known_issues import assert_promise, expect_violation
from limits_harness import (LIMIT_BYTES, MEASUREMENT_LIFETIME_SECONDS, limit_memory,
                            restart_with_limit)
from native_harness import create_native_vm, needs_x86_64, wait_for_output
from test_guest_names import pause_node

pytestmark = needs_x86_64

# Far more than the 128 that the SDK leaves unfinished toward the paused peer.
WRITE_COUNT = 500
STALL_SECONDS = 15


@expect_violation("On a host with less than 48 MiB left, a send log that cannot grow holds all "
                  "calls of a native guest.")
@pytest.mark.parametrize("spare_mebibytes", [18, 10])
def test_paused_peer_does_not_hold_calls_to_another(start_cluster, spare_mebibytes):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 3, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    for index in range(2):
        create_native_vm(cluster, f"sink{index}", "write-streamer", "sink", host=f"r0h{index + 1}")
    create_native_vm(cluster, "streamer", "write-streamer", "writer", 2)
    wait_for_output(cluster, "streamer", "streaming")

    def count_writes():
        return cluster.read_metrics("r0h2")["cutover_operations_applied_total"]

    def has_progressed_or_stalled():
        nonlocal last_count, last_time
        if (count := count_writes()) > last_count:
            last_count, last_time = count, time.monotonic()
        return count >= expected_count or time.monotonic() - last_time > STALL_SECONDS

    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", spare_mebibytes):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        with pause_node(cluster, "r0h1"):
            last_count, last_time = count_writes(), time.monotonic()
            expected_count = last_count + WRITE_COUNT
            wait_until(has_progressed_or_stalled, "sink1 has its writes, or gets no more")
    assert_promise(last_count >= expected_count, "the paused peer holds the writes to sink1")
