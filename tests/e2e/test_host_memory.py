"""No VM, arrival or client takes the memory that a host needs to keep its VMs."""

import pytest

from harness import MEBIBYTE
from limits_harness import COUNTER_IMAGE, disable_overcommit, enter_cgroup, needs_native_guests


@pytest.fixture
def strict_cluster(start_cluster):
    """Hosts r0h0, which does not overcommit its memory, and r0h1."""
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "1GiB")
    disable_overcommit(cluster, "r0h0")
    return cluster


@needs_native_guests
@pytest.mark.parametrize("is_native_first", [False, True])
def test_admission_counts_the_unwritten_pages_of_both_kinds_of_guest(strict_cluster,
                                                                     is_native_first):
    first, second = ((), ("--image", COUNTER_IMAGE))[::-1 if is_native_first else 1]
    creation = ("vm", "create", "--host", "r0h0", "--memory", "320MiB")
    with enter_cgroup(strict_cluster.get_pid("r0h0"), "memory") as cgroup:
        (cgroup / "memory.limit_in_bytes").write_text(str(512 * MEBIBYTE))
        strict_cluster.run(*creation, "first", *first)
        assert "memory.limit_in_bytes" in strict_cluster.run(
            *creation, "second", *second, expected_status=1).stderr
