"""Rollouts on real processes under load and faults, checked against an independent record."""

import collections
import json
from typing import Any

import pytest

from partition_harness import Fleet, run_in_namespace
from rollout_checks import Options, Record, find_violations, list_late_sends
from rollout_record import Recorder


@pytest.fixture(autouse=True)
def keep_recording(tmp_path, keep_on_failure):
    keep_on_failure(tmp_path)


@pytest.mark.parametrize("settings", [{"host_count": 5, "fault_count": 6, "max_fault_seconds": 3}])
@run_in_namespace
def test_rollout_keeps_its_rules(fleet: Fleet, settings: dict[str, Any]) -> None:
    recorder = Recorder(fleet, Options(**settings))
    try:
        recorder.record_rollout()
    finally:
        (fleet.directory / "record.jsonl").write_text(
            "".join(json.dumps(event) + "\n" for event in recorder.events))
    record = Record(recorder.events, recorder.options)
    result = record.select_commands("rollout start")[-1]["result"] or {"hosts": []}
    states = collections.Counter(entry["state"] for entry in result["hosts"])
    print(json.dumps({
        "states": states,
        "seconds": round(record.events[-1]["end"] - record.statuses[0]["start"]),
        "faults": collections.Counter(fault["action"] for fault in record.select("fault")),
        "interrupted_patches": len(record.select("interrupted_patch")),
        "lost_vms": len(record.lost_vms),
        "guest_rounds": sum(pair["round_count"] for pair in record.select("pair")),
        "sends": sum(pair["send_count"] for pair in record.select("pair")),
        "late_send_seconds": [round(send["end"] - send["start"], 2)
                              for send in list_late_sends(record)],
        "recorder_delays": len(record.select("recorder_delay")),
        "total": record.select_commands("rollout report")[-1]["result"]["total"],
        "vms_by_host": [host["vm_count"] for host in record.select("final")[0]["hosts"]]}))
    assert (violations := find_violations(record)) == [], "\n".join(violations)
    if not {"kill", "crash_machine", "restore_etcd"} & set(recorder.options.faults):
        assert states == {"patched": len(recorder.hosts)}
