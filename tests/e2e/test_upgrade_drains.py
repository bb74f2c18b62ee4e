"""Drains in a fleet that has hosts of a release. `./dev test upgrade` runs it."""

import os
import platform
import signal
import time
from pathlib import Path

import pytest

from drain_harness import (FAST, SLOW, create_full_vm, finish_drain, get_counts, get_drain,
                           select_endpoint, start_drain, wait_for_report)
from harness import BIN_DIRECTORY, Cluster, run_program, wait_until
from known_issues import assert_promise, expect_violation
from test_upgrade import RELEASED_BIN_VARIABLES, install_daemon, pytestmark

__all__ = ["pytestmark"]

only_0_4 = pytest.mark.parametrize("old_cluster", ["0.4.0"], indirect=True)


@pytest.fixture(params=RELEASED_BIN_VARIABLES)
def old_cluster(request, tmp_path_factory):
    released = Path(os.environ[RELEASED_BIN_VARIABLES[request.param]]).resolve() / "cutover"
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        run_program([released, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2,
                     "--directory-members", 1], environment=cluster.environment)
        yield cluster


def upgrade_host(cluster, host):
    install_daemon(cluster, host)
    cluster.run("cluster", "restart", host)


def select_host(cluster, host, directory):
    return select_endpoint(cluster, cluster.get_addresses(host)["api_address"], directory)


@pytest.mark.parametrize("has_plan", [True, False])
def test_loss_of_a_vm_from_an_old_host_outlasts_its_uncordon(old_cluster, tmp_path, has_plan):
    cluster = old_cluster
    for host in ("r1h0", "r1h1"):
        upgrade_host(cluster, host)
    client = select_host(cluster, "r1h1", tmp_path)
    cluster.create_vm("web", "r0h0")
    create_full_vm(cluster, "slow", "r0h1")
    wait_for_report(cluster, "r0h0", 1)
    cluster.run("host", "cordon", "r1h1", *([] if has_plan else ["r1h0"]))
    drain = start_drain(cluster, "--rack", 0, *SLOW, *client)
    cluster.run("host", "uncordon", "r1h0")
    wait_until(lambda: cluster.get_hosts()["r0h0"]["safe_to_reboot"], "r0h0 is drained")
    upgrade_host(cluster, "r0h0")
    cluster.run("host", "uncordon", "r0h0", *client)
    cluster.run("cluster", "restart", "r1h0")
    cluster.run("drain", "update", *FAST, *client)

    result = finish_drain(drain, 1)
    assert result["lost_vms"] == [{"name": "web", "host": "r1h0"}]
    assert get_counts(result) == (1, 0, 1)


def test_second_drain_of_an_old_host_counts_only_its_own_vms(old_cluster, tmp_path_factory):
    cluster = old_cluster
    upgrade_host(cluster, "r1h1")
    client = select_host(cluster, "r1h1", tmp_path_factory.mktemp("client"))
    cluster.run("host", "cordon", "r0h1", "r1h1")
    cluster.create_vm("first", "r0h0")
    for name, host in (("second", "r0h0"), ("unrelated", "r1h0")):
        cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                    "--anti-affinity-group", "pair")
    cluster.run("drain", "r0h0", "--detach", *client)
    # An old host answers from the source's report alone.
    status = ("drain", "status", *select_host(cluster, "r1h0", tmp_path_factory.mktemp("client")))
    wait_until(lambda: cluster.run_json(*status)[0]["progress"]["moved_vm_count"] == 1,
               "r0h0 has reported the first move")
    drain = start_drain(cluster, "--rack", 0, *client)
    cluster.run("host", "uncordon", "r1h1")

    assert get_counts(finish_drain(drain, 0)) == (1, 0, 0)


@only_0_4
def test_cancel_through_an_old_host_waits_for_the_hosts_of_every_drain(old_cluster, tmp_path):
    cluster = old_cluster
    for host in ("r0h0", "r0h1"):
        cluster.create_vm(f"vm-{host}", host)
    cluster.run("host", "cordon", "--rack", 0, "--rack", 1)
    for host in ("r0h0", "r0h1"):
        cluster.run("drain", host, "--detach")
    cluster.send_signal("r0h0", signal.SIGSTOP)

    result = cluster.run("drain", "cancel", *select_host(cluster, "r1h0", tmp_path),
                         expected_status=1)
    assert "not yet confirmed" in result.stderr


