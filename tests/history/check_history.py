#!/usr/bin/python3
"""Records what clients see while a local cluster fails under load, and checks each promise.

Exit status: 0 if every promise held, 1 if one did not, 3 if only P5 did not and is enforced.
"""

import argparse
import collections
import json
import os
import platform
import subprocess
import sys
import tempfile
from pathlib import Path

from checks import find_violations, get_loss_reports
from history import (Call, Command, Console, Fault, History, LateCopy, Migration, Procedure,
                     format_event, group_by)
from latency import LIMIT_SECONDS, select_covered_sends, select_late_sends

DIRECTORY = Path(__file__).resolve().parent
# The pid namespace ends every process of the run when its first one, the shell, ends.
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child",
                     "sh", "-c", '"$@"; exit $?', "sh"]
EXAMPLE_COUNT = 3


def parse_arguments(arguments):
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="selects the calls and faults")
    parser.add_argument("--duration", type=float, default=20, help="seconds of load and faults")
    parser.add_argument("--hosts", type=int, choices=range(3, 17), metavar="3..16",
                        default=4 if core_count < 4 else 5, help="hosts, besides 3 spare ones")
    parser.add_argument("--vms", type=int, choices=range(2, 25), metavar="2..24",
                        default=4 if core_count < 4 else 8, help="VMs that run at once")
    parser.add_argument("--concurrent-faults", type=int, default=2,
                        help="independent fault injectors, besides the drains and safe reboots")
    parser.add_argument("--client-faults", type=int, default=1,
                        help="injectors that kill, pause and cut off clients")
    parser.add_argument("--restores", action="store_true",
                        help="also restore etcd from backups, at any moment of the other faults")
    parser.add_argument("--old-bin-directory", type=os.path.abspath,
                        help="the programs of a release, on which the hosts start")
    parser.add_argument("--old-hosts", type=int, default=16, metavar="COUNT",
                        help="the most hosts that start on that release")
    parser.add_argument("--native-pairs", type=int, help="pairs of native guests that run at once",
                        default=(platform.machine() == "x86_64") * (1 if core_count < 4 else 2))
    parser.add_argument("--procedure-rounds", type=int, default=1,
                        help="runs of each procedure, which follow the random faults")
    parser.add_argument("--procedures", nargs="+", metavar="NAME",
                        help="functions of procedures.py; by default all")
    parser.add_argument("--transport", choices=("udp", "tcp"), default="udp",
                        help="the hosts' channel.transport")
    parser.add_argument("--cut", choices=("unaligned", "aligned"), default="unaligned",
                        help="the hosts' migration.cut")
    parser.add_argument("--report-latency", action="store_true",
                        help="print each send that misses P5, with the faults near it")
    parser.add_argument("--enforce-latency", action="store_true", help="fail if a send misses P5")
    parser.add_argument("--output-directory", type=Path,
                        help="receives history.jsonl and the logs; by default a new one")
    parser.add_argument("--check", type=Path, metavar="FILE",
                        help="check this history.jsonl instead of recording one")
    return parser.parse_args(arguments)


def record_history(options):
    """Run a cluster, and return the path of its history."""
    directory = options.output_directory or Path(tempfile.mkdtemp(prefix="cutover-history-"))
    directory.mkdir(parents=True, exist_ok=True)
    print(f"seed {options.seed}: recording in {directory}", file=sys.stderr)
    settings = {**vars(options), "output_directory": str(directory),
                "parent_namespace": os.readlink("/proc/self/ns/net")}
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY.parent / "e2e"),
                   "PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run([*NAMESPACE_COMMAND, sys.executable, DIRECTORY / "record_history.py",
                    json.dumps(settings)], env=environment, check=True)
    return directory / "history.jsonl"


def count_events(history):
    calls = history.select(Call)
    return {
        "calls": len(calls),
        "notifications": sum(call.op == "notify" and call.is_ok for call in calls),
        "migrations": sum(item.exit_status == 0 for item in history.select(Migration)),
        "failed_migrations": sum(item.exit_status != 0 for item in history.select(Migration)),
        "console_lines": sum(len(console.lines) for console in history.select(Console)),
        "procedures": len(history.select(Procedure)),
        "lost_vms": len(get_loss_reports(history)),
        "commands": len(history.select(Command)),
        "unknown_results": sum(not command.is_definite for command in history.select(Command)),
        "late_copies": dict(collections.Counter(copy.method for copy in history.select(LateCopy))),
        "restores": len(history.list_restores()),
        "client_faults": sum(fault.is_client_fault for fault in history.select(Fault)),
        "faults": dict(collections.Counter(fault.kind for fault in history.select(Fault))),
    }


def format_violations(violations):
    lines = []
    for check, group in group_by(violations, lambda violation: violation.check).items():
        for violation in group[:EXAMPLE_COUNT]:
            lines.append(f"VIOLATION {check} ({len(group)} in all)")
            lines += [f"  {format_event(event)}" for event in violation.evidence]
    return "\n".join(lines)


def print_latency(history, should_list_sends):
    """Print the verdict on P5, and return the number of late sends."""
    sends = select_covered_sends(history)
    late_sends = select_late_sends(sends)
    milliseconds = [1000 * (call.end - call.start) for call in sends] or [0]
    print(f"P5: {len(late_sends)} of {len(sends)} sends that no fault excuses took over "
          f"{1000 * LIMIT_SECONDS:.0f} ms; median {milliseconds[len(sends) // 2]:.1f} ms, "
          f"p99 {milliseconds[len(sends) // 100]:.1f} ms, maximum {milliseconds[0]:.1f} ms")
    for call in late_sends if should_list_sends else ():
        print(f"LATE {1000 * (call.end - call.start):.0f} ms: {format_event(call)}")
        for fault in history.select(Fault):
            if fault.start < call.end and call.start < fault.end + 2:
                print(f"  {format_event(fault)}")
    return len(late_sends)


def main():
    options = parse_arguments(sys.argv[1:])
    history = History.read(options.check or record_history(options))
    violations = find_violations(history)
    print(json.dumps(count_events(history)))
    late_count = print_latency(history, options.report_latency)
    print(format_violations(violations) or "No safety promise was violated.")
    if violations:
        return 1
    return 3 if late_count and options.enforce_latency else 0


if __name__ == "__main__":
    sys.exit(main())
