"""Handoffs that overlap an outage or a restore of etcd."""

import pytest

from harness import wait_until
from known_issues import assert_promise
from partition_harness import Handoff, run_in_namespace


@run_in_namespace
def test_ready_destination_of_an_aborted_attempt_does_not_commit_after_a_restore(fleet):
    handoff = Handoff(fleet)
    handoff.start_precopy(partitioned_host="destination")
    backup = fleet.save_backup()
    handoff.wait_for_partition()
    fleet.wait_for_vm("web", "running on source")
    handoff.write_from_peer("c0ffee")

    fleet.stop_etcd()
    handoff.heal_etcd_link()
    assert_promise(fleet.count_vms("destination", "sealed") == 1,
                   "the check before a restore misses a copy that can still commit")
    handoff.heal_host_links()
    wait_until(lambda: fleet.count_vms("destination", "sealed", "incoming") == 0,
               "the source has ended the handoff without etcd")
    fleet.replace_etcd_data(backup)
    fleet.start_etcd()
    fleet.wait_for_vm("web", "running on source")
    assert fleet.list_running_hosts("source", "destination") == ["source"]
    assert handoff.read_granted_page(3) == "c0ffee"


@pytest.mark.parametrize("has_backup", [True, False], ids=["backup", "empty"])
@run_in_namespace
def test_source_may_die_at_ready_after_a_restore_has_erased_its_intent(fleet, has_backup):
    handoff = Handoff(fleet, mebibyte_count=3)
    backup = fleet.save_backup() if has_backup else None
    handoff.write_from_peer("c0ffee")
    handoff.start_precopy(partitioned_host="source")
    fleet.restore_etcd(backup)
    handoff.wait_for_partition()
    fleet.kill("source")

    wait_until(lambda: fleet.run("host", "fence", "source", expected_status=None).returncode == 0,
               "source is fenced")
    wait_until(lambda: fleet.describe_vm("web").startswith(("running", "lost")), "web is decided")
    assert_promise(fleet.describe_vm("web") == "running on destination",
                   "the destination did not run its whole copy")
    assert handoff.read_granted_page(3) == "c0ffee"
