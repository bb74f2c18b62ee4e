"""Records each `vm list`, also one that fails or hangs."""

import json
import subprocess
import threading

from history import Listing, Observation

# `vm list` waits 60 s on a half-open connection, during which no lost VM would be replaced.
OVERLAP_SECONDS = 5


def observe_vms(run):
    """Return the listed VMs, or None."""
    known_vms = run.get_live_vms() + [vm for vm in list(run.created_vms)
                                      if vm.name not in run.vms and not vm.is_lost]
    start = run.history.get_time()
    try:
        output = run.cluster.run("vm", "list", "--json", expected_status=None)
    except subprocess.TimeoutExpired:
        run.history.add(Listing([], None, start, run.history.get_time()))
        return None
    end = run.history.get_time()
    vms = json.loads(output.stdout) if output.returncode == 0 else None
    run.history.add(Listing([vm["name"] for vm in vms or ()], output.returncode, start, end,
                            output.stderr))
    for vm in vms or ():
        # Observations go by name, which a restore can give to two VMs.
        if vm["name"].startswith("namesake"):
            continue
        run.history.add(Observation(vm["name"], vm["host"], vm["epoch"], vm["state"], start, end,
                                    vm.get("destination")))
        if vm["name"] in run.vms:
            run.vms[vm["name"]].host = vm["host"]
            run.vms[vm["name"]].is_lost |= vm["state"] == "lost"
    if vms is not None and run.has_restored:
        names = {vm["name"] for vm in vms}
        for vm in (vm for vm in known_vms if vm.name not in names):
            run.history.add(Observation(vm.name, "", 0, "lost", start, end))
            vm.is_lost = True
    return vms


def watch_vms(run, _):
    threads = []
    while not run.stop_observers.wait(0.05):
        threads = [*filter(threading.Thread.is_alive, threads),
                   threading.Thread(target=observe_vms, args=(run,), daemon=True)]
        threads[-1].start()
        threads[-1].join(OVERLAP_SECONDS)
    for thread in threads:
        thread.join()
