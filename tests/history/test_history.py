"""Short runs of the history check on real processes, at once if the machine has the cores."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import check_history
from checks import find_violations
from history import History

CORES_PER_RUN = 4
PROCEDURE_OPTIONS = "--duration 0 --hosts 4 --vms 4 --procedures"
# The options of each run, and the events that it must have.
RUNS = {
    "faults": ("--duration 28 --procedure-rounds 0 --client-faults 0", "late_copies"),
    "clients": ("--duration 28 --procedure-rounds 0 --concurrent-faults 1", "client_faults"),
    "restores": ("--duration 45 --procedure-rounds 0 --client-faults 0 --restores", "restores"),
    "restore": (f"{PROCEDURE_OPTIONS} restore_an_old_backup", "procedures"),
    "losses": (f"{PROCEDURE_OPTIONS} kill_both_sides_before_the_record "
               "kill_both_sides_before_the_reply kill_a_side_of_a_drain", "procedures"),
    "drains": (f"--procedure-rounds 3 {PROCEDURE_OPTIONS} overlap_drains_and_stop_a_host",
               "procedures"),
    "guards": (f"{PROCEDURE_OPTIONS} cordon_a_host_that_reads_late reboot_a_host_that_reads_late "
               "fence_a_host_without_descriptors drain_into_hosts_without_memory", "procedures"),
}


def require_namespaces():
    probe = subprocess.run([*check_history.NAMESPACE_COMMAND, "true"], capture_output=True,
                           text=True, check=False)
    if probe.returncode:
        pytest.skip(f"this machine refuses user namespaces: {probe.stderr}")


def record_run(options, directory):
    return check_history.record_history(check_history.parse_arguments(
        [*options.split(), "--output-directory", str(directory)]))


def check_run(path, *event_kinds):
    """Require that no promise is violated in a history that has each of `event_kinds`."""
    history = History.read(path)
    check_history.print_latency(history, should_list_sends=False)
    assert check_history.format_violations(find_violations(history)) == ""
    counts = check_history.count_events(history)
    assert all(counts[key] for key in ("notifications", "migrations", "faults", *event_kinds)), (
        counts)
    return counts


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    """The output directory and the future of each run."""
    require_namespaces()
    directories = {name: tmp_path_factory.mktemp(name) for name in RUNS}
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_RUN)) as executor:
        yield {name: (directory, executor.submit(record_run, RUNS[name][0], directory))
               for name, directory in directories.items()}


@pytest.mark.parametrize("name", RUNS)
def test_promises_hold(recordings, keep_on_failure, name):
    directory, recording = recordings[name]
    keep_on_failure(directory)
    counts = check_run(recording.result(), RUNS[name][1])
    assert counts["console_lines"] or not check_history.parse_arguments([]).native_pairs
