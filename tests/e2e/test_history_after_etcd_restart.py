"""What the VMs' histories hold after a restart of every etcd member, which loses no data."""

from drain_harness import create_full_vm
from harness import wait_until
from partition_harness import Fleet, run_in_namespace
from restore_harness import repeat_until_success


@run_in_namespace
def test_history_has_a_move_that_ended_just_before_the_restart(fleet: Fleet) -> None:
    fleet.limit_bandwidth("source", "1MiB/s")
    fleet.start_etcd()
    fleet.start_hosts("source", "destination")
    names = ["web", "db", "cache"]
    for name in names:
        create_full_vm(fleet, name, "source", 1)
    fleet.run("drain", "source", "--detach")
    wait_until(lambda: "attempt ended" in fleet.read_log("source"), "the first attempt has ended")
    fleet.stop_etcd()
    fleet.start_etcd()
    repeat_until_success(fleet, "drain", "source")

    for name in names:
        outcomes = [attempt["outcome"] for attempt in fleet.run_json("vm", "history", name)]
        assert "completed" in outcomes, f"{name} has moved, and its history is {outcomes}"
