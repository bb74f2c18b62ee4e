"""Each check of a rollout's record must detect a planted violation."""

import pytest

from rollout_checks import Event, Options, Record, find_violations, list_late_sends

HOSTS = ("a", "b", "c")


def create_patch(host: str, start: float, vm_count: int = 0) -> Event:
    return {"kind": "patch", "host": host, "start": start, "end": start + 2, "vm_count": vm_count}


def create_command(arguments: str, start: float, result: object = None) -> Event:
    return {"kind": "command", "arguments": arguments, "start": start, "end": start + 0.1,
            "status": 0, "result": result}


def create_status(start: float, arguments: str = "rollout status", state: str = "running",
                  **host_states: str) -> Event:
    hosts = [{"name": host, "state": host_state, "detail": "", "end_unix_ms": None,
              "draining_unix_ms": 1000 * start} for host, host_state in host_states.items()]
    return create_command(arguments, start,
                          {"state": state, "hosts": hosts, "lost_vms": [], "end_unix_ms": 50_000})


def create_vms(*hosts: str, state: str = "running", epoch: int = 2) -> list[Event]:
    return [{"name": f"vm{index}", "host": host, "state": state, "epoch": epoch}
            for index, host in enumerate(hosts)]


def create_final(*vm_hosts: str, state: str = "running", is_cordoned: bool = False,
                 epoch: int = 2) -> Event:
    return {"kind": "final", "hosts": [{"name": "a", "cordoned": is_cordoned}],
            "vms": create_vms(*vm_hosts, state=state, epoch=epoch), "vm_counts": {}}


VALID_EVENTS = [
    *({"kind": "vm", "name": f"vm{index}", "group": "db"} for index in range(2)),
    *({"kind": "audit", "name": f"vm{index}", "is_intact": True} for index in range(2)),
    *(create_patch(host, 10 * (index + 1)) for index, host in enumerate(HOSTS)),
    create_status(50, "rollout start", "completed", **dict.fromkeys(HOSTS, "patched")),
    create_final("a", "b")]


def list_failed_checks(events: list[Event]) -> list[str]:
    record = Record(VALID_EVENTS + events, Options(max_unavailable=1))
    return [violation.partition(":")[0] for violation in find_violations(record)]


def test_valid_record_passes() -> None:
    assert list_failed_checks([]) == []


@pytest.mark.parametrize("check, events", [
    ("check_patches", [create_patch("a", 40)]),
    ("check_patches", [create_patch("d", 40, vm_count=1)]),
    ("check_statuses", [create_status(11, a="patched")]),
    ("check_statuses", [create_status(60, "rollout start", "completed", a="skipped")]),
    ("check_budget", [create_patch("d", 31)]),
    ("check_budget", [create_status(19, b="draining", c="ready")]),
    ("check_budget", [create_status(19, b="draining"),
                      {"kind": "fault", "action": "pause", "host": "c", "start": 5, "end": 20}]),
    ("check_soak", [create_patch("d", 13)]),
    ("check_pauses", [create_command("rollout pause", 15), create_command("rollout resume", 25)]),
    ("check_cordons", [create_final("a", "b", is_cordoned=True)]),
    ("check_cordons", [{"kind": "cordon", "host": "a"}]),
    ("check_vms", [create_final("a", state="lost")]),
    ("check_vms", [{"kind": "vm", "name": "missing", "group": None}]),
    ("check_vms", [{"kind": "unexpected_reply", "vms": ["vm0"], "reply": {"ok": False}}]),
    ("check_reported_losses", [create_command("vm list", 5, create_vms("a", state="lost"))]),
    ("check_anti_affinity", [create_final("a", "a", epoch=4)]),
    ("check_anti_affinity", [create_command("vm list", 5, create_vms("a", "a", epoch=1))]),
    ("check_single_owners", [create_command("vm list", 5, create_vms("c"))]),
    ("check_single_owners", [create_command("vm list", 5, create_vms("a", epoch=4))]),
    ("check_single_owners", [{**create_final("a", "b"), "vm_counts": {"a": 1, "c": 1}}]),
    ("check_reported_moves", [create_command("vm list", 5, create_vms("c", epoch=1)),
                              create_command("rollout report", 60, {"vms": []})]),
])
def test_planted_violation_is_detected(check: str, events: list[Event]) -> None:
    assert list_failed_checks(events) == [check]


@pytest.mark.parametrize("action, host, is_excused", [
    ("pause", "a", True), ("pause", "c", False), ("cut_off_from_etcd", "a", False)])
def test_only_a_fault_of_an_owner_excuses_a_late_send(action: str, host: str,
                                                      is_excused: bool) -> None:
    send = {"kind": "late_send", "vms": ["vm0", "vm1"], "start": 10, "end": 11}
    events = [send, create_command("vm list", 5, create_vms("a", "b")),
              {"kind": "fault", "action": action, "host": host, "start": 9, "end": 11}]
    assert list_late_sends(Record(events, Options())) == ([] if is_excused else [send])
