"""Concurrent operators. They use spare hosts, so that only their commands change what they read."""

import contextlib
import threading
import time

import grpc

from api import DelayingProxy, deliver_copies
from harness import wait_until
from history import Reading

READ_TIMEOUT_SECONDS = 0.5
MAX_IN_FLIGHT_LIMIT = 1024


def choose_drain_command(run, rng, drain_id):
    """Each --max-in-flight is new, so a reading names the command that set it."""
    host = run.drained_host
    setting = ("--max-in-flight", next(run.id_counter) % MAX_IN_FLIGHT_LIMIT + 1)
    selector = () if drain_id is None else (drain_id,)
    return rng.choice([
        ("host", "cordon", host), ("host", "uncordon", host),
        *[("drain", host, "--detach", *setting)] * 2,
        ("drain", "pause", *selector), ("drain", "resume", *selector),
        ("drain", "update", *selector, *setting), ("drain", "cancel", *selector)])


def operate_drains(run, rng):
    """Change the cordon and the drain of `run.drained_host`, whose VM has no destination."""
    deliveries, drain_id = [], None
    with DelayingProxy(run, rng) as proxy:
        while not run.stop_operators.wait(rng.uniform(0, 0.15)):
            # Without an ID, a command would also stop the drain of a host that is being patched.
            selects_all = (drain_id is None or rng.random() < 0.5) and run.patch_lock.acquire(False)
            arguments = choose_drain_command(run, rng, None if selects_all else drain_id)
            if not selects_all and drain_id is None:
                arguments = ("host", "cordon", run.drained_host)
            command, copies = proxy.record_command(*arguments) if rng.random() < 0.7 else (
                run.record_command(*arguments), [])
            if selects_all:
                run.patch_lock.release()
            if "--detach" in arguments and command.exit_status == 0:
                drain_id = command.result["id"]
            deliveries.append(threading.Timer(
                rng.uniform(0, 2), deliver_copies, (run, rng.choice(run.all_hosts), copies)))
            deliveries[-1].start()
    for delivery in deliveries:
        delivery.join()


def read_hosts(run, host):
    hosts = run.api.list_hosts(host, READ_TIMEOUT_SECONDS)
    return {"cordoned": [item.info.name for item in hosts if item.is_cordoned],
            "fenced": [item.info.name for item in hosts if item.info.is_fenced]}


def read_drain(run, host):
    """Return the active drain of `run.drained_host`. A drain that has ended has no settings."""
    for drain in run.api.list_drains(host, READ_TIMEOUT_SECONDS):
        if drain.hosts[0].name == run.drained_host and drain.HasField("settings"):
            return {"id": drain.id, "max_in_flight": drain.settings.max_in_flight,
                    "is_paused": drain.state == run.api.drain_messages.DRAIN_STATE_PAUSED}
    return None


def watch_directory(run, rng):
    """Read through the API, since `host list` prints each host's own view, which may lag."""
    while not run.stop_observers.wait(0.03):
        for subject, read in (("hosts", read_hosts), ("drain", read_drain)):
            with contextlib.suppress(grpc.RpcError, FileNotFoundError):
                start = run.history.get_time()
                value = read(run, rng.choice(run.all_hosts))
                run.history.add(Reading(subject, value, start, run.history.get_time()))


def migrate_probe_vms(run, rng):
    """Create a VM, and move it between `run.probe_hosts` until destroy_probe_vms has ended it."""
    while not run.stop_operators.is_set():
        name, host = f"probe{next(run.id_counter)}", rng.choice(run.probe_hosts)
        run.record_command("vm", "create", name, "--host", host, "--memory", "1MiB")
        run.probe_vm = name
        while not run.stop_operators.wait(rng.uniform(0, 0.1)):
            shown = run.record_command("vm", "show", name)
            if shown.exit_status == 2:
                break
            if shown.exit_status == 0:
                destination, = set(run.probe_hosts) - {shown.result["host"]}
                if run.record_command("migrate", name, "--to", destination).exit_status:
                    # A successful repeat would hide a late move.
                    time.sleep(rng.uniform(0.5, 3))


def destroy_remaining_probe_vms(run):
    """The procedures drain the probe hosts, and in the model only a command moves such a VM."""
    for vm in wait_until(lambda: run.run_command("vm", "list")[1], "the VMs are listed"):
        if vm["name"].startswith("probe"):
            wait_until(lambda: run.record_command("vm", "destroy", vm["name"]).exit_status != 1,
                       f"{vm['name']} is destroyed")


def destroy_probe_vms(run, rng):
    while not run.stop_operators.wait(rng.uniform(0.5, 4)):
        if run.probe_vm:
            run.record_command("vm", "destroy", run.probe_vm)
