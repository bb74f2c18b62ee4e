"""The history check while a cluster of the previous release is upgraded by overlapping drains."""

from test_history import PROCEDURE_OPTIONS, check_run, record_run, require_namespaces
from upgrade_harness import RELEASED_BIN_DIRECTORY, needs_release


@needs_release
def test_promises_hold_during_an_upgrade(tmp_path):
    require_namespaces()
    check_run(record_run(f"--old-bin-directory {RELEASED_BIN_DIRECTORY} {PROCEDURE_OPTIONS} "
                         "upgrade_hosts_by_drains", tmp_path), "procedures")