@only_0_4
@pytest.mark.skipif(platform.machine() != "x86_64", reason="native guests need x86-64")
def test_dry_run_plans_no_native_guest_onto_an_old_host(old_cluster, tmp_path):
    cluster = old_cluster
    upgrade_host(cluster, "r0h0")
    dry_run = ("drain", "r0h0", "--dry-run", *select_host(cluster, "r0h0", tmp_path))
    cluster.run("vm", "create", "counter", "--host", "r0h0", "--memory", "16MiB", "--image",
                BIN_DIRECTORY.parent / "guests/counter")
    wait_for_report(cluster, "r0h0", 1)
    (blocker,) = cluster.run_json(*dry_run, expected_status=1)["blockers"]
    assert "native guest" in blocker["reason"]

    upgrade_host(cluster, "r1h1")
    assert cluster.run_json(*dry_run)["moves"][0]["destination"] == "r1h1"


@only_0_4
def test_loss_outlasts_the_destruction_of_the_vm_by_an_old_host(old_cluster, tmp_path_factory):
    cluster = old_cluster
    for host in ("r0h0", "r0h1", "r1h0"):
        upgrade_host(cluster, host)
    client = select_host(cluster, "r0h1", tmp_path_factory.mktemp("client"))
    cluster.run("host", "cordon", "r1h1")
    cluster.create_vm("web", "r0h0")
    create_full_vm(cluster, "slow", "r0h1")
    drain = start_drain(cluster, "--rack", 0, *SLOW, *client)
    wait_until(lambda: cluster.get_hosts()["r0h0"]["safe_to_reboot"], "r0h0 is drained")
    cluster.run("cluster", "restart", "r1h0")
    cluster.run("vm", "destroy", "web",
                *select_host(cluster, "r1h1", tmp_path_factory.mktemp("client")))
    cluster.run("drain", "update", *FAST, *client)

    assert get_counts(finish_drain(drain, 1)) == (1, 0, 1)


@only_0_4
def test_command_that_joins_through_an_old_host_reports_an_earlier_loss(old_cluster):
    cluster = old_cluster
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0", "--detach", *SLOW)
    cluster.run("cluster", "restart", "r0h0")

    result = cluster.run_json("drain", "r0h0", expected_status=1)
    assert result["lost_vms"] == [{"name": "web", "host": "r0h0"}]


@only_0_4
@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_resume_through_an_old_host_renews_the_deadline(
        api, old_cluster, tmp_path_factory, client_kind):
    cluster = old_cluster
    upgrade_host(cluster, "r1h1")
    old_client, new_client = (select_host(cluster, host, tmp_path_factory.mktemp("client"))
                              for host in ("r1h0", "r1h1"))
    create_full_vm(cluster, "slow", "r0h0")
    cluster.run("drain", "r0h0", "--deadline", "2s", *SLOW, *new_client, expected_status=1)
    resume_unix_ms = time.time() * 1000
    if client_kind == "cli":
        cluster.run("drain", "resume", *old_client)
    else:
        with api.Client(old_client[1]) as client:
            client.resume_drain(1)
    (drain,) = cluster.run_json("drain", "status", 1, *new_client)
    assert resume_unix_ms < drain["settings"]["deadline_unix_ms"] <= time.time() * 1000 + 2000


@only_0_4
@expect_violation("`drain resume` through a 0.4.0 host renews a deadline for too long if that was "
                  "set or renewed after the drain's start.")
def test_resume_through_an_old_host_keeps_the_duration_of_a_later_deadline(old_cluster):
    cluster = old_cluster
    create_full_vm(cluster, "slow", "r0h0")
    cluster.run("drain", "r0h0", "--deadline", "5s", *SLOW, expected_status=1)
    cluster.run("drain", "r0h0", "--deadline", "1s", expected_status=1)
    cluster.run("drain", "resume")
    remaining_ms = get_drain(cluster)["settings"]["deadline_unix_ms"] - time.time() * 1000
    assert_promise(remaining_ms <= 1000, f"the deadline of 1 s is {remaining_ms} ms away")


@only_0_4
@expect_violation("`drain pause` through a 0.4.0 host reports an unknown result if a drained host "
                  "is off.")
def test_pause_through_an_old_host_ignores_a_drained_host(old_cluster, tmp_path):
    cluster = old_cluster
    create_full_vm(cluster, "slow", "r0h0")
    cluster.run("drain", "--rack", 0, "--detach", *SLOW)
    wait_until(lambda: cluster.get_hosts()["r0h1"]["safe_to_reboot"], "r0h1 is drained")
    cluster.kill("r0h1")
    result = cluster.run("drain", "pause", *select_host(cluster, "r1h0", tmp_path),
                         expected_status=None)
    assert_promise(result.returncode == 0, result.stderr)
