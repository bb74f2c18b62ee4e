"""The hosts that a source could name as witnesses are drained or silent."""

from known_issues import expect_violation
from partition_harness import Handoff, run_in_namespace
from restore_harness import ACKNOWLEDGED_HEX, repeat_until_success
from test_takeover_holds import (assert_source_resumes, interrupt_handoff_with_drained_witnesses,
                                 reboot_spare_if_safe_and_fence_destination)
from test_takeover_limits import kill_destination_during_etcd_restart
from test_takeovers import SIDES, assert_takeover


@run_in_namespace
def test_source_resumes_after_the_reboot_of_a_host_that_was_drained_before_the_handoff(fleet):
    handoff = Handoff(fleet, mebibyte_count=2)
    fleet.start_hosts("spare")
    repeat_until_success(fleet, "drain", "spare")
    handoff.write_from_peer(ACKNOWLEDGED_HEX)
    handoff.start_precopy(*SIDES)
    handoff.wait_for_partition()
    kill_destination_during_etcd_restart(fleet, handoff)
    reboot_spare_if_safe_and_fence_destination(fleet)
    assert_takeover(fleet, handoff, "source")


@expect_violation("A handoff whose only possible witnesses are drained hosts loses its VM if they "
                  "reboot and one side dies while etcd is down.")
@run_in_namespace
def test_source_resumes_although_each_candidate_was_drained(fleet):
    kill_destination_during_etcd_restart(fleet, interrupt_handoff_with_drained_witnesses(fleet))
    reboot_spare_if_safe_and_fence_destination(fleet)
    assert_source_resumes(fleet)


@expect_violation("A handoff has no witness if no candidate answers before its cut, and its VM is "
                  "lost if one side dies while etcd is down.")
@run_in_namespace
def test_source_resumes_although_no_candidate_answered_before_the_cut(fleet):
    handoff = Handoff(fleet, mebibyte_count=2)
    heal = fleet.cut_channel_link("source", "other")
    handoff.start_precopy(*SIDES)
    handoff.wait_for_partition()
    heal()
    kill_destination_during_etcd_restart(fleet, handoff)
    repeat_until_success(fleet, "host", "fence", "destination")
    assert_source_resumes(fleet)
