"""The packaged unit's SystemCallFilter allows what the daemon and its runners call."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BIN_DIRECTORY, CUTOVER, TIMEOUT_SECONDS, fill_memory, run_program, wait_until
from limits_harness import COUNTER_IMAGE, disable_overcommit, limit_memory, needs_native_guests

UNIT_FILE = Path(__file__).parents[2] / "packaging/cutoverd.service"
pytestmark = pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")


def expand_filter(names):
    calls = {name for name in names if not name.startswith("@")}
    for group in set(names) - calls:
        output = subprocess.check_output(["systemd-analyze", "syscall-filter", group], text=True)
        calls |= expand_filter(re.findall(r"^ +([@\w-]+)$", output, re.MULTILINE))
    return calls


def list_allowed_calls():
    setting = re.search("^SystemCallFilter=(.*)", UNIT_FILE.read_text(), re.MULTILINE)
    return expand_filter(setting[1].split())


def test_unit_allows_each_system_call_whose_wrapper_the_daemon_imports():
    """This covers the paths that no run takes."""
    output = run_program(["nm", "--dynamic", "--undefined-only", BIN_DIRECTORY / "cutoverd"]).stdout
    calls = set(re.findall(r" U (\w+)@", output)) & expand_filter(["@known"])
    assert "mmap" in calls
    # These are system calls only on other architectures.
    calls -= {"getdtablesize", "getpagesize", "syscall"}
    assert calls - list_allowed_calls() == set()


@needs_native_guests
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_unit_allows_each_system_call_of_a_run(start_cluster, tmp_path):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "1GiB")
    disable_overcommit(cluster, "r0h0")
    old_pid = cluster.get_pid("r0h0")
    summary_path = tmp_path / "summary"
    tracer = cluster.spawn("-f", "-c", "-U", "name", "-o", summary_path, CUTOVER, "cluster",
                           "restart", "r0h0", "--json", program="strace")
    assert tracer.stdout.readline(), tracer.stderr.read()
    wait_until(lambda: cluster.get_pid("r0h0") != old_pid, "r0h0 has restarted")
    fill_memory(cluster.create_guest("web", "r0h0", "4MiB"), 1)
    cluster.run("vm", "create", "counter", "--host", "r0h0", "--memory", "4MiB", "--image",
                COUNTER_IMAGE, "--", "1000000")
    for host in ("r0h1", "r0h0"):
        for vm in ("web", "counter"):
            wait_until(lambda: cluster.run("migrate", vm, "--to", host, expected_status=None)
                       .returncode == 0, "the VM has moved")
    cluster.read_metrics("r0h0")
    with limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 48):
        cluster.run("vm", "create", "large", "--host", "r0h0", "--memory", "64MiB",
                    expected_status=1)
    cluster.run("vm", "destroy", "counter")
    cluster.send_signal("r0h0", signal.SIGTERM)
    tracer.wait(TIMEOUT_SECONDS)
    calls = set(re.findall(r"^\w+$", summary_path.read_text(), re.MULTILINE)) - {"syscall", "total"}
    assert {"userfaultfd", "mincore", "epoll_pwait2"} <= calls
    assert calls - list_allowed_calls() == set()
