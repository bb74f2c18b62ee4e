"""A fence finds a backup's record of a released host. test_upgrade.py describes the variables."""

from harness import wait_until
from partition_harness import run_in_namespace
from test_upgrade import pytestmark  # noqa: F401
from test_upgrade_restore_peers import add_released_host, start_fleet_without_released_hosts


@run_in_namespace
def test_fence_probes_a_released_host_whose_recorded_process_has_exited(fleet):
    start_fleet_without_released_hosts(fleet)
    # Only the address of the interface itself counts as one of the serving machine.
    fleet.addresses["other"] = "192.0.2.0"
    add_released_host(fleet, "other")
    backup = fleet.save_backup()
    fleet.kill("other")
    # At the recorded address, the client's own probe would refuse the fence.
    fleet.start_host("successor", name="other", program=fleet.programs["other"])
    wait_until(lambda: fleet.is_host_ready("successor"), "the successor serves")
    heal_successor = fleet.cut_off_from_etcd("successor")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("owner", "directory_recovering"), "the recovery starts")
    fence = fleet.spawn("host", "fence", "other")
    wait_until(lambda: fence.poll() is not None or fleet.read_etcd_values("/cutover/challenges/"),
               "the fence probes")
    heal_successor()
    assert fence.wait() == 1
    assert "answers" in (error := fence.stderr.read()) or "is not fenced" in error, error
