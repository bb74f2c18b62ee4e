"""Native guests of this version's SDK on hosts of each release. See test_upgrade.py."""

from pathlib import Path

import pytest

from harness import Cluster, run_program, wait_until
from native_harness import create_native_vm, needs_x86_64, wait_for_progress, wait_for_success
from test_upgrade import install_daemon, pytestmark as needs_releases, released  # noqa: F401

pytestmark = [needs_releases, needs_x86_64]


@pytest.fixture
def mixed_cluster(tmp_path, released):  # noqa: F811
    """Host r0h0 has this version, and r0h1 the release."""
    with Cluster(tmp_path) as cluster:
        run_program([released, "cluster", "up", "--racks", 1, "--hosts-per-rack", 2,
                     "--directory-members", 1], environment=cluster.environment)
        install_daemon(cluster, "r0h0")
        cluster.run("cluster", "restart", "r0h0")
        yield cluster


@pytest.mark.skipif("fsgsbase" not in Path("/proc/cpuinfo").read_text(),
                    reason="the processor lacks WRGSBASE")
def test_release_refuses_a_guest_whose_state_it_would_lose(mixed_cluster):
    create_native_vm(mixed_cluster, "checker", "segment-checker")
    wait_for_progress(mixed_cluster, "checker")
    mixed_cluster.run("migrate", "checker", "--to", "r0h1", expected_status=1)
    wait_for_progress(mixed_cluster, "checker")
    assert mixed_cluster.get_vm("checker")["host"] == "r0h0"


@pytest.mark.parametrize("released", ["0.5.0"], indirect=True)
def test_calls_have_the_same_results_on_both_versions(mixed_cluster):
    for name in ("resident", "moving"):
        create_native_vm(mixed_cluster, f"{name}-peer", "call-sequence", name)
        create_native_vm(mixed_cluster, name, "call-sequence", f"{name}-peer", 2)
    for host in ("r0h1", "r0h0") * 4:
        # An attempt may time out on a starved machine.
        wait_until(lambda: mixed_cluster.run("migrate", "moving", "--to", host,
                                             expected_status=None).returncode == 0, "it has moved")
    resident, moving = (wait_for_success(mixed_cluster, name).split()
                        for name in ("resident", "moving"))
    # That version may report a bound port as pending only after the end of its bind.
    assert resident[:-1:2] == moving[:-1:2]
