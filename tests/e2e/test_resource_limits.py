"""A host that runs out of descriptors, memory or threads refuses new work, and recovers."""

import contextlib
import os
import re
import resource
import socket
from pathlib import Path

import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, read_memory, wait_until
from limits_harness import COUNTER_IMAGE, limit_memory, limit_resource, needs_native_guests


@contextlib.contextmanager
def exhaust_api_connections(cluster, host):
    address, port = cluster.get_addresses(host)["api_address"].split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.create_connection((address, port), TIMEOUT_SECONDS))
        wait_until(lambda: "RLIMIT_NOFILE" in cluster.read_log(host), "the host logs its limit")
        yield


def test_listeners_accept_again_after_every_descriptor_was_in_use(cluster):
    cluster.create_vm("web", "r0h1")
    with limit_resource(cluster.get_pid("r0h0"), resource.RLIMIT_NOFILE, 3):
        with exhaust_api_connections(cluster, "r0h0"):
            cluster.run("migrate", "web", "--to", "r0h0", expected_status=1)
    wait_until(lambda: cluster.get_hosts()["r0h0"]["state"] == "ready", "r0h0 is ready")
    cluster.run("migrate", "web", "--to", "r0h0")
    assert cluster.read_metrics("r0h0")["cutover_host_loop_responsive"] == 1


def test_api_connections_leave_descriptors_for_migrations(cluster):
    web = cluster.create_guest("web", "r0h1", "8MiB")
    contents = fill_memory(web, 8)
    pid = cluster.get_pid("r0h0")
    with limit_resource(pid, resource.RLIMIT_NOFILE, len(os.listdir(f"/proc/{pid}/fd")) + 80):
        with exhaust_api_connections(cluster, "r0h0"):
            cluster.run("migrate", "web", "--to", "r0h0")
        assert read_memory(web, len(contents)) == contents


@pytest.mark.parametrize("limit_name", ["RLIMIT_DATA", "RLIMIT_AS"])
def test_host_refuses_a_vm_that_would_leave_it_no_memory(cluster, limit_name):
    resident = cluster.create_guest("resident", "r0h0")
    contents = fill_memory(resident, 1)
    fill_memory(cluster.create_guest("web", "r0h1", "256MiB"), 8)
    with limit_memory(cluster.get_pid("r0h0"), limit_name, 256 + 16):
        for command in (("migrate", "web", "--to", "r0h0"),
                        ("vm", "create", "other", "--host", "r0h0", "--memory", "256MiB")):
            assert limit_name in cluster.run(*command, expected_status=1).stderr
        assert read_memory(resident, len(contents)) == contents
    cluster.run("migrate", "web", "--to", "r0h0")


def test_host_that_cannot_create_a_thread_still_sends_its_vms(cluster):
    web = cluster.create_guest("web", "r0h0", "64MiB")
    contents = fill_memory(web, 1)
    # The host starts no thread that would take its headroom.
    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 7):
        cluster.run("drain", "r0h0")
    assert read_memory(web, len(contents)) == contents
    assert cluster.get_hosts()["r0h0"]["state"] == "cordoned"


def list_thread_names(pid):
    names = []
    for path in Path(f"/proc/{pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            names.append(path.read_text().strip())
    return names


@needs_native_guests
def test_refused_native_guest_leaves_the_host_its_memory(cluster):
    resident = cluster.create_guest("resident", "r0h0")
    fill_memory(resident, 1)
    cluster.run("vm", "create", "counter", "--host", "r0h1", "--memory", "4MiB",
                "--image", COUNTER_IMAGE)
    pid = cluster.get_pid("r0h0")
    with limit_memory(pid, "RLIMIT_DATA", 17):
        assert "RLIMIT_DATA" in cluster.run("migrate", "counter", "--to", "r0h0",
                                            expected_status=1).stderr
        assert not {"runners", "runner-reclaim"} & set(list_thread_names(pid))
        contents = fill_memory(resident, 1)
        assert read_memory(resident, len(contents)) == contents
    cluster.run("migrate", "counter", "--to", "r0h0")


@needs_native_guests
def test_host_refuses_a_native_guest_above_its_file_size_limit(cluster):
    arguments = ("--memory", "256MiB", "--image", COUNTER_IMAGE)
    cluster.run("vm", "create", "counter", "--host", "r0h1", *arguments)
    with limit_resource(cluster.get_pid("r0h0"), resource.RLIMIT_FSIZE, 128 * MEBIBYTE):
        for command in (("migrate", "counter", "--to", "r0h0"),
                        ("vm", "create", "other", "--host", "r0h0", *arguments)):
            assert "RLIMIT_FSIZE" in cluster.run(*command, expected_status=1).stderr
    cluster.run("migrate", "counter", "--to", "r0h0")


def test_audit_log_needs_no_new_thread(cluster):
    cluster.create_vm("web", "r0h1")
    cluster.run("migrate", "web", "--to", "r0h0")
    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 7):
        cluster.open_guest("web").call("read_memory", address=0, length=1)
        wait_until(lambda: re.search("audit request.*StreamGuest", cluster.read_log("r0h0")),
                   "r0h0 has logged the session")


@needs_native_guests
def test_native_guests_leave_descriptors_for_the_api(cluster):
    with limit_resource(cluster.get_pid("r0h0"), resource.RLIMIT_NOFILE, 256):
        for index in range(40):
            result = cluster.run("vm", "create", f"vm{index}", "--host", "r0h0", "--memory", "4MiB",
                                 "--image", COUNTER_IMAGE, "--", "1000000", expected_status=None)
            if result.returncode != 0:
                break
        assert "native guests, which is the limit for an RLIMIT_NOFILE" in result.stderr
        cluster.run("vm", "destroy", "vm0")


def test_grpc_executor_has_both_threads_before_any_shortage(cluster):
    """gRPC would count a thread that it failed to start, and calls would wait for it for good."""
    wait_until(lambda: list_thread_names(cluster.get_pid("r0h0")).count("default-executo") == 2,
               "r0h0 has two executor threads")
