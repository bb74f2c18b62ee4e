"""A dry run counts the limits of a destination's process."""

import resource

import pytest

from drain_harness import wait_for_report
from harness import wait_until
from limits_harness import limit_resource
from native_harness import create_native_vm, needs_x86_64

TWO_HOSTS = ("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1)


@needs_x86_64
@pytest.mark.parametrize("kind, limit, expected_move_count", [
    # A host keeps 128 descriptors, and counts 12 for each native guest.
    (resource.RLIMIT_NOFILE, 128 + 4 * 12, 4),
    (resource.RLIMIT_FSIZE, 3 << 20, 0),
], ids=["descriptors", "file_size"])
def test_dry_run_counts_the_limits_on_native_guests(
        start_cluster, kind, limit, expected_move_count):
    def count_moves():
        return len(cluster.run_json("drain", "r0h0", "--dry-run", expected_status=None)["moves"])

    cluster = start_cluster(*TWO_HOSTS)
    for index in range(5):
        create_native_vm(cluster, f"guest{index}", "counter", 1000)
    wait_for_report(cluster, "r0h0", 5)
    assert count_moves() == 5
    with limit_resource(cluster.get_pid("r0h1"), kind, limit):
        # The host publishes its limits with its usage.
        cluster.create_vm("web", "r0h1")
        wait_until(lambda: count_moves() == expected_move_count, "the plan counts the limit")
