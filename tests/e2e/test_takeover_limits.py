"""What witnesses decide when a host restarts, and when a side has won."""

from harness import wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import Handoff, run_in_namespace
from restore_harness import ACKNOWLEDGED_HEX, poll_until, repeat_until_success
from test_takeovers import assert_takeover, interrupt_handoff


@run_in_namespace
def test_source_resumes_if_its_destination_restarts_while_no_other_host_reaches_etcd(fleet):
    handoff, _ = interrupt_handoff(fleet)
    fleet.kill("destination")
    heals = [fleet.cut_off_from_etcd(host) for host in ("source", "other")]
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    fleet.start_hosts("destination")
    assert fleet.read_metric("destination", "directory_recovering")
    for heal in heals:
        heal()
    assert_takeover(fleet, handoff, "source")


@run_in_namespace
def test_destination_does_not_run_a_vm_that_its_dead_source_has_changed(fleet):
    handoff = Handoff(fleet, mebibyte_count=2)
    handoff.start_precopy("destination")
    backup = fleet.save_backup()
    handoff.wait_for_partition()
    fleet.wait_for_vm("web", "running on source")
    handoff.write_from_peer(ACKNOWLEDGED_HEX)
    fleet.kill("source")
    fleet.restore_etcd(backup)
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    repeat_until_success(fleet, "host", "fence", "source")
    wait_until(lambda: fleet.describe_vm("web").startswith("lost"), "web is lost")
    assert not fleet.list_running_hosts("destination")


@expect_violation("A VM is lost if one side of its handoff and its witness die while etcd is down.")
@run_in_namespace
def test_source_resumes_although_its_only_witness_has_died(fleet):
    handoff, _ = interrupt_handoff(fleet)
    fleet.kill("destination")
    fleet.kill("other")
    fleet.stop_etcd()
    handoff.heal_etcd_link()
    fleet.start_etcd()
    for host in ("destination", "other"):
        repeat_until_success(fleet, "host", "fence", host)
    assert_promise(poll_until(lambda: fleet.list_running_hosts("source"), 15),
                   "web does not resume on its source")


def kill_destination_during_etcd_restart(fleet, handoff):
    fleet.kill("destination")
    fleet.stop_etcd()
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    fleet.start_etcd()
    fleet.set_endpoints("other")


@run_in_namespace
def test_witness_is_safe_to_reboot_only_once_the_handoff_is_decided(fleet):
    handoff, _ = interrupt_handoff(fleet, "spare")
    kill_destination_during_etcd_restart(fleet, handoff)
    repeat_until_success(fleet, "host", "cordon", "spare")
    drain = fleet.spawn("drain", "spare")
    assert not poll_until(
        lambda: drain.poll() == 0 or fleet.read_metric("spare", "host_safe_to_reboot"), 5)
    repeat_until_success(fleet, "host", "fence", "destination")
    assert_takeover(fleet, handoff, "source")
    repeat_until_success(fleet, "drain", "spare")
