"""A `vm create` that etcd has recorded, and whose host gets no reply before etcd restarts."""

from harness import wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import MEMBERS, format_set, get_client_port, run_in_namespace


@expect_violation("the host undoes a creation that spans two generations of the directory")
@run_in_namespace
def test_vm_that_was_shown_as_running_outlives_a_restart_of_etcd(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "owner")
    fleet.set_endpoints("other")
    fleet.create_vm("first", "owner")
    ports = format_set(map(get_client_port, MEMBERS))
    # Bare acknowledgments pass, so that the host's requests do.
    heal = fleet.drop_packets(
        f"ip saddr {fleet.get_etcd_address('owner')} tcp sport {ports} ip length > 64")
    create = fleet.spawn("vm", "create", "web", "--host", "owner", "--memory", "1MiB")
    wait_until(lambda: "/cutover/names/web" in fleet.read_etcd_values("/cutover/names/"),
               "web is recorded")
    # As after a timeout, nothing repeats the creation.
    create.kill()
    was_running = fleet.describe_vm("web") == "running on owner"
    fleet.stop_etcd()
    fleet.start_etcd()
    heal()
    wait_until(lambda: fleet.run("vm", "list", expected_status=None).returncode == 0,
               "the directory is open")
    description = fleet.describe_vm("web")
    assert_promise(not was_running or description == "running on owner", description)
