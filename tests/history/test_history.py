"""One short run of the history check on real processes."""

import subprocess

import pytest

import check_history
from checks import find_violations
from history import History


def test_promises_hold_under_faults(tmp_path):
    probe = subprocess.run([*check_history.NAMESPACE_COMMAND, "true"], capture_output=True,
                           text=True, check=False)
    if probe.returncode:
        pytest.skip(f"this machine refuses user namespaces: {probe.stderr}")
    options = check_history.parse_arguments(
        ["--duration", "28", "--output-directory", str(tmp_path)])
    history = History.read(check_history.record_history(options))
    check_history.print_latency(history, should_list_sends=False)
    assert check_history.format_violations(find_violations(history)) == ""
    counts = check_history.count_events(history)
    assert all(counts[key] for key in ("notifications", "migrations", "late_copies", "faults")), (
        counts)
