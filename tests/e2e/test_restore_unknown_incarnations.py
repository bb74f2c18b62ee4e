"""A restore erases an incarnation, and a fence or a registration does not learn of it in time."""

from harness import wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import REPAIR_SECONDS, poll_until, repeat_until_success, try_command
from test_restore_attachments import read_incarnation, start_two_daemons
from test_restore_dead_hosts import erase_dead_incarnation


@expect_violation("After a restore, a fence must be repeated if its target restarted after the "
                  "backup, and no host that knows that reaches etcd before the fence ends.")
@run_in_namespace
def test_fence_covers_an_incarnation_whose_record_returns_later(fleet):
    write_later_record = erase_dead_incarnation(fleet)
    repeat_until_success(fleet, "host", "fence", "patched")
    write_later_record()
    state = fleet.get_hosts()["patched"]["state"]
    assert_promise(state == "fenced", f"the fenced host is {state}")


@expect_violation("Two daemons of one name that get the same incarnation around a restore, which "
                  "takes a wrong clock, only log the conflict if both hold VMs.")
@run_in_namespace
def test_one_of_two_daemons_with_one_incarnation_exits_once_it_is_empty(fleet):
    fleet.start_etcd()
    # A fenced record of "twin" with the incarnation 2^35, from a clock that was ahead.
    reference = b"\x0a\x04twin\x10" + b"\x80" * 5 + b"\x01"
    fleet.write_etcd_value("/cutover/hosts/twin",
                           b"%020d\x08\x01\x12%c%b" % (2**35, len(reference), reference))
    heal_first = start_two_daemons(fleet, fleet.save_backup())
    assert read_incarnation(fleet, "first") == read_incarnation(fleet, "second")
    fleet.start_hosts("other")
    fleet.set_endpoints("other")
    repeat_until_success(fleet, "vm", "create", "disk", "--host", "twin", "--memory", "1MiB")
    heal_first()
    log_path = fleet.get_node_directory("first") / "log"
    wait_until(lambda: "another daemon" in log_path.read_text(), "the daemons meet")

    def has_second_exited():
        try_command(fleet, "migrate", "disk", "--to", "other")
        return fleet.get_exit_status("second") is not None

    assert_promise(poll_until(has_second_exited, REPAIR_SECONDS), "both daemons still run")
