"""Puts a running host under resource limits."""

import contextlib
import itertools
import os
import platform
import re
import resource
import subprocess
import tempfile
from pathlib import Path

import grpc
import pytest

from harness import BIN_DIRECTORY, CUTOVER, MEBIBYTE, run_program, wait_until

COUNTER_IMAGE = BIN_DIRECTORY.parent / "guests/counter"
LIMIT_BYTES = 512 * MEBIBYTE
# A host notices a new limit within this time.
MEASUREMENT_LIFETIME_SECONDS = 1.5
needs_native_guests = pytest.mark.skipif(platform.machine() != "x86_64",
                                         reason="native guests need x86-64")


@contextlib.contextmanager
def limit_resource(pid, kind, soft_limit):
    original = resource.prlimit(pid, kind)
    resource.prlimit(pid, kind, (soft_limit, original[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, kind, original)


def limit_memory(pid, name, spare_mebibytes):
    field = {"RLIMIT_DATA": "VmData", "RLIMIT_AS": "VmSize"}[name]
    used_kib = int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
    return limit_resource(pid, getattr(resource, name),
                          used_kib * 1024 + spare_mebibytes * MEBIBYTE)


@contextlib.contextmanager
def enter_cgroup(pid, controller):
    """Move the process into a new child of its version 1 cgroup, and yield that directory."""
    match = re.search(rf":{controller}:/(.*)", Path(f"/proc/{pid}/cgroup").read_text())
    parent = Path("/sys/fs/cgroup", controller, match[1]) if match else None
    if parent is None or not os.access(parent, os.W_OK):
        pytest.skip(f"needs a writable {controller} cgroup of version 1")
    cgroup = Path(tempfile.mkdtemp(prefix="cutover-test-", dir=parent))

    def remove_cgroup():
        for member in (cgroup / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(member)
        with contextlib.suppress(OSError):
            cgroup.rmdir()
        return not cgroup.exists()

    try:
        (cgroup / "cgroup.procs").write_text(str(pid))
        yield cgroup
    finally:
        wait_until(remove_cgroup, "the cgroup is removed")


def disable_overcommit(cluster, host):
    """Restart an empty host with the memory policy of a production host."""
    config = cluster.get_node_directory(host) / "config.toml"
    config.write_text("overcommit_memory = false\nmemory_reserve = 0\n" + config.read_text())
    cluster.run("cluster", "restart", host)


def restart_with_limit(cluster, host, prlimit_option):
    """Restart an empty host, which inherits the limit from the command."""
    run_program(["prlimit", prlimit_option, CUTOVER, "cluster", "restart", host], 0, "",
                cluster.environment)


@contextlib.contextmanager
def limit_host(cluster, limit_name):
    """Put the empty host r0h0 under RLIMIT_DATA or a cgroup's limit."""
    if limit_name == "RLIMIT_DATA":
        restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
        yield
        return
    with enter_cgroup(cluster.get_pid("r0h0"), "memory") as cgroup:
        (cgroup / limit_name).write_text(str(LIMIT_BYTES))
        yield


def fill_host(cluster, host, limit_name):
    """Create VMs until the host refuses one of 4 MiB, and return the name of the first."""
    indexes = itertools.count()
    for size in ("32MiB", "4MiB"):
        while (result := cluster.run("vm", "create", f"{host}-{next(indexes)}", "--host", host,
                                     "--memory", size, expected_status=None)).returncode == 0:
            pass
        assert limit_name in result.stderr
    return f"{host}-0"


@contextlib.contextmanager
def open_channels(cluster, host, count):
    """Yield `count` gRPC channels with the operator's certificate, which share no connection."""
    credentials = grpc.ssl_channel_credentials(
        *((cluster.directory / name).read_bytes()
          for name in ("ca.crt", "client.key", "client.crt")))
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    address = cluster.get_addresses(host)["api_address"]
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(grpc.secure_channel(address, credentials, options))
               for _ in range(count)]


def start_calls(cluster, vm, requests_path, replies_path=os.devnull):
    """Start a client that pipelines the file's requests."""
    with requests_path.open() as requests, open(replies_path, "w") as replies:
        cluster.processes.append(subprocess.Popen(
            [CUTOVER, "guest", vm], stdin=requests, stdout=replies,
            stderr=subprocess.DEVNULL, env=cluster.environment))
    return cluster.processes[-1]
