"""Starts `cutover bench` commands, follows their progress, and finds what they leave behind."""

import json
import os
import subprocess
from pathlib import Path

from harness import CUTOVER, TIMEOUT_SECONDS, is_running, wait_until

BASE_SCENARIO = """
name = "small"
{settings}

[cluster]
racks = 2
hosts_per_rack = 2
{cluster}

[backends]
memory = "4MiB"
execution = "{backend_execution}"

[[guests]]
name = "web"
per_host = 4
memory = "1MiB"
execution = "{guest_execution}"
dirty_rate = "256KiB/s"
backend_channels = 8
sibling_channels = 4

[traffic]
notifications_per_host = 2000
grant_writes_per_host = 500
ring_requests_per_host = 100
rebinds_per_host = 200
warmup = "200ms"
cooldown = "200ms"
"""

# Exit status 3 means only that a latency was high, which a loaded machine can cause.
SAFE_STATUSES = (0, 3)


def format_table(name, /, **keys):
    return f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys)


def format_step(action, **keys):
    return format_table("steps", action=action, **keys)


def format_fault(action, target, **keys):
    return format_table("faults", action=action, target=target, **keys)


def write_scenario(directory, *tables, cluster="directory_members = 1", settings="",
                   guest_execution="in-loop", backend_execution="in-loop"):
    path = directory / "scenario.toml"
    text = BASE_SCENARIO.format(cluster=cluster, settings=settings, guest_execution=guest_execution,
                                backend_execution=backend_execution)
    path.write_text(text + "".join(tables))
    return path


class BenchRun:
    """One command, whose temporary directory and output are below `directory`."""

    def __init__(self, directory, *arguments):
        self.temporary_directory = directory / "tmp"
        self.temporary_directory.mkdir(parents=True)
        self.progress_file = directory / "stderr"
        with self.progress_file.open("w") as progress:
            self.process = subprocess.Popen(
                [CUTOVER, "bench", "--json", *map(str, arguments)], stdout=subprocess.PIPE,
                stderr=progress, text=True,
                env={**os.environ, "TMPDIR": str(self.temporary_directory)})

    def read_progress(self):
        return self.progress_file.read_text()

    def wait_for_progress(self, text):
        wait_until(lambda: text in self.read_progress() or self.process.poll() is not None, text)
        assert text in self.read_progress(), self.read_progress()

    def finish(self, expected_statuses=SAFE_STATUSES):
        """Wait for the exit, and return the report, or None if there is none."""
        output = self.process.communicate(timeout=TIMEOUT_SECONDS)[0]
        assert self.process.returncode in expected_statuses, f"{self.read_progress()}\n{output}"
        return json.loads(output) if output else None

    def list_node_pids(self):
        """Return the running hosts and etcd members, by the name of each."""
        pids = {}
        for path in self.temporary_directory.glob("*/nodes/*/process.json"):
            pids[path.parent.name] = json.loads(Path(path).read_text())["pid"]
        return {name: pid for name, pid in pids.items() if is_running(pid)}

    def has_left_files(self):
        return any(self.temporary_directory.iterdir())


def assert_no_violation(report):
    assert not any(report["violations"].values()), report["violations"]
    assert report["vms"]["lost_with_live_copy"] == 0
    assert report["operations"]["acknowledged"] > 0
