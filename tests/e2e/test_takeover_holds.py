"""The surviving side of an undecided handoff stops repeating its holds for a while."""

import signal

from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import poll_until, repeat_until_success
from test_takeover_limits import kill_destination_during_etcd_restart
from test_takeovers import interrupt_handoff


@expect_violation("A witness of an undecided handoff becomes safe to reboot if the surviving side "
                  "is paused for 5 s, and its reboot then loses the VM.")
@run_in_namespace
def test_witness_is_not_safe_to_reboot_while_the_survivor_is_paused(fleet):
    def is_safe_to_reboot():
        return fleet.read_metric("spare", "host_safe_to_reboot")

    handoff, _ = interrupt_handoff(fleet, "spare")
    kill_destination_during_etcd_restart(fleet, handoff)
    repeat_until_success(fleet, "host", "cordon", "spare")
    assert not poll_until(is_safe_to_reboot, 2)
    fleet.send_signal("source", signal.SIGSTOP)
    assert_promise(not poll_until(is_safe_to_reboot, 15), "spare is safe to reboot")
