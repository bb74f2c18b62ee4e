"""etcd members that are connected and serve nothing, and an etcd at its quota."""

import json

from harness import wait_until
from partition_harness import SMALL_QUOTA_FLAG, get_peer_url, run_in_namespace


@run_in_namespace
def test_host_leaves_a_member_with_a_hung_disk_and_sees_its_cordon(fleet):
    fleet.start_etcd()
    fleet.start_hosts("server", "target")
    fleet.set_endpoints("server")
    member = fleet.demote_member_of("target")
    fleet.hang_disk(member)
    wait_until(lambda: fleet.run("host", "cordon", "target", expected_status=None).returncode == 0,
               "target enforces its cordon")


@run_in_namespace
def test_hosts_leave_a_learner(fleet):
    fleet.start_etcd()
    fleet.demote_member("etcd2")
    member_id = fleet.get_member_status("etcd2")["header"]["member_id"]
    fleet.kill("etcd2")
    fleet.erase_member_data("etcd2")
    for arguments in (("remove", f"{member_id:x}"),
                      ("add", "etcd2", f"--peer-urls={get_peer_url('etcd2')}", "--learner")):
        wait_until(lambda: fleet.run_etcdctl("member", *arguments,
                                             expected_status=None).returncode == 0,
                   f"etcd accepts member {arguments[0]}")
    fleet.start_member("etcd2", "--initial-cluster-state=existing")
    wait_until(lambda: fleet.run_etcdctl("endpoint", "status", member="etcd2",
                                         expected_status=None).returncode == 0, "etcd2 answers")
    # Each host chooses the learner with a probability of 1/3.
    fleet.start_hosts(*(f"host{index}" for index in range(12)))


@run_in_namespace
def test_fence_at_the_quota_reports_an_unknown_result(fleet):
    fleet.etcd_flags = [SMALL_QUOTA_FLAG]
    fleet.start_etcd()
    fleet.start_hosts("server", "target")
    fleet.kill("target")
    fleet.fill_etcd()
    result = fleet.run("host", "fence", "target", "--json", expected_status=1)
    assert "the result is unknown" in result.stderr
    assert json.loads(result.stdout) == [{"name": "target", "fenced": None}]
