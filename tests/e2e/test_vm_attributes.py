"""`vm update`, the attributes of `vm create`, and `migrate --cancel`."""

import json

import pytest

from drain_harness import create_full_vm, wait_for_migration
from harness import MEBIBYTE, wait_until
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success

ATTRIBUTE_KEYS = ("priority", "affinity_group", "anti_affinity_group", "anti_affinity_scope",
                  "labels")
RACK_SCOPE = ("--anti-affinity-group", "db", "--anti-affinity-scope", "rack")


def get_attributes(vm):
    return {key: vm[key] for key in ATTRIBUTE_KEYS if key in vm}


def create_vm(cluster, name, host, *arguments, expected_status=0):
    return cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB", *arguments,
                       expected_status=expected_status)


def test_update_changes_only_what_it_names(api, shared_cluster):
    cluster = shared_cluster
    labels = {"a/b.c": "007", "empty": "", "list": "[x,y]", "text": 'k=v "é" \n true'}
    create_vm(cluster, "web", "r0h0", "--priority", "-010", "--affinity-group", "shop", *RACK_SCOPE,
              *(f"--label={key}={value}" for key, value in labels.items()))
    expected = {"priority": -10, "affinity_group": "shop", "anti_affinity_group": "db",
                "anti_affinity_scope": "rack", "labels": labels}
    assert get_attributes(cluster.get_vm("web")) == expected

    reply = cluster.run_json("vm", "update", "--label", "empty=1e3", "web", "--priority", 7,
                             "--remove-label", "list")
    del labels["list"]
    labels["empty"] = "1e3"
    assert get_attributes(reply) == {**expected, "priority": 7}
    cluster.run("migrate", "web")
    assert get_attributes(cluster.get_vm("web")) == {**expected, "priority": 7}
    with api.Client(cluster.directory) as client:
        vm = client.update_vm("web", affinity_group="", anti_affinity_scope="host", priority=0)
        assert vm == client.get_vm("web")
    assert (vm.affinity_group, vm.anti_affinity_scope, vm.priority, vm.labels) == (
        "", "host", 0, labels)


@pytest.mark.parametrize("arguments, message", [
    ((), "no attribute"),
    (("--label", "team"), "KEY=VALUE"),
    (("--label", "=x"), "label key"),
    (("--label", "a=1", "--label", "a=2"), "twice"),
    (("--label", "a=" + "x" * 1025), "limit is 1024"),
    (("--label", "a=\udcff"), "not UTF-8"),
    ([f"--label=k{index}=" for index in range(64)], "65 labels"),
    ([f"--label=k{index}={'x' * 1000}" for index in range(5)], "limit is 4096"),
    (("--priority", "2147483648"), "--priority"),
    (("--priority", "1.5"), "--priority"),
    (("--affinity-group", "a b"), "affinity group"),
    (("--anti-affinity-scope", "row"), "--anti-affinity-scope"),
])
def test_bad_update_changes_nothing(shared_cluster, arguments, message):
    create_vm(shared_cluster, "web", "r0h0", "--label", "tier=1")
    result = shared_cluster.run("vm", "update", "web", *arguments, expected_status=2)
    assert message in result.stderr
    assert get_attributes(shared_cluster.get_vm("web")) == {"labels": {"tier": "1"}}


def test_vm_with_the_most_labels_moves(api, shared_cluster):
    labels = {f"key{index:02}": "x" * 59 for index in range(64)}
    with api.Client(shared_cluster.directory) as client:
        client.create_vm("web", "r0h0", MEBIBYTE)
        client.update_vm("web", labels=labels)
        for host in ("r1h0", "r0h1"):
            assert client.migrate_vm("web", host).has_moved
        assert client.get_vm("web").labels == labels


def test_concurrent_updates_and_moves_lose_no_label(api, shared_cluster):
    create_vm(shared_cluster, "web", "r0h0")
    updates = []
    with api.Client(shared_cluster.directory) as client:
        for index in range(16):
            updates.append(shared_cluster.spawn("vm", "update", "web", f"--label=k{index}={index}"))
            for host in ("r1h0", "r0h0"):
                assert client.migrate_vm("web", host).has_moved
        assert [update.wait() for update in updates] == [0] * 16
        # The owner's copy of the spec is the base of this update.
        vm = client.update_vm("web", priority=1)
    assert vm.labels == {f"k{index}": str(index) for index in range(16)}


