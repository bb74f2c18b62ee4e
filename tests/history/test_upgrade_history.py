"""The history check while a cluster of the previous release is upgraded by overlapping drains."""

import os

import pytest

from test_history import PROCEDURE_OPTIONS, check_run, record_run, require_namespaces

RELEASED_BIN_DIRECTORY = os.environ.get("CUTOVER_RELEASED_BIN_DIRECTORY")


@pytest.mark.skipif(not RELEASED_BIN_DIRECTORY, reason="./dev test upgrade runs it")
def test_promises_hold_during_an_upgrade(tmp_path, keep_on_failure):
    require_namespaces()
    keep_on_failure(tmp_path)
    check_run(record_run(f"--old-bin-directory {RELEASED_BIN_DIRECTORY} {PROCEDURE_OPTIONS} "
                         "upgrade_hosts_by_drains", tmp_path), "procedures")
