"""The SDK's two kinds of ring."""

import pytest

from native_harness import create_native_vm, move_vms, needs_x86_64, wait_for_progress

pytestmark = needs_x86_64


@pytest.mark.parametrize("program", [("duplex-checker", 13), ("duplex-checker", 504),
                                     ("shared-ring-checker",)])
def test_full_ring_loses_and_repeats_no_slot_while_both_ends_move(shared_cluster, program):
    image, *arguments = program
    for name, peer in (("requester", "responder"), ("responder", "requester")):
        create_native_vm(shared_cluster, name, image, name, peer, *arguments)
    wait_for_progress(shared_cluster, "requester")
    move_vms(shared_cluster, ["requester", "responder"], 12)
    wait_for_progress(shared_cluster, "requester")