def test_rack_scope_holds_for_creations_and_moves(shared_cluster):
    cluster = shared_cluster
    create_vm(cluster, "first", "r0h0", *RACK_SCOPE)
    assert "rack" in create_vm(cluster, "second", "r0h1", *RACK_SCOPE, expected_status=1).stderr
    create_vm(cluster, "second", "r1h0", *RACK_SCOPE)
    assert "rack" in cluster.run("migrate", "first", "--to", "r1h1", expected_status=1).stderr
    assert cluster.run_json("migrate", "first")["host"] == "r0h1"
    cluster.run("vm", "update", "first", "--anti-affinity-scope", "host")
    cluster.run("migrate", "first", "--to", "r1h1")


def test_concurrent_members_do_not_enter_one_rack(shared_cluster):
    creations = [
        shared_cluster.spawn("vm", "create", f"db-{host}", "--host", host, "--memory", "1MiB",
                             *RACK_SCOPE) for host in shared_cluster.get_hosts()]
    assert {creation.wait() for creation in creations} <= {0, 1}
    racks = [vm["host"][:2] for vm in shared_cluster.run_json("vm", "list")]
    assert racks and len(racks) == len(set(racks))


def test_vm_cannot_join_the_anti_affinity_group_of_its_neighbor(shared_cluster):
    create_vm(shared_cluster, "first", "r0h0", "--anti-affinity-group", "db")
    create_vm(shared_cluster, "second", "r0h0")
    result = shared_cluster.run("vm", "update", "second", "--anti-affinity-group", "db",
                                expected_status=1)
    assert "VM first" in result.stderr


def test_cancel_aborts_the_attempt_and_keeps_an_update(api, cluster):
    cluster.limit_bandwidth("r0h0", "256KiB/s")
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("vm", "update", "web", "--anti-affinity-group", "db")
    assert cluster.run_json("migrate", "web", "--cancel")["cancelled"] is False
    cluster.run("migrate", "web", "--cancel", "--to", "r1h0", expected_status=2)
    cluster.run("migrate", "nobody", "--cancel", expected_status=2)

    move = cluster.spawn("migrate", "web", "--json")
    wait_for_migration(cluster, "web")
    assert cluster.run_json("vm", "update", "web", "--priority", 3)["state"] == "migrating"
    assert "once that has ended" in cluster.run(
        "vm", "update", "web", "--anti-affinity-scope", "rack", expected_status=1).stderr
    assert cluster.run_json("migrate", "web", "--cancel")["cancelled"] is True
    vm = cluster.get_vm("web")
    assert (vm["host"], vm["state"], vm["priority"]) == ("r0h0", "running", 3)
    result = json.loads(move.communicate()[0])
    assert (move.returncode, result["moved"], result["reason"]) == (1, False, "cancelled")

    move = cluster.spawn("migrate", "web", "--to", "r1h1")
    wait_for_migration(cluster, "web")
    with api.Client(cluster.directory) as client:
        assert client.cancel_migration("web")
    assert move.wait() == 1
    assert len(cluster.run_json("vm", "history", "web")) == 2


@run_in_namespace
def test_update_survives_a_restore_of_an_earlier_backup(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "owner")
    fleet.create_guest("web", "owner")
    backup = fleet.save_backup()
    repeat_until_success(fleet, "vm", "update", "web", "--label", "tier=1")
    repeat_until_success(fleet, "migrate", "web", "--to", "other")
    fleet.stop_etcd()
    fleet.replace_etcd_data(backup)
    fleet.start_etcd()
    repeat_until_success(fleet, "vm", "create", "new", "--host", "owner", "--memory", "1MiB")
    vm = wait_until(lambda: fleet.run_json("vm", "show", "web"), "the VM is recorded")
    assert (vm["host"], vm["labels"]) == ("other", {"tier": "1"})
