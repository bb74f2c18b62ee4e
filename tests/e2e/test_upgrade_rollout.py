"""The steps of docs/deployment.md by which a rollout upgrades a fleet of the previous release."""

import sys
from pathlib import Path

from harness import TIMEOUT_SECONDS, Cluster, fill_memory, read_memory
from test_patch_fleet import start_patch
from upgrade_harness import needs_release, run_released, upgrade_host

pytestmark = needs_release

UPGRADE_PROGRAM = f"""
import os, sys
sys.path.insert(0, {str(Path(__file__).parent)!r})
from harness import Cluster
from upgrade_harness import upgrade_host
upgrade_host(Cluster(os.environ["CUTOVER_CLUSTER"]), sys.argv[1])
"""


def test_one_upgraded_host_drives_the_upgrade_of_the_others(library_directory, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        run_released(cluster, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2,
                     "--directory-members", 1)
        guests = [cluster.create_guest(f"vm-{host}", host) for host in cluster.get_hosts()]
        contents = [fill_memory(guest, 1) for guest in guests]
        assert "no host" in cluster.run("rollout", "start", expected_status=1).stderr
        cluster.run("drain", "r0h0")
        upgrade_host(cluster, "r0h0")
        cluster.run("host", "uncordon", "r0h0")
        version = cluster.get_hosts()["r0h0"]["version"]

        patch = start_patch(library_directory, cluster, sys.executable, "-c", UPGRADE_PROGRAM)
        assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()
        assert {(host["version"], host["state"]) for host in cluster.get_hosts().values()} == {
            (version, "ready")}
        assert [read_memory(guest, len(contents[0])) for guest in guests] == contents
