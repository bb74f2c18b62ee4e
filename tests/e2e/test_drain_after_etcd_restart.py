"""What a completed drain shows after a restart of all etcd members."""

from harness import wait_until
from known_issues import assert_promise, expect_violation


@expect_violation("A completed drain reads `running` after a restart of all etcd members, until "
                  "each drained host that is off starts or is fenced.")
def test_completed_drain_stays_completed_while_its_host_is_off(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 3, "--directory-members", 1)
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "r0h0")
    cluster.kill("r0h0")
    cluster.run("cluster", "restart", "etcd0")
    wait_until(lambda: "r0h0" in cluster.run("vm", "list", expected_status=None).stderr,
               "the directory waits for r0h0")

    [drain] = cluster.run_json("drain", "list")
    assert_promise(drain["state"] == "completed", f"the drain reads {drain['state']}")
