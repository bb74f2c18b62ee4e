"""gRPC aborts if an allocation fails, so a host must refuse input before gRPC allocates for it."""

import contextlib
import re
import ssl
import time

import grpc
import pytest

from harness import TIMEOUT_SECONDS, are_all_threads_stopped, is_running, wait_until
from known_issues import assert_promise, expect_violation
from limits_harness import (LIMIT_BYTES, MEASUREMENT_LIFETIME_SECONDS, enter_cgroup, limit_memory,
                            open_channels, restart_with_limit)
from native_harness import create_native_vm, needs_x86_64, wait_for_output
from test_call_bursts import FIND_METHOD, encode_calls, open_connection
from test_concurrent_large_calls import LARGE_REQUEST
from test_guest_names import pause_node

# Their headers fill one TLS record.
RECORD_CALL_COUNT = 1075


@pytest.fixture
def lone_host(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    return cluster


@contextlib.contextmanager
def check_survival(cluster, spare_mebibytes):
    """Run the block while r0h0 has `spare_mebibytes` left. It must be running afterward."""
    pid = cluster.get_pid("r0h0")
    with contextlib.suppress(ProcessLookupError), limit_memory(pid, "RLIMIT_DATA", spare_mebibytes):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        yield
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
    assert is_running(pid), f"r0h0 died with {spare_mebibytes} MiB left"
    cluster.create_vm("late", "r0h0")


@pytest.mark.parametrize("connection_count, spare_mebibytes", [(1, 6), (1, 2), (16, 6)])
def test_host_survives_a_record_of_call_headers(lone_host, connection_count, spare_mebibytes):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(lone_host))
                       for _ in range(connection_count)]
        with check_survival(lone_host, spare_mebibytes):
            for connection in connections:
                with contextlib.suppress(ConnectionError, ssl.SSLError):
                    connection.sendall(encode_calls(RECORD_CALL_COUNT))


def test_refused_calls_end_and_leave_their_connection_usable(lone_host):
    with open_channels(lone_host, "r0h0", 1) as [channel]:
        method = channel.unary_unary(FIND_METHOD)
        method(b"", TIMEOUT_SECONDS)
        with check_survival(lone_host, 2):
            with pause_node(lone_host, "r0h0"):
                calls = [method.future(b"", TIMEOUT_SECONDS) for _ in range(400)]
            codes = {call.code() for call in calls}
        assert grpc.StatusCode.UNAVAILABLE in codes
        assert grpc.StatusCode.DEADLINE_EXCEEDED not in codes
        method(b"", TIMEOUT_SECONDS)


@pytest.mark.parametrize("spare_mebibytes", [1, 2, 3, 4])
def test_host_survives_large_calls_below_its_last_margin(lone_host, spare_mebibytes):
    with open_channels(lone_host, "r0h0", 1) as [channel]:
        method = channel.unary_unary(FIND_METHOD)
        method(b"", TIMEOUT_SECONDS)
        with check_survival(lone_host, spare_mebibytes):
            for call in [method.future(LARGE_REQUEST, TIMEOUT_SECONDS) for _ in range(16)]:
                call.code()


@expect_violation("A memory limit that leaves a host under about 1 MiB can end it, with its VMs.")
def test_host_survives_a_limit_that_leaves_almost_nothing(lone_host):
    lone_host.create_vm("web", "r0h0")
    pid = lone_host.get_pid("r0h0")
    with contextlib.ExitStack() as stack:
        # The new cgroup counts only the pages that the host touches after it has entered.
        with pause_node(lone_host, "r0h0"):
            wait_until(lambda: are_all_threads_stopped(pid), "r0h0 is stopped")
            cgroup = stack.enter_context(enter_cgroup(pid, "memory"))
            (cgroup / "memory.limit_in_bytes").write_text(str(32 * 1024))
        channels = stack.enter_context(open_channels(lone_host, "r0h0", 4))
        for call in [channel.unary_unary(FIND_METHOD).future(LARGE_REQUEST, 5)
                     for channel in channels for _ in range(16)]:
            call.code()
        oom_control = (cgroup / "memory.oom_control").read_text()
    kill_count = int(re.search(r"oom_kill (\d+)", oom_control)[1])
    assert_promise(kill_count == 0 and is_running(pid), "r0h0 died with 32 KiB left")


@needs_x86_64
def test_host_survives_guests_that_name_many_peers(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    names = [f"namer{index}" for index in range(4)]
    for name in names:
        create_native_vm(cluster, name, "misbehaving", "name-peers")
    with check_survival(cluster, 10):
        cluster.create_vm("start", "r0h1")
        for name in names:
            wait_for_output(cluster, name, "refused")
