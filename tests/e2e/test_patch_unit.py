"""The scripts of cutover-patch.service, in a directory that stands for the root.

The test starts run-patch when the request appears, as cutover-patch.path does.
"""

import os
import subprocess

import pytest

from harness import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_program, wait_until

PACKAGING = SOURCE_DIRECTORY / "packaging"


def write_script(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)


@pytest.mark.parametrize("status, is_restart_only, expected_action", [
    (0, 0, "--no-block reboot\n"), (0, 1, "--no-block restart cutoverd.service\n"), (7, 0, "")])
def test_unit_reboots_only_after_a_good_patch(tmp_path, status, is_restart_only, expected_action):
    # A shutdown sends SIGTERM to run-patch alone.
    write_script(tmp_path / "etc/cutover/patch",
                 f"kill -TERM $PPID; echo installed 3 packages; exit {status}")
    write_script(tmp_path / "bin/systemctl", f'echo "$@" >>"{tmp_path}/actions"')
    write_script(tmp_path / "bin/setpriv", 'shift 5; exec "$@"')
    write_script(tmp_path / "run/cutover-patch/status", "an earlier result")
    (tmp_path / "actions").touch()
    (tmp_path / "run/cutover").mkdir()
    environment = {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}",
                   "CUTOVER_PATCH_ROOT": str(tmp_path),
                   "CUTOVER_MARKER_FILE": str(tmp_path / "marker"),
                   "CUTOVER_RESTART_ONLY": str(is_restart_only)}
    with subprocess.Popen([PACKAGING / "start-patch"], env=environment, text=True,
                          stdout=subprocess.PIPE) as command:
        wait_until((tmp_path / "run/cutover/patch-request").exists, "the patch is requested")
        run_program([PACKAGING / "run-patch"], status, environment=environment)
        output, _ = command.communicate(timeout=TIMEOUT_SECONDS)
    assert (command.returncode, output) == (status, "installed 3 packages\n")
    assert (tmp_path / "actions").read_text() == expected_action
    assert (tmp_path / "marker").read_text() == "started\n" + ("done\n" if status == 0 else "")
