"""A destination commits, acknowledges a write and dies with etcd, unknown to its sealed source."""

from known_issues import assert_promise
from partition_harness import Fleet, Handoff, run_in_namespace
from restore_harness import (ACKNOWLEDGED_HEX, REPAIR_SECONDS, assert_success,
                             poll_until, repeat_until_success, restore_without_destination,
                             try_command)


def assert_source_ends_without_stale_state(fleet, save_backup):
    def is_resumed():
        return fleet.list_running_hosts("source")

    restore_without_destination(fleet, save_backup)
    poll_until(is_resumed, REPAIR_SECONDS)
    poll_until(lambda: try_command(fleet, "host", "fence", "destination"), 10)

    if poll_until(is_resumed, 5):
        web = fleet.open_guest("web")
        web.send("read_memory", address=0, length=len(ACKNOWLEDGED_HEX) // 2)
        assert_promise(assert_success(web)["hex"] == ACKNOWLEDGED_HEX,
                       "web runs on source without the acknowledged write")
    else:
        assert_promise(
            try_command(fleet, "vm", "show", "web") or not fleet.count_vms("source", "sealed"),
            "source holds a sealed copy of a VM that has no record")


@run_in_namespace
def test_source_does_not_resume_stale_state_after_a_restore(fleet):
    assert_source_ends_without_stale_state(fleet, Fleet.save_backup)


@run_in_namespace
def test_source_does_not_stay_sealed_after_etcd_starts_empty(fleet):
    assert_source_ends_without_stale_state(fleet, lambda _: None)


@run_in_namespace
def test_source_resumes_after_a_restart_of_etcd_with_its_data(fleet):
    handoff = Handoff(fleet)
    handoff.start_precopy("source", "destination")
    handoff.wait_for_partition()
    fleet.kill("destination")
    fleet.stop_etcd()
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    fleet.start_etcd()
    repeat_until_success(fleet, "host", "fence", "destination")
    assert_promise(poll_until(lambda: fleet.list_running_hosts("source"), REPAIR_SECONDS),
                   "web does not resume on its source")
