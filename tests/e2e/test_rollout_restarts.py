"""A daemon or a machine that restarts between the start of maintenance.command and its reboot."""

import itertools
import json
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from partition_harness import Fleet, run_in_namespace

HOST, PEER = "r0h0", "r0h1"


def get_file(fleet: Fleet, name: str) -> Path:
    return Path(fleet.get_node_directory(HOST) / name)


def start_fleet(fleet: Fleet, script: str, settings: str = "") -> None:
    """The command of HOST creates the file `started`, and then runs `script`."""
    get_file(fleet, "boot-id").parent.mkdir(parents=True, exist_ok=True)
    get_file(fleet, "boot-id").write_text("first\n")
    command = ["/bin/sh", "-c", f"touch '{get_file(fleet, 'started')}'; {script}"]
    fleet.host_settings[HOST] = (
        f'[maintenance]\ncommand = {json.dumps(command)}\nboot_id_file = "boot-id"\n{settings}')
    fleet.start_etcd()
    fleet.start_hosts(HOST, PEER)


def start_patch(fleet: Fleet, *flags: str) -> None:
    fleet.run("rollout", "start", HOST, "--detach", "--soak", 0, *flags)
    wait_until(get_file(fleet, "started").exists, "the command has started")


def wait_for_result(fleet: Fleet) -> dict[str, str]:
    def get_result() -> dict[str, str] | None:
        host: dict[str, str] = fleet.run_json("rollout", "status")["hosts"][0]
        return host if host["state"] in ("patched", "failed") else None

    return dict(wait_until(get_result, "the host is patched or has failed"))


def restart_daemon(fleet: Fleet) -> None:
    fleet.kill(HOST)
    fleet.start_hosts(HOST)


def stop_daemon(fleet: Fleet) -> None:
    fleet.nodes[HOST].terminate()
    fleet.nodes[HOST].wait(TIMEOUT_SECONDS)


def append_event(event: str) -> str:
    return f'echo {event} >>"$CUTOVER_MARKER_FILE"'


def wait_for_event(fleet: Fleet, event: str) -> None:
    marker = get_file(fleet, f"{HOST}.patching")
    wait_until(lambda: event in marker.read_text().split(), f"the marker has the event {event}")


def reboot_machine(fleet: Fleet) -> None:
    get_file(fleet, "boot-id").write_text("second\n")
    restart_daemon(fleet)


def assert_admission_is_closed(fleet: Fleet) -> None:
    result = fleet.run("vm", "create", "web", "--host", HOST, "--memory", "1MiB",
                       expected_status=None)
    assert result.returncode != 0 and "cordoned" in result.stderr, result


@run_in_namespace
def test_host_admits_no_vm_before_its_reboot_although_nobody_remembers_the_rollout(fleet):
    start_fleet(fleet, "exit 0")
    backup = fleet.save_backup()
    start_patch(fleet)
    fleet.stop_etcd()
    for host in (HOST, PEER):
        fleet.kill(host)
    fleet.replace_etcd_data(backup)
    fleet.start_etcd()
    fleet.start_hosts(HOST, PEER)
    names = (f"disk{index}" for index in itertools.count())
    wait_until(lambda: fleet.run("vm", "create", next(names), "--host", PEER, "--memory", "1MiB",
                                 expected_status=None).returncode == 0, "the directory is open")
    assert "no rollout" in fleet.run("rollout", "status", expected_status=2).stderr
    assert_admission_is_closed(fleet)

    reboot_machine(fleet)
    fleet.create_vm("web", HOST)


@run_in_namespace
def test_host_whose_command_has_failed_admits_vms_after_a_restart(fleet):
    start_fleet(fleet, "exit 3")
    start_patch(fleet)
    assert "exited with 3" in wait_for_result(fleet)["detail"]
    restart_daemon(fleet)
    fleet.run("host", "uncordon", HOST)
    fleet.create_vm("web", HOST)


