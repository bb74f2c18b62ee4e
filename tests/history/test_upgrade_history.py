"""The history check while a cluster of each release is upgraded by overlapping drains."""

import os

import pytest

from test_history import PROCEDURE_OPTIONS, check_run, record_run, require_namespaces

# 0.4.0 has no native guests.
RELEASE_OPTIONS = {"CUTOVER_RELEASED_BIN_DIRECTORY": "--native-pairs 0",
                   "CUTOVER_RELEASED_0_5_BIN_DIRECTORY": ""}


@pytest.mark.parametrize("variable", RELEASE_OPTIONS, ids=("0.4.0", "0.5.0"))
def test_promises_hold_during_an_upgrade(variable, tmp_path):
    if variable not in os.environ:
        pytest.skip("./dev test upgrade runs it")
    require_namespaces()
    check_run(record_run(f"{RELEASE_OPTIONS[variable]} --old-bin-directory {os.environ[variable]} "
                         f"{PROCEDURE_OPTIONS} upgrade_hosts_by_drains", tmp_path), "procedures")
