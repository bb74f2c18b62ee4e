"""A dry run's time, and `drain --urgent`, on real hosts."""

import pytest

from drain_harness import FAST, SLOW, create_full_vm, finish_drain, get_drain, start_drain
from drain_harness import wait_for_report
from harness import MEBIBYTE, fill_memory, read_memory, wait_until


def test_dry_run_counts_non_zero_pages_and_the_uplink(cluster):
    for host in ("r0h0", "r0h1"):
        fill_memory(cluster.create_guest(f"{host}-vm", host, "64MiB"), 4)
        wait_for_report(cluster, host, 1)

    dry_run = ("drain", "--rack", 0, "--dry-run")
    plan = cluster.run_json(*dry_run, "--bandwidth", "1MiB/s", "--deadline", "30s")
    assert plan["fits"] and plan["estimated_ms"] == pytest.approx(4000, rel=0.02)
    assert plan["estimated_bytes"] == pytest.approx(8 * MEBIBYTE, rel=0.02)

    plan = cluster.run_json(*dry_run, "--uplink-rate", "128KiB/s", "--deadline", "30s",
                            expected_status=1)
    assert plan["will_miss_deadline"] and "link of rack" in plan["busiest_link"]
    refusal = cluster.run("drain", "r0h0", "--uplink-rate", "1Gbit/s", expected_status=2)
    assert "--dry-run" in refusal.stderr


def test_urgent_drain_throttles_its_guests_and_moves_the_least_data_first(cluster):
    expected = fill_memory(cluster.create_guest("sparse", "r0h0", "64MiB"), 2)
    create_full_vm(cluster, "full", "r0h0")
    wait_for_report(cluster, "r0h0", 2)
    drain = start_drain(cluster, "r0h0", "--urgent", "--max-in-flight", 1, *SLOW)

    def list_throttled_vms():
        return [vm["name"] for vm in get_drain(cluster)["hosts"][0]["vms"]
                if vm["dirty_limit_bytes_per_second"] > 0]

    assert wait_until(list_throttled_vms, "a guest is throttled") == ["sparse"]
    assert get_drain(cluster)["settings"]["urgent"]
    cluster.run("drain", "update", "--no-urgent", *FAST)
    assert not finish_drain(drain, 0)["settings"]["urgent"]
    assert read_memory(cluster.open_guest("sparse"), len(expected)) == expected
