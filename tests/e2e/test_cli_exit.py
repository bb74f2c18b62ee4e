"""gRPC's threads can outlive a command, so the CLI must run no library's exit handler."""

import os

from harness import CUTOVER, run_program


def test_cli_flushes_its_output_and_runs_no_exit_handler():
    result = run_program([CUTOVER, "--version"], 0, "", {**os.environ, "LD_DEBUG": "files"})
    assert result.stdout.startswith("cutover ")
    assert "calling init" in result.stderr
    assert "calling fini" not in result.stderr
