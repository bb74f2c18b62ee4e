"""Commands follow a restore whose backup has the record of a host that has restarted since."""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness import fill_memory, wait_until
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success

USAGE_KEY = "/cutover/usage/patched"
RECOVERY_MESSAGES = ("is recovering", "has not reported")


def start_fleet(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "patched")
    repeat_until_success(fleet, "vm", "list")


def restore_after_restart(fleet, vm_name=None):
    """Return once "patched" has written its usage."""
    fleet.create_vm("destroyed", "patched")
    backup = fleet.save_backup()
    fleet.run("vm", "destroy", "destroyed")
    fleet.patch_host("patched")
    if vm_name:
        fill_memory(fleet.create_guest(vm_name, "patched", "2MiB"), 2)
    fleet.set_endpoints("other")
    heal = fleet.cut_off_from_etcd("patched")
    fleet.restore_etcd(backup)
    usage = fleet.read_etcd_values(USAGE_KEY)
    heal()
    wait_until(lambda: all(fleet.read_metric(host, "directory_recovering")
                           for host in ("other", "patched")), "the recovery starts")
    wait_until(lambda: fleet.read_etcd_values(USAGE_KEY) != usage, "the usage is written")


def run_until_decided(fleet, *arguments):
    """Return the first result that is not an error of the recovery."""
    results = []

    def is_decided():
        result = fleet.run(*arguments, expected_status=None)
        results.append(result)
        return result.returncode == 0 or not any(
            message in result.stdout + result.stderr for message in RECOVERY_MESSAGES)

    wait_until(is_decided, f"{arguments} is decided")
    return results[-1]


def assert_host_is_a_destination(fleet):
    for name in ("first", "second", "third"):
        fleet.create_vm(name, "other")
    restore_after_restart(fleet)
    commands = [("drain", "other", "--dry-run"), ("migrate", "first"),
                ("migrate", "second", "--to", "patched")]
    with ThreadPoolExecutor(len(commands)) as pool:
        results = list(pool.map(lambda command: run_until_decided(fleet, *command), commands))
    assert [result.returncode for result in results] == [0] * len(commands), results


def assert_drain_omits_an_earlier_vm(fleet):
    restore_after_restart(fleet)
    result = run_until_decided(fleet, "drain", "patched")
    assert result.returncode == 0, result


def assert_drain_reports_its_loss(fleet):
    restore_after_restart(fleet, "web")
    # Its first usage may precede the check of its directive, and then is no report.
    run_until_decided(fleet, "drain", "patched", "--dry-run")
    # The backup lacks "web", and the host may write its usage before it claims that VM.
    wait_until(lambda: fleet.read_etcd_values("/cutover/names/web"), "web has a record")
    fleet.send_signal("patched", signal.SIGSTOP)
    drains = []

    def has_started():
        drains.append(fleet.spawn("drain", "patched", "--bandwidth", "64KiB/s"))
        return "started drain" in drains[-1].stderr.readline()

    wait_until(has_started, "the drain starts")
    fleet.kill("patched")
    fleet.start_hosts("patched")
    output, error = drains[-1].communicate(timeout=90)
    assert drains[-1].returncode == 1 and "VMs were lost" in error, error
    assert "web" in output and "destroyed" not in output, output


@run_in_namespace
def test_host_with_a_delayed_record_is_a_destination(fleet):
    start_fleet(fleet)
    assert_host_is_a_destination(fleet)


@run_in_namespace
def test_drain_omits_a_vm_of_the_backups_incarnation(fleet):
    start_fleet(fleet)
    assert_drain_omits_an_earlier_vm(fleet)


@run_in_namespace
def test_drain_reports_the_loss_of_a_host_with_a_delayed_record(fleet):
    start_fleet(fleet)
    assert_drain_reports_its_loss(fleet)
