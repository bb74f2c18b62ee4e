"""`host fence` against a live host that only some paths reach."""

import signal
import time

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise
from partition_harness import format_set, run_in_namespace

CHALLENGE_KEY = "/cutover/challenges/target"
FIRST_PROBE_SECONDS = 2


def start_fleet(fleet, *other_hosts):
    fleet.start_etcd()
    fleet.start_hosts("server", "target", *other_hosts)
    fleet.set_endpoints("server")
    fleet.create_vm("web", "target")


def assert_refusal(fleet, fence, expected_evidence):
    error = fence.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert_promise(fence.returncode != 0, "a live host was fenced")
    assert f"still answers {expected_evidence}" in error
    assert fleet.get_hosts()["target"]["state"] != "fenced"


@pytest.mark.parametrize("witness", ["server", "third"])
@run_in_namespace
def test_host_that_answers_only_over_udp_is_not_fenced(fleet, witness):
    start_fleet(fleet, "third")
    addresses = format_set([fleet.get_address("target"), fleet.get_etcd_address("target")])
    fleet.drop_packets(f"ip daddr {addresses} ip protocol tcp")
    fleet.cut_channel_link("target", "third" if witness == "server" else "server")
    assert_refusal(fleet, fleet.spawn("host", "fence", "target"), "on the channel network")


@run_in_namespace
def test_host_that_returns_while_a_fence_waits_is_not_fenced(fleet):
    # "third" vouches for "target", which would otherwise end the fence by a new generation.
    start_fleet(fleet, "third")
    heal = fleet.isolate_host("target")
    fleet.stop_etcd()
    fleet.start_etcd()
    wait_until(lambda: fleet.run("host", "list", expected_status=None).returncode == 0,
               "server reaches etcd")
    fence = fleet.spawn("host", "fence", "target")
    wait_until(lambda: fleet.run_etcdctl("get", CHALLENGE_KEY).stdout, "target is challenged")
    time.sleep(FIRST_PROBE_SECONDS + 0.5)
    fleet.send_signal("server", signal.SIGSTOP)
    heal()
    wait_until(lambda: not fleet.run_etcdctl("get", CHALLENGE_KEY).stdout, "target has answered")
    fleet.send_signal("server", signal.SIGCONT)
    assert_refusal(fleet, fence, "")


@pytest.mark.parametrize("fault", ["pause", "partition", "hung_disk"])
@run_in_namespace
def test_host_whose_etcd_member_is_silent_is_not_fenced(fleet, fault):
    start_fleet(fleet)
    member = fleet.demote_member_of("target")
    fleet.cut_off_from_hosts("target")
    if fault == "pause":
        fleet.send_signal(member, signal.SIGSTOP)
    elif fault == "partition":
        fleet.cut_off_from_member("target", member)
    else:
        fleet.hang_disk(member)
    # The serving host may use the same member, and then has no result at first.
    wait_until(lambda: fleet.run("host", "cordon", "server", expected_status=None).returncode == 0,
               "server can write")
    assert_refusal(fleet, fleet.spawn("host", "fence", "target"), "through etcd")
