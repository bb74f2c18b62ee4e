"""Records one run. check_history.py starts this in new user, network and pid namespaces."""

import contextlib
import gc
import json
import random
import sys
import threading
import time
import traceback
from pathlib import Path

import client_faults
import faults
import native_guests
import operators
import procedures
import restores
import scripts
from checks import is_settled
from harness import Cluster, run_program, wait_until
from history import FinalState, History, Procedure, Setup
from listings import observe_vms, watch_vms
from sessions import Run, Session, UnexpectedReply, Vm
from upgrade_harness import install_daemon

# On the limited hosts, a pre-copy overlaps the guests' writes.
BANDWIDTHS = ("16MiB/s", "unlimited")
# The VM of the drained host has no destination, and probe VMs stay on the two probe hosts.
SPARE_POOLS = ("drained", "probe", "probe")


class Workers:
    """Threads that each have their own random generator, derived from `seed`."""

    def __init__(self, run, seed):
        self.run, self.rng, self.threads = run, random.Random(seed), []

    def start(self, function, *arguments):
        thread = threading.Thread(target=self.run_worker, daemon=True, args=(
            function, random.Random(self.rng.random()), arguments))
        self.threads.append(thread)
        thread.start()

    def run_worker(self, function, rng, arguments):
        with record_exceptions(self.run.history):
            function(self.run, rng, *arguments)

    def join(self):
        while self.threads:
            self.threads.pop().join()


@contextlib.contextmanager
def record_exceptions(history):
    try:
        yield
    except Exception:
        history.add_failure(traceback.format_exc(limit=-2)[-600:])


def create_vm(run, rng, observers):
    """Try to add a VM. A failed creation may still have happened, so no name is used twice."""
    vm = Vm(f"vm{next(run.id_counter)}",
            rng.randbytes(scripts.STATIC_PAGE_COUNT * scripts.PAGE_BYTES).hex())
    if run.record_creation(vm.name, "--host", rng.choice(run.hosts), "--memory",
                           f"{scripts.VM_PAGE_COUNT * 4}KiB"):
        run.created_vms.append(vm)
        with contextlib.suppress(UnexpectedReply), Session(run, vm) as session:
            session.call("write_memory", address=0, hex=vm.contents)
            run.vms[vm.name] = vm
            observers.start(scripts.collect_notifications, vm)


def replace_lost_vms(run, rng, vm_count, observers):
    while not run.stop_load.wait(0.05):
        if len(run.get_live_api_vms()) < vm_count:
            create_vm(run, rng, observers)


def migrate_vms(run, rng):
    while not run.stop_load.wait(rng.uniform(0, 0.03)):
        for vm in rng.sample(live_vms := run.get_live_vms(), min(1, len(live_vms))):
            others = [host for host in run.hosts if host != vm.host]
            run.record_migration(vm.name, rng.choice(others) if rng.random() < 0.8 else None)


def run_scripts(run, rng, script, pair_locks):
    while not run.stop_load.wait(0.01):
        vms = run.get_live_api_vms()
        if len(vms) >= 2:
            pair = rng.sample(vms, 2)
            with pair_locks.setdefault((script, *sorted(vm.name for vm in pair)), threading.Lock()):
                scripts.run_script(run, rng, script, *pair)


def record_final_state(run):
    state = FinalState([], [])

    def is_idle():
        state.hosts, state.vms = run.run_command("host", "list")[1], observe_vms(run) or []
        return state.hosts and state.vms and is_settled(state)

    with record_exceptions(run.history):
        wait_until(is_idle, "the cluster is idle")
    run.history.add(state)


def run_procedures(run, rng, names, round_count):
    for _ in range(round_count):
        for name in rng.sample(names, len(names)):
            start = run.history.get_time()
            procedures.PROCEDURES[name](run, rng)
            run.history.add(Procedure(name, start, run.history.get_time()))


def audit_vms(run):
    for vm in run.vms.values():
        if not vm.is_native:
            scripts.audit_vm(run, vm)
    for follower in run.followers:
        with record_exceptions(run.history):
            native_guests.audit_console(run, follower)
    with record_exceptions(run.history):
        native_guests.audit_runners(run)


