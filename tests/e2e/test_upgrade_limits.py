"""What a fleet cannot do while it has hosts of the previous release."""

from drain_harness import create_full_vm, wait_for_report
from harness import open_channel, wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import poll_until
from upgrade_harness import RELEASED_CUTOVERD, needs_release

pytestmark = needs_release


def start_fleet(fleet, **racks):
    """Start a host for each key of `racks`. Those whose names begin with "old" run the release."""
    fleet.racks = racks
    fleet.programs = {host: RELEASED_CUTOVERD for host in racks if host.startswith("old")}
    fleet.start_etcd()
    fleet.start_hosts(*racks)
    fleet.set_endpoints(*(host for host in racks if host not in fleet.programs))


@expect_violation("a host of 0.6.0 returns no time table")
@run_in_namespace
def test_report_through_an_old_host_has_the_time_table_or_says_why(fleet):
    start_fleet(fleet, source=0, destination=1, old=2)
    fleet.run("host", "cordon", "old")
    create_full_vm(fleet, "web", "source")
    fleet.run("drain", "source")
    assert "limit" in fleet.run("drain", "report", 1).stdout
    fleet.set_endpoints("old")
    result = fleet.run("drain", "report", 1)
    assert_promise("limit" in result.stdout or "0.6.0" in result.stdout + result.stderr, result)


@expect_violation("a host of 0.6.0 does not read a newer host's list of VMs")
@run_in_namespace
def test_old_host_names_the_vms_of_a_newer_one_in_a_dry_run(fleet):
    start_fleet(fleet, source=0, old=1)
    for index in range(40):
        fleet.create_vm(f"vm{index:060}", "source")
    wait_for_report(fleet, "source", 40)
    fleet.set_endpoints("old")
    output = fleet.run("drain", "source", "--dry-run", "--json").stdout
    assert_promise("(unlisted)" not in output, output[:500])


@run_in_namespace
def test_vm_with_the_rack_scope_never_moves_to_an_old_host(fleet):
    start_fleet(fleet, first=0, second=1, old=2, old_neighbor=1)
    for name, host in (("db1", "first"), ("db2", "second")):
        fleet.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                  "--anti-affinity-group", "db", "--anti-affinity-scope", "rack")
    assert "0.6.0" in fleet.run("migrate", "db1", "--to", "old", expected_status=1).stderr
    wait_for_report(fleet, "first", 1)
    result = fleet.run("drain", "first", "--dry-run", expected_status=1)
    assert "2 of version 0.6.0" in result.stdout + result.stderr
    fleet.run("drain", "first", "--deadline", "3s", expected_status=1)
    assert fleet.get_vm("db1")["host"] == "first"


@expect_violation("a host of 0.6.0 keeps no proof of its peer's process")
@run_in_namespace
def test_host_replaces_its_dead_predecessor_that_only_an_old_host_names(fleet):
    rack = {f"rack{index}": 1 for index in range(4)}
    start_fleet(fleet, old=0, **rack)
    disk = fleet.create_guest("disk", "old")
    for host in rack:
        open_channel(disk, "disk", fleet.create_guest(f"web-{host}", host), f"web-{host}")
    for host in rack:
        fleet.kill(host)
    fleet.restore_etcd(None)
    wait_until(lambda: len(fleet.read_etcd_values("/cutover/hosts/")) == 5, "each has a record")
    for host in rack:
        fleet.start_host(host)
    assert_promise(poll_until(lambda: all(map(fleet.is_host_ready, rack)), 20),
                   "a restarted host waits for `host fence`")
