"""Commands that select hosts while a restored etcd lacks the record of a silent one."""

import importlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success

COMMANDS = [("host", "cordon", "--rack", 0), ("host", "list", "--rack", 0),
            ("vm", "list", "--rack", 0), ("host", "list", "late"), ("host", "fence", "late"),
            ("migrate", "web", "--to", "late")]


@pytest.mark.usefixtures("client_library")
@run_in_namespace
def test_recovering_directory_omits_and_denies_no_host(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first", "awaited")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "first", "--memory", "1MiB")
    backup = fleet.save_backup()
    # "first" does not learn of "late", and "awaited" keeps the directory recovering.
    heal_first = fleet.cut_off_from_etcd("first")
    fleet.start_hosts("late")
    heals = [fleet.cut_off_from_etcd(host) for host in ("awaited", "late")]
    fleet.restore_etcd(backup)
    heal_first()
    fleet.set_endpoints("first")
    wait_until(lambda: fleet.read_metric("first", "directory_recovering"), "a recovery")
    assert set(fleet.get_hosts()) == {"awaited", "first"}

    with ThreadPoolExecutor(len(COMMANDS)) as executor:
        results = executor.map(lambda command: fleet.run(*command, expected_status=1), COMMANDS)
    for result in results:
        assert "is recovering" in result.stderr, result.stderr
    api = importlib.import_module("cutover_client")
    with api.Client(fleet.directory, timeout_seconds=2) as client:
        for arguments in ({"hosts": ["late"]}, {"racks": [0]}, {"requires_all_hosts": True}):
            with pytest.raises(api.CutoverError, match="is recovering"):
                client.list_hosts(**arguments)

    for heal in heals:
        heal()
    repeat_until_success(fleet, "host", "cordon", "--rack", 0)
    assert [host["cordoned"] for host in fleet.get_hosts().values()] == [True] * 3
