"""Operators' procedures, each with the fault that is most likely to make its answer wrong.

They run one at a time, under the guests' load and with no other fault, because each
sets up one situation. They only record: the checks judge the answers.
"""

import contextlib
import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import faults
import resource_limits
from harness import CUTOVERD, fill_memory, wait_until
from history import Command, Observation
from restores import record_restore, save_backup
from sessions import Session, UnexpectedReply, Vm
from upgrade_harness import install_daemon

# A mebibyte takes 2 s to leave or enter a probe host.
PROBE_BANDWIDTH = "512KiB/s"


def create_slow_vm(run, host, size_mebibytes=1, is_recorded=True):
    """A VM that a drain moves cannot be recorded, since only commands move one in the model."""
    name = f"slow{next(run.id_counter)}"
    (run.record_command if is_recorded else run.run_command)(
        "vm", "create", name, "--host", host, "--memory", f"{size_mebibytes}MiB")
    guest = run.cluster.open_guest(name)
    fill_memory(guest, size_mebibytes)
    guest.close()
    return name


def get_vm(run, name):
    return run.run_command("vm", "show", name)[1] or {}


@contextlib.contextmanager
def record_slow_migration(run, name, destination):
    """Yield the process of a `migrate` in its pre-copy. Then record its answer, and `vm show`."""
    arguments = ["migrate", name, "--to", destination]
    start = run.history.get_time()
    process = run.cluster.spawn(*arguments, "--json")
    wait_until(lambda: get_vm(run, name).get("state") == "migrating" or process.poll() is not None,
               f"{name} is migrating")
    yield process
    output, message = process.communicate()
    run.history.add(Command(arguments, process.returncode, json.loads(output or "null"), start,
                            run.history.get_time(), message))
    run.record_command("vm", "show", name)


def kill_both_sides_before_the_record(run, rng):
    source, destination = rng.sample(run.probe_hosts, 2)
    name = create_slow_vm(run, source)
    with record_slow_migration(run, name, destination), contextlib.ExitStack() as restarts:
        rules = faults.build_partition_rules(run, [destination], run.members, True)
        with faults.apply_rules(run, "directory_partition", [destination], rules):
            wait_until(lambda: not faults.has_copy(run, source, "outgoing"), f"{name} is cut")
            for host in (destination, source):
                time.sleep(rng.uniform(0.1, 0.4))
                restarts.enter_context(faults.record_kill(run, host))


def kill_both_sides_before_the_reply(run, rng):
    source, destination = rng.sample(run.probe_hosts, 2)
    name = create_slow_vm(run, source)
    rule = f"tcp sport {faults.get_port(run, source, 'api_address')} drop"
    with record_slow_migration(run, name, destination) as client:
        with faults.apply_rules(run, "api_partition", [source], [rule]):
            client.send_signal(signal.SIGSTOP)
            wait_until(lambda: get_vm(run, name).get("state") == "running", f"{name} has moved")
            for host in run.probe_hosts:
                faults.kill_and_restart(run, host, "kill", 0)
        client.send_signal(signal.SIGCONT)


def wait_for_listing(run, names):
    """Wait until a listing that begins after this call has recorded each of the VMs."""
    start = run.history.get_time()
    wait_until(lambda: set(names) <= {item.vm for item in run.history.select(Observation)
                                      if item.start > start}, f"{names} are listed")


def kill_a_side_of_a_drain(run, rng):
    for is_source_killed in (False, True):
        source, destination = rng.sample(run.probe_hosts, 2)
        names = [create_slow_vm(run, source, is_recorded=False) for _ in range(2)]
        faults.retry_command(run, "drain", source, "--detach", "--max-in-flight", 1)
        with ThreadPoolExecutor() as executor:
            drain = executor.submit(run.record_command, "drain", source)
            wait_until(lambda: any((vm.get("host"), vm.get("state")) == (destination, "running")
                                   for vm in (get_vm(run, name) for name in names)),
                       f"one of {names} has moved")
            faults.kill_and_restart(run, source if is_source_killed else destination, "kill", 0)
            drain.result()
        # The checks compare the drain's losses with the listings, which omit a destroyed VM.
        wait_for_listing(run, names)
        faults.retry_command(run, "host", "uncordon", source)
        for name in names:
            run.record_command("vm", "destroy", name)


def overlap_drains_and_stop_a_host(run, rng):
    """Two drains share a host, and the other host gets SIGTERM before a cancel and an uncordon."""
    shared_host, stopping_host = rng.sample(run.hosts, 2)
    faults.retry_command(run, "drain", shared_host, "--detach")
    faults.retry_command(run, "drain", shared_host, stopping_host, "--detach")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(run.record_command, "drain", shared_host, stopping_host)
        shutdown = executor.submit(faults.terminate_and_restart, run, stopping_host)
        migrate_vms_to(run, rng, stopping_host, rng.uniform(0, 0.3))
        run.record_command("drain", "cancel")
        run.record_command("host", "uncordon", stopping_host)
        drain.result()
        shutdown.result()
    faults.retry_command(run, "drain", shared_host, stopping_host)
    for host in (shared_host, stopping_host):
        migrate_vms_to(run, rng, host, 0.3)
        faults.kill_and_restart(run, host, "safe_reboot", 0)
    for host in (shared_host, stopping_host):
        faults.retry_command(run, "host", "uncordon", host)


