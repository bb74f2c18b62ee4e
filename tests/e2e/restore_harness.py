"""Set-ups and checks that the tests of a restored etcd share. See partition_harness.py.

A restored directory may be unavailable until the hosts have reported. So these functions repeat a
command that the set-up needs, and take no failed command for an answer.
"""

import json
import time

from harness import TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise
from partition_harness import Handoff

# Longer than any timer of a recovery.
REPAIR_SECONDS = 30
REPLY_SECONDS = 20
ACKNOWLEDGED_HEX = "c0ffee"


def poll_until(predicate, timeout_seconds):
    """Return the first true result of `predicate`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def try_command(fleet, *arguments):
    """Return whether the command succeeded."""
    return fleet.run(*arguments, expected_status=None).returncode == 0


def repeat_until_success(fleet, *arguments):
    wait_until(lambda: try_command(fleet, *arguments), f"{arguments} succeeds")


def move_vm(fleet, name, host):
    wait_until(lambda: try_command(fleet, "migrate", name, "--to", host)
               or fleet.describe_vm(name) == f"running on {host}", f"{name} has moved to {host}")


def list_vms(fleet):
    """Return no VM while the directory is unavailable."""
    result = fleet.run("vm", "list", "--json", expected_status=None)
    return json.loads(result.stdout) if result.returncode == 0 else []


def list_lost_vms(fleet):
    return [vm["name"] for vm in list_vms(fleet) if vm["state"] == "lost"]


def read_reply(guest, timeout_seconds):
    """Return None if `guest` gives no reply within `timeout_seconds`."""
    return guest.receive() if guest.has_reply(timeout_seconds) else None


def assert_success(guest, timeout_seconds=TIMEOUT_SECONDS):
    """Return the reply to the request that `guest` has sent, which must be a success."""
    reply = read_reply(guest, timeout_seconds)
    assert_promise(reply and reply["ok"], f"a call that names a live VM got {reply}")
    return reply


def commit_without_source(fleet, save_state, has_witness=True):
    """Let "destination" commit and acknowledge a write while "source" is sealed and cut off.

    Return the Handoff, and the result of `save_state(fleet)`, which runs during the pre-copy.
    """
    handoff = Handoff(fleet, mebibyte_count=2)
    # A host that does not answer the source is no witness.
    heal = None if has_witness else fleet.cut_channel_link("source", "other")
    handoff.start_precopy(partitioned_host="source")
    state = save_state(fleet)
    handoff.wait_for_partition()
    if heal:
        heal()
    fleet.wait_for_vm("web", "running on destination")
    handoff.write_from_peer(ACKNOWLEDGED_HEX)
    return handoff, state


def restore_without_destination(fleet, save_backup):
    """Restore etcd after a destination has committed and died, unknown to its sealed source."""
    handoff, backup = commit_without_source(fleet, save_backup)
    fleet.kill("destination")
    fleet.stop_etcd()
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    fleet.replace_etcd_data(backup)
    fleet.start_etcd()


class LateRepair:
    """Drains VM "web" from host "old" to "new" after a backup, and kills "old".

    "web" has offered a port to VM "peer", on host "other". The constructor starts the fleet.
    """

    def __init__(self, fleet, is_new_host_in_backup):
        self.fleet = fleet
        fleet.start_etcd()
        fleet.start_hosts("other", "old", *(["new"] if is_new_host_in_backup else []))
        web, self.peer = fleet.create_guest("web", "old"), fleet.create_guest("peer", "other")
        fleet.run("host", "cordon", "other")
        self.backup = fleet.save_backup()
        if not is_new_host_in_backup:
            fleet.start_hosts("new")
        fleet.run("drain", "old")
        self.offered_port = web.call("allocate_port", remote="peer")["port"]
        fleet.kill("old")

    def restore_without_new_host(self):
        """Restore etcd, and leave "new" cut off from it, but from no host."""
        self.heal = self.fleet.cut_off_from_etcd("new")
        self.fleet.restore_etcd(self.backup)

    def assert_vm_survives(self):
        """Heal the partition. The peer binds before that, and once more if it is refused."""
        fleet = self.fleet
        early_state = fleet.describe_vm("web")
        self.peer.send("bind", remote="web", remote_port=self.offered_port)
        reply = read_reply(self.peer, 3)
        self.heal()
        assert_promise(not poll_until(lambda: fleet.get_exit_status("new") is not None, 20),
                       "the live host exited, though no operator fenced it")
        assert_promise(not early_state.startswith("lost"), f"the live VM was {early_state}")
        reply = reply or read_reply(self.peer, 10)
        assert_promise(reply, "the peer's bind got no reply")
        if not reply["ok"]:
            self.peer.send("bind", remote="web", remote_port=self.offered_port)
            assert_success(self.peer, REPLY_SECONDS)