@run_in_namespace
def test_host_whose_command_was_killed_admits_vms_once_its_marker_is_deleted(fleet):
    start_fleet(fleet, "kill -KILL $$", 'marker_file = "marker"')
    start_patch(fleet)
    assert "ended with signal 9" in wait_for_result(fleet)["detail"]
    assert "marker_file" in fleet.run("host", "uncordon", HOST, expected_status=1).stderr
    restart_daemon(fleet)
    assert "marker_file" in fleet.run("host", "uncordon", HOST, expected_status=1).stderr
    # A start retries the failed host only once the rollout has stopped.
    wait_until(lambda: fleet.run_json("rollout", "status")["state"] == "stopped",
               "the first rollout has stopped")
    fleet.run("rollout", "start", HOST, "--restart-only", expected_status=1)
    assert "an earlier command may still reboot" in wait_for_result(fleet)["detail"]
    assert_admission_is_closed(fleet)

    get_file(fleet, "marker").unlink()
    restart_daemon(fleet)
    fleet.run("host", "uncordon", HOST)
    fleet.create_vm("web", HOST)


@run_in_namespace
def test_restart_only_patch_ends_with_the_restart_of_the_daemon(fleet):
    start_fleet(fleet, "exit 0")
    start_patch(fleet, "--restart-only")
    wait_for_event(fleet, "exited")
    restart_daemon(fleet)
    assert wait_for_result(fleet)["state"] == "patched"
    fleet.run("host", "uncordon", HOST)
    fleet.create_vm("web", HOST)


@run_in_namespace
def test_command_does_not_run_without_its_marker(fleet):
    start_fleet(fleet, "exit 0", 'marker_file = "missing/marker"')
    fleet.run("rollout", "start", HOST, expected_status=1)
    assert "maintenance.marker_file: cannot write" in wait_for_result(fleet)["detail"]
    assert not get_file(fleet, "started").exists()


@run_in_namespace
def test_command_that_reports_its_start_is_incomplete_until_it_reports_its_end(fleet):
    start_fleet(fleet, f"{append_event('started')}; exit 0")
    start_patch(fleet)
    wait_for_event(fleet, "exited")
    reboot_machine(fleet)
    assert wait_for_result(fleet)["state"] == "failed"


@run_in_namespace
def test_machine_that_crashes_during_its_command_is_not_patched(fleet):
    start_fleet(fleet, "sleep 1000")
    start_patch(fleet)
    reboot_machine(fleet)
    result = wait_for_result(fleet)
    assert result["state"] == "failed" and "may have crashed" in result["detail"]
    assert_admission_is_closed(fleet)


@pytest.mark.parametrize("script", [
    # Like `systemctl reboot`, this returns while the daemon is already stopping.
    "kill -TERM $PPID; sleep 2",
    f"{append_event('done')}; kill -TERM $PPID; sleep 1000",
], ids=["returns", "blocks"])
@run_in_namespace
def test_command_may_end_with_an_orderly_reboot(fleet, script):
    start_fleet(fleet, script)
    start_patch(fleet)
    fleet.nodes[HOST].wait(TIMEOUT_SECONDS)
    get_file(fleet, "boot-id").write_text("second\n")
    fleet.start_hosts(HOST)
    assert wait_for_result(fleet)["state"] == "patched"


@run_in_namespace
def test_command_may_end_with_a_forced_reboot(fleet):
    start_fleet(fleet, f"{append_event('done')}; sleep 1000")
    start_patch(fleet)
    wait_for_event(fleet, "done")
    reboot_machine(fleet)
    assert wait_for_result(fleet)["state"] == "patched"


@run_in_namespace
def test_orderly_restart_of_the_daemon_does_not_hide_a_later_crash(fleet):
    start_fleet(fleet, "sleep 1000")
    start_patch(fleet)
    stop_daemon(fleet)
    fleet.start_hosts(HOST)
    reboot_machine(fleet)
    assert wait_for_result(fleet)["state"] == "failed"


@run_in_namespace
def test_daemon_that_crashes_during_a_restart_only_command_is_not_patched(fleet):
    start_fleet(fleet, "sleep 1000")
    start_patch(fleet, "--restart-only", "--reboot-timeout", "2s")
    restart_daemon(fleet)
    assert_admission_is_closed(fleet)
    result = wait_for_result(fleet)
    assert result["state"] == "failed" and "did not complete its command" in result["detail"]


@run_in_namespace
def test_machine_that_is_shut_down_during_its_command_is_not_patched(fleet):
    start_fleet(fleet, "sleep 1000")
    start_patch(fleet)
    stop_daemon(fleet)
    get_file(fleet, "boot-id").write_text("second\n")
    fleet.start_hosts(HOST)
    assert wait_for_result(fleet)["state"] == "failed"
    assert_admission_is_closed(fleet)
