#!/usr/bin/env python3
"""Run a scenario under the scheduler's tracepoints, and print what its host loops waited behind.

Only waits between the first and the last run of a page thread count. A wait behind "idle core" is
the time that a virtual machine's outer host took to run that core, and one behind "kernel lock" is
an uninterruptible sleep. Needs root and Debian's linux-perf, and about 30 MB of temporary space for
each second of quarter-rack.
"""

import argparse
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from scenario_runs import CUTOVER, RunRefused, format_markdown, format_number, run_json_command

THRESHOLDS_MS = (0.5, 1, 2)
HOST_PROGRAM = "cutoverd-bench"
HOST_LOOP = "host loop"
KERNEL_LOCK = "kernel lock"
# Enough context switches of one core to cover a wait.
HISTORY_LENGTH = 256
EVENT_PATTERN = re.compile(r" *(-?\d+)/-?\d+ +\[(\d+)\] +([\d.]+): +sched:(\w+): (.*)")
SWITCH_PATTERN = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) .* next_pid=(\d+)")
WAKING_PATTERN = re.compile(r" pid=(\d+)")


@dataclass(frozen=True)
class Wait:
    start_ms: float
    duration_ms: float
    # The thread that held the core for most of the wait.
    holder: str


class WaitFinder:
    """Follows each host loop from the moment at which it can run until it does."""

    def __init__(self) -> None:
        self._waits: list[Wait] = []
        self._loop_ids: set[int] = set()
        self._running_ids: set[int] = set()
        self._runnable_since_ms: dict[int, float] = {}
        self._blocked_since_ms: dict[int, float] = {}
        # For each core, the name of each thread that left it and the time at which it did.
        self._histories: dict[str, deque[tuple[str, float]]] = defaultdict(
            lambda: deque(maxlen=HISTORY_LENGTH))
        self._first_copy_ms = float("inf")
        self._last_copy_ms = 0.0

    def add_line(self, line: str) -> None:
        if not (event := EVENT_PATTERN.match(line)):
            return
        process_id, core, seconds, name, fields = event.groups()
        time_ms = 1e3 * float(seconds)
        if name == "sched_switch" and (switch := SWITCH_PATTERN.match(fields)):
            self._add_switch(switch, int(process_id), core, time_ms)
        elif waking := WAKING_PATTERN.search(fields):
            thread_id = int(waking[1])
            if thread_id in self._loop_ids and thread_id not in self._running_ids:
                self._runnable_since_ms[thread_id] = time_ms
                start_ms = self._blocked_since_ms.pop(thread_id, time_ms)
                if time_ms - start_ms > THRESHOLDS_MS[0]:
                    self._waits.append(Wait(start_ms, time_ms - start_ms, KERNEL_LOCK))

    def list_waits(self) -> list[Wait]:
        return [wait for wait in self._waits
                if self._first_copy_ms <= wait.start_ms <= self._last_copy_ms]

    def _add_switch(
        self, switch: re.Match[str], process_id: int, core: str, time_ms: float
    ) -> None:
        old_id, new_id = int(switch[2]), int(switch[4])
        name = "idle core" if old_id == 0 else switch[1].partition("/")[0]
        if name == HOST_PROGRAM and old_id == process_id:
            name = HOST_LOOP
            self._loop_ids.add(old_id)
            if switch[3].startswith("R"):
                self._runnable_since_ms[old_id] = time_ms
            elif switch[3] == "D":
                self._blocked_since_ms[old_id] = time_ms
        elif name == "pages" and switch[3] == "S":
            self._first_copy_ms = min(self._first_copy_ms, time_ms)
            self._last_copy_ms = time_ms
        self._histories[core].append((name, time_ms))
        self._running_ids.discard(old_id)
        self._running_ids.add(new_id)
        # A wake-up can be traced before the thread has left its core.
        self._blocked_since_ms.pop(new_id, None)
        start_ms = self._runnable_since_ms.pop(new_id, time_ms)
        if time_ms - start_ms > THRESHOLDS_MS[0]:
            holder = find_holder(self._histories[core], start_ms)
            self._waits.append(Wait(start_ms, time_ms - start_ms, holder))


def find_holder(history: Iterable[tuple[str, float]], start_ms: float) -> str:
    held_ms: dict[str, float] = defaultdict(float)
    for name, end_ms in history:
        if end_ms > start_ms:
            held_ms[name] += end_ms - start_ms
            start_ms = end_ms
    return max(held_ms, key=held_ms.__getitem__)


def read_waits(trace_file: Path) -> list[Wait]:
    finder = WaitFinder()
    fields = "trace:pid,tid,cpu,time,event,trace"
    command = ["perf", "script", "-i", str(trace_file), "-F", fields]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as process:
        for line in process.stdout or ():
            finder.add_line(line)
    if process.returncode != 0:
        raise RuntimeError(f"perf script exited with status {process.returncode}")
    return finder.list_waits()


def format_waits(waits: list[Wait]) -> str:
    rows = []
    for holder, _ in Counter(wait.holder for wait in waits).most_common():
        durations_ms = [wait.duration_ms for wait in waits if wait.holder == holder]
        counts = (sum(duration > limit for duration in durations_ms) for limit in THRESHOLDS_MS)
        rows.append([holder, *map(str, counts), format_number(max(durations_ms))])
    header = ["behind", *(f"over {limit} ms" for limit in THRESHOLDS_MS), "longest, ms"]
    return format_markdown(header, rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("--cutover", type=Path, default=CUTOVER, help="the program to run")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cutover-") as directory:
        trace_file = Path(directory) / "perf.data"
        try:
            report = run_json_command([
                "perf", "record", "--quiet", "--all-cpus", "--mmap-pages=4096", "-o", trace_file,
                "-e", "sched:sched_switch", "-e", "sched:sched_waking", "--",
                arguments.cutover, "bench", arguments.scenario_file, "--json"])
            print(format_waits(read_waits(trace_file)))
        except (OSError, RuntimeError, RunRefused) as error:
            print(f"cannot trace {arguments.scenario_file}: {error}", file=sys.stderr)
            return 1
    print()
    for key in ("switchover_stall_ms", "baseline_stall_ms", "blackout_ms"):
        print(f"{key}: p50 {format_number(report[key]['p50'])}, "
              f"p99 {format_number(report[key]['p99'])}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
