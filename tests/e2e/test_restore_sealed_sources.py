"""etcd forgets a destination's commit while the handoff's source is sealed and cut off."""

import time

from known_issues import assert_promise
from partition_harness import Fleet, run_in_namespace
from restore_harness import commit_without_source, poll_until


def assert_only_destination_runs(fleet, handoff, start_members):
    """Let the source reach etcd before the destination does, and then heal every partition."""
    heal_destination = fleet.cut_off_from_etcd("destination")
    handoff.heal_etcd_link()
    start_members()
    poll_until(lambda: fleet.list_running_hosts("source"), 20)
    heal_destination()
    handoff.heal_host_links()
    time.sleep(10)
    hosts = fleet.list_running_hosts("source", "destination")
    assert_promise(hosts == ["destination"], f"10 s after the partition healed, {hosts} run web")


@run_in_namespace
def test_sealed_source_does_not_resume_after_a_restore(fleet):
    handoff, backup = commit_without_source(fleet, Fleet.save_backup)
    fleet.stop_etcd()
    fleet.replace_etcd_data(backup)
    assert_only_destination_runs(fleet, handoff, fleet.start_etcd)


def copy_disk_of_minority(fleet):
    """Stop etcd2, and return a function that reverts etcd1 to its present data."""
    fleet.demote_member("etcd2")
    fleet.kill("etcd2")
    return fleet.copy_member_disk("etcd1")


@run_in_namespace
def test_sealed_source_does_not_resume_after_a_member_returns_with_an_old_disk(fleet):
    def start_members():
        fleet.start_member("etcd1")
        fleet.start_member("etcd2")

    handoff, revert_disk = commit_without_source(fleet, copy_disk_of_minority)
    fleet.stop_etcd()
    revert_disk()
    assert_only_destination_runs(fleet, handoff, start_members)
