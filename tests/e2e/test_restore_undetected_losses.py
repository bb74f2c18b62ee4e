"""The losses of etcd's data that no host can detect, and how two copies of a VM then end in one."""

from harness import run_program, wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import MEMBERS, format_set, get_peer_url, run_in_namespace
from restore_harness import REPAIR_SECONDS, commit_without_source, list_lost_vms, poll_until


def list_peer_ports(fleet, member):
    """Return the ephemeral ports of the connections between `member` and the other members."""
    listening_ports = {get_peer_url(other).rsplit(":", 1)[1] for other in MEMBERS}
    ports = set()
    for line in run_program(["ss", "-HtnpO", "state", "established"]).stdout.splitlines():
        ends = {address.rsplit(":", 1)[1] for address in line.split()[2:4]}
        if f"pid={fleet.get_pid(member)}," in line and ends & listening_ports:
            ports |= ends - listening_ports
    return ports


def let_member_lag(fleet):
    """Cut etcd2 off from the other members, and copy the disk of etcd1.

    Return a function that leaves etcd1, with that disk, and etcd2 as the majority.
    """
    fleet.demote_member("etcd2")
    listening_ports = format_set(get_peer_url(member).rsplit(":", 1)[1] for member in MEMBERS)
    allow_connections = fleet.drop_packets(f"tcp dport {listening_ports} tcp flags == syn")
    ports = format_set(list_peer_ports(fleet, "etcd2"))
    fleet.drop_packets(f"tcp sport {ports} tcp dport {listening_ports}",
                       f"tcp dport {ports} tcp sport {listening_ports}")
    revert_disk = fleet.copy_member_disk("etcd1")

    def lose_writes():
        for member in ("etcd0", "etcd1"):
            fleet.kill(member)
        revert_disk()
        allow_connections()
        fleet.start_member("etcd1")
        wait_until(lambda: fleet.is_member_healthy("etcd1"), "etcd1 and etcd2 have a leader")

    return lose_writes


@expect_violation("A VM that was in a handoff runs twice, until the copies meet, if an etcd member "
                  "returns with an old disk and forms a majority with a lagging one.")
@run_in_namespace
def test_vm_runs_once_after_a_lagging_member_elects_one_with_an_old_disk(fleet):
    handoff, lose_writes = commit_without_source(fleet, let_member_lag, has_witness=False)
    revision = fleet.get_member_status("etcd0")["header"]["revision"]
    for host in ("destination", "other"):
        fleet.cut_off_from_etcd(host)
    lose_writes()
    # In a larger fleet, other hosts' writes raise the revision.
    while fleet.get_member_status("etcd1")["header"]["revision"] < revision:
        fleet.run_etcdctl("put", "/filler", "x", member="etcd1")
    handoff.heal_etcd_link()
    assert_promise(not poll_until(lambda: fleet.list_running_hosts("source"), 20),
                   "both source and destination run web")


@expect_violation("After a restore, a live VM reads `lost` until its host reaches etcd again, if "
                  "that host is newer than the backup and no other host knows it.")
@run_in_namespace
def test_vm_on_a_silent_host_that_nobody_names_is_not_lost(fleet):
    fleet.start_etcd()
    fleet.start_hosts("old")
    fleet.create_vm("web", "old")
    backup = fleet.save_backup()
    fleet.start_hosts("new")
    fleet.run("drain", "old")
    fleet.kill("old")
    fleet.cut_off_from_etcd("new")
    fleet.restore_etcd(backup)
    fleet.start_hosts("old")
    fleet.set_endpoints("old")
    assert fleet.list_running_hosts("new")
    assert_promise(not poll_until(lambda: list_lost_vms(fleet), REPAIR_SECONDS), "web is lost")


def drain_rack_with_an_unknown_host(fleet):
    """Only r1h0, which is dead and keeps the directory recovering, has known r0h1."""
    fleet.start_etcd()
    fleet.racks["r1h0"] = 1
    fleet.start_hosts("r0h0", "r1h0")
    backup = fleet.save_backup()
    fleet.start_hosts("r0h1")
    fleet.cut_off_from_etcd("r0h1")
    for host in ("r0h0", "r1h0"):
        fleet.kill(host)
    fleet.restore_etcd(backup)
    fleet.start_hosts("r0h0")
    fleet.set_endpoints("r0h0")
    wait_until(lambda: fleet.run("drain", "--rack", 0, "--dry-run",
                                 expected_status=None).returncode == 0, "the rack is accepted")
    return fleet.run_json("drain", "--rack", 0)


@run_in_namespace
def test_drain_of_a_rack_says_that_its_hosts_may_be_incomplete(fleet):
    assert drain_rack_with_an_unknown_host(fleet)["may_lack_hosts"]
    assert "hosts may be incomplete" in fleet.run("drain", "--rack", 0, "--detach").stderr


@expect_violation("After a restore, `drain --rack` omits a silent host that nobody names.")
@run_in_namespace
def test_drain_of_a_rack_has_a_silent_host_that_nobody_names(fleet):
    assert_promise(len(drain_rack_with_an_unknown_host(fleet)["hosts"]) == 2, "r0h1 is omitted")


def read_vm_entry(fleet):
    """Return the key and value of the record that names host "destination"."""
    entries = fleet.read_etcd_values("/cutover/vms/").items()
    return next((key, value) for key, value in entries if b"destination" in value)


@run_in_namespace
def test_two_copies_that_meet_end_in_one_with_an_alert(fleet):
    handoff, (key, value) = commit_without_source(fleet, read_vm_entry, has_witness=False)
    heal_destination = fleet.cut_off_from_etcd("destination")
    # This undoes the commit as an undetected loss of writes does, and involves no race.
    fleet.write_etcd_value(key, value)
    handoff.heal_etcd_link()
    wait_until(lambda: fleet.list_running_hosts("source"), "the source has resumed web")
    assert fleet.list_running_hosts("destination")

    heal_destination()
    handoff.heal_host_links()
    # CutoverVmDuplicate fires when this counter rises.
    wait_until(lambda: fleet.read_metric("destination", "duplicate_vms_stopped_total") == 1,
               "the copy of the lower epoch stops")
    assert fleet.list_running_hosts("source", "destination") == ["source"]
    assert "also runs on host source" in fleet.read_log("destination")
