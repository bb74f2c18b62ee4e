"""A native guest's mappings and random bytes."""

import pytest

from native_harness import (create_native_vm, move_vms, needs_x86_64, wait_for_progress,
                            wait_for_success)

pytestmark = needs_x86_64


def test_calls_on_mappings_refuse_what_they_cannot_do(shared_cluster):
    create_native_vm(shared_cluster, "checker", "memory-checker", "errors")
    assert wait_for_success(shared_cluster, "checker") == "passed\n"


@pytest.mark.parametrize("check, memory, round_count",
                         [("mappings", "24MiB", 3), ("random", "4MiB", 30)])
def test_mappings_and_random_bytes_stay_right_across_moves(shared_cluster, check, memory,
                                                           round_count):
    create_native_vm(shared_cluster, "checker", "memory-checker", check, memory=memory)
    move_vms(shared_cluster, ["checker"], round_count)
    wait_for_progress(shared_cluster, "checker")