def upgrade_hosts_by_drains(run, rng):
    """Two at a time, under overlapping drains. One is killed, and the other gets SIGTERM."""
    for killed_host, stopped_host in zip(run.hosts[::2], run.hosts[1::2] + run.hosts[:1]):
        hosts = (killed_host, stopped_host)
        faults.retry_command(run, "drain", killed_host, "--detach")
        faults.retry_command(run, "drain", *hosts, "--detach")
        faults.retry_command(run, "drain", *hosts)
        for host in hosts:
            migrate_vms_to(run, rng, host, 0.3)
            install_daemon(run.cluster, host)
        faults.kill_and_restart(run, killed_host, "safe_reboot", 0)
        faults.terminate_and_restart(run, stopped_host)
        for host in hosts:
            faults.retry_command(run, "host", "uncordon", host)
        for host in run.hosts:
            migrate_vms_to(run, rng, host, 0.5)


def migrate_vms_to(run, rng, host, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for vm in rng.sample(vms := run.get_live_vms(), min(1, len(vms))):
            if vm.host != host:
                run.record_migration(vm.name, host)


def cordon_a_host_that_reads_late(run, rng):
    host = rng.choice(run.hosts)
    for verb in ("cordon", "uncordon"):
        with ThreadPoolExecutor() as executor:
            slowdown = executor.submit(faults.slow_directory_replies, run, rng, host, 1.5)
            time.sleep(0.3)
            faults.retry_command(run, "host", verb, host)
            migrate_vms_to(run, rng, host, 0.7)
            slowdown.result()


def reboot_a_host_that_reads_late(run, rng):
    """The host reads an uncordon only after a later drain is recorded."""
    host = rng.choice(run.hosts)
    faults.retry_command(run, "drain", host)

    def wait_for_cordon(expected):
        wait_until(lambda: expected == any(
            item.info.name == host and item.is_cordoned
            for item in run.api.list_hosts(run.drained_host, 10)), f"is_cordoned is {expected}")

    with ThreadPoolExecutor() as executor:
        with faults.shape_directory_replies(run, host, "2kbit"):
            executor.submit(run.record_command, "host", "uncordon", host)
            wait_for_cordon(False)
            executor.submit(run.record_command, "drain", host, "--detach")
            wait_for_cordon(True)
            is_safe = faults.is_safe_to_reboot(run, host)
            migrate_vms_to(run, rng, host, 2)
            if is_safe:
                faults.kill_and_restart(run, host, "safe_reboot", 0)
    faults.retry_command(run, "host", "uncordon", host)


def fence_a_host_without_descriptors(run, rng):
    host = rng.choice(run.hosts)
    with resource_limits.exhaust_descriptors(run, host, 0):
        time.sleep(0.5)
        run.record_command("host", "fence", host)
    faults.wait_until_serving(run, host)


def drain_into_hosts_without_memory(run, rng):
    source, *destinations = rng.sample(run.hosts, len(run.hosts))
    # After a restart a host has yet to create its page threads.
    faults.patch_host(run, rng, destinations[0])
    with contextlib.ExitStack() as stack:
        for host in destinations:
            stack.enter_context(resource_limits.restrict_memory(run, host, rng.choice((12, 16))))
        faults.retry_command(run, "drain", source, "--detach")
        migrate_vms_to(run, rng, destinations[0], 1.5)
    run.record_command("drain", source)
    faults.retry_command(run, "host", "uncordon", source)


def destroy_lost_namesake(run, name):
    """Do what the manual says for a VM that was destroyed after the backup."""
    if any((vm["name"], vm["state"]) == (name, "lost") for vm in run.run_command("vm", "list")[1]):
        refusal = run.cluster.run("vm", "destroy", name, expected_status=None).stderr
        if lost_id := re.search(r"id (\w+) lost", refusal):
            run.cluster.run("vm", "destroy", name, "--id", lost_id[1])


def restore_an_old_backup(run, rng):
    """Since the backup, a name was reused, a host was rebooted and a migration has begun.

    A second daemon of the rebooted host starts while etcd is down.
    """
    cluster, (first_host, second_host) = run.cluster, rng.sample(run.probe_hosts, 2)
    namesake = Vm(f"namesake{next(run.id_counter)}", rng.randbytes(64).hex())
    cluster.create_vm(namesake.name, first_host)
    # Its pre-copy outlasts the restart of etcd.
    name = create_slow_vm(run, first_host, 5)
    backup = wait_until(lambda: save_backup(run, run.members[0]), "a backup is saved")
    cluster.run("vm", "destroy", namesake.name)
    cluster.create_vm(namesake.name, second_host)
    with contextlib.suppress(UnexpectedReply), Session(run, namesake) as session:
        session.call("write_memory", address=0, hex=namesake.contents)
        faults.patch_host(run, rng, rebooted_host := rng.choice(run.hosts))
        with record_slow_migration(run, name, second_host), record_restore(run, backup):
            duplicate = cluster.spawn(
                "--config", cluster.get_node_directory(rebooted_host) / "config.toml",
                program=CUTOVERD)
        wait_for_listing(run, [name])
        duplicate.kill()
        run.record_command("vm", "destroy", name)
        faults.kill_and_restart(run, first_host, "kill", 0)
        destroy_lost_namesake(run, namesake.name)
        session.call("read_memory", address=0, length=64, expected=[{"hex": namesake.contents}])
        cluster.run("vm", "destroy", namesake.name)


PROCEDURES = {procedure.__name__: procedure for procedure in (
    kill_both_sides_before_the_record, kill_both_sides_before_the_reply, kill_a_side_of_a_drain,
    cordon_a_host_that_reads_late, reboot_a_host_that_reads_late, fence_a_host_without_descriptors,
    overlap_drains_and_stop_a_host, upgrade_hosts_by_drains,
    drain_into_hosts_without_memory, restore_an_old_backup)}
