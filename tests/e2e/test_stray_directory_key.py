"""A key that another program has written into the directory's prefix."""

from harness import wait_until
from partition_harness import run_in_namespace


@run_in_namespace
def test_host_survives_a_key_at_the_directory_prefix(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first")
    fleet.create_vm("web", "first")
    fleet.run_etcdctl("put", "/cutover/", "")
    # The host reads attachment requests through etcd's log whenever this key changes.
    fleet.run_etcdctl("put", "/cutover/attachments/signal", "")
    # A command's confirmations are read through the log too.
    fleet.run("host", "cordon", "first")
    assert fleet.get_exit_status("first") is None, fleet.read_log("first")
    fleet.start_hosts("second")
    wait_until(lambda: fleet.run("migrate", "web", "--to", "second",
                                 expected_status=None).returncode == 0, "the VM has moved")
