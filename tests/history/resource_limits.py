"""Lowers a running host's limits on descriptors and memory."""

import contextlib
import os
import resource
import socket

from history import record_fault
from limits_harness import limit_memory, limit_resource

CONNECTION_COUNT = 40


@contextlib.contextmanager
def exhaust_descriptors(run, host, spare_count):
    """Leave `host` `spare_count` descriptors, and open more API connections than that."""
    pid = run.cluster.get_pid(host)
    address, port = run.cluster.get_addresses(host)["api_address"].split(":")
    with contextlib.ExitStack() as stack:
        stack.enter_context(record_fault(run, "descriptor_limit", [host], f"{spare_count} spare"))
        stack.enter_context(limit_resource(
            pid, resource.RLIMIT_NOFILE, len(os.listdir(f"/proc/{pid}/fd")) + spare_count))
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex((address, int(port)))
        yield


@contextlib.contextmanager
def restrict_memory(run, host, spare_mebibytes):
    with record_fault(run, "memory_limit", [host], f"{spare_mebibytes} MiB spare"):
        with limit_memory(run.cluster.get_pid(host), "RLIMIT_DATA", spare_mebibytes):
            yield