def run_workload(run, options):
    observers, load, injectors, commands = (
        Workers(run, f"{options['seed']} {name}")
        for name in ("observers", "load", "faults", "commands"))
    for _ in range(options["vms"]):
        create_vm(run, load.rng, observers)
    run.history.add(Setup(run.drained_host, run.probe_hosts))
    run.cluster.create_vm("unmovable", run.drained_host)
    observers.start(watch_vms)
    for _ in range(2):
        observers.start(operators.watch_directory)
    for operate in (*[operators.operate_drains] * 3, operators.migrate_probe_vms,
                    operators.destroy_probe_vms):
        commands.start(operate)
    load.start(replace_lost_vms, options["vms"], observers)
    load.start(native_guests.replace_broken_pairs, options["native_pairs"])
    pair_locks = {}
    for _ in range(options["vms"] // 2):
        load.start(migrate_vms)
        for script in (scripts.run_channel_script, scripts.run_grant_script):
            load.start(run_scripts, script, pair_locks)
    injectors.start(faults.patch_hosts)
    injectors.start(faults.inject_spare_host_faults)
    for _ in range(options["concurrent_faults"]):
        injectors.start(faults.inject_faults)
    for _ in range(options["client_faults"]):
        injectors.start(client_faults.inject_client_faults)
    if options["restores"]:
        injectors.start(restores.inject_restores)
    time.sleep(options["duration"])
    for stop, workers in ((run.stop_faults, injectors), (run.stop_operators, commands)):
        stop.set()
        workers.join()
    # A host that was down during a restore has the backup's cordon.
    faults.retry_command(run, "host", "uncordon", run.drained_host,
                         *(run.hosts if run.has_restored else ()))
    operators.destroy_remaining_probe_vms(run)
    commands.start(run_procedures, options["procedures"] or list(procedures.PROCEDURES),
                   options["procedure_rounds"])
    commands.join()
    run.stop_load.set()
    load.join()
    run.stop_observers.set()
    observers.join()
    record_final_state(run)
    audit_vms(run)
    for node in run.all_hosts + run.members:
        faults.check_running(run, node)


def main():
    options = json.loads(sys.argv[1])
    # A full collection of the history stops every client for about 150 ms, which P5 would count.
    gc.set_threshold(*gc.get_threshold()[:2], 1 << 30)
    faults.require_own_namespace(options["parent_namespace"])
    run_program(["ip", "link", "set", "lo", "up"])
    # Only the packets that faults.congest_link gives a class are shaped.
    run_program(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    directory, history = Path(options["output_directory"]), History()
    with record_exceptions(history), Cluster(directory / "cluster") as cluster:
        pools = [*SPARE_POOLS, *["load"] * options["hosts"]]
        cluster.start("--racks", 1, "--hosts-per-rack", len(pools), "--directory-members", 3)
        hosts = sorted(cluster.get_hosts())
        # A host does not start beside one with another transport.
        for host in hosts:
            cluster.kill(host)
        for index, (host, pool) in enumerate(zip(hosts, pools), -len(SPARE_POOLS)):
            config = cluster.get_node_directory(host) / "config.toml"
            config.write_text(config.read_text().replace('pool = ""', f'pool = "{pool}"')
                              .replace('"udp"', f'"{options["transport"]}"')
                              .replace('"unaligned"', f'"{options["cut"]}"'))
            if options["old_bin_directory"] and 0 <= index < options["old_hosts"]:
                install_daemon(cluster, host, Path(options["old_bin_directory"], "cutoverd"))
            cluster.limit_bandwidth(host, procedures.PROBE_BANDWIDTH if pool == "probe"
                                    else BANDWIDTHS[index % len(BANDWIDTHS)])
        members = [f"etcd{index}" for index in range(3)]
        spare_hosts, hosts = hosts[:len(SPARE_POOLS)], hosts[len(SPARE_POOLS):]
        run_workload(Run(cluster, history, hosts, spare_hosts, members, options), options)
    history.write(directory / "history.jsonl")


if __name__ == "__main__":
    main()
