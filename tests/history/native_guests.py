"""Pairs of native guests, which run sdk/tests/ping_pong.c, and the record of their consoles."""

import subprocess
import threading
from pathlib import Path

from harness import BIN_DIRECTORY, CUTOVER, is_running, wait_until
from history import Console
from sessions import Vm

IMAGE_PATH = "../guests/ping-pong"


class ConsoleFollower:
    """One `cutover vm console`, from the VM's creation to the end of the run."""

    def __init__(self, run, vm, peer):
        self.vm, self.peer, self.console = vm, peer, Console(vm.name, peer.name, [])
        run.history.add(self.console)
        self.process = subprocess.Popen(
            [CUTOVER, "vm", "console", vm.name], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
            text=True, env=run.cluster.environment)
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self):
        for line in self.process.stdout:
            if line.endswith("\n"):
                self.console.lines.append(line.rstrip())
        self.console.message = self.process.stderr.read()
        self.console.exit_status = self.process.wait()

    @property
    def is_pair_intact(self):
        return not self.vm.is_lost and not self.peer.is_lost


def create_pair(run, rng):
    """Return the followers of a new pair, or none if a creation fails."""
    vms = [Vm(f"native{next(run.id_counter)}", "", is_native=True) for _ in range(2)]
    pairs = (vms, vms[::-1])
    image = Path(run.old_bin_directory or BIN_DIRECTORY, IMAGE_PATH)
    for role, (vm, peer) in zip(("offerer", "binder"), pairs):
        if not run.record_creation(vm.name, "--host", rng.choice(run.hosts), "--memory", "4MiB",
                                   "--image", image, "--", role, peer.name):
            return []
        run.created_vms.append(vm)
    run.vms.update({vm.name: vm for vm in vms})
    return [ConsoleFollower(run, *pair) for pair in pairs]


def replace_broken_pairs(run, rng, pair_count):
    while not run.stop_load.wait(0.05):
        if sum(follower.is_pair_intact for follower in run.followers) < 2 * pair_count:
            run.followers += create_pair(run, rng)


def audit_console(run, follower):
    """Require progress of an intact pair, and record the output that the VM itself has kept."""
    console = follower.console
    if not follower.vm.is_lost:
        output = run.cluster.run("vm", "console", console.vm, "--no-follow", expected_status=None)
        # The VM's buffer may start and end within a line.
        console.final_lines = output.stdout.split("\n")[1:-1]
    if follower.is_pair_intact:
        line_count = len(console.lines)
        wait_until(lambda: console.exit_status is not None or (
            len(console.lines) > line_count + 2 and set(console.final_lines) <= set(console.lines)),
            f"{console.vm} makes progress")
    elif follower.vm.is_lost or console.lines:
        wait_until(lambda: console.exit_status is not None, f"the console of {console.vm} ends")


def list_runners(daemon_pid):
    """Return the pids of the daemon's live children, each of which runs one native guest."""
    pids = []
    for path in Path(f"/proc/{daemon_pid}/task").glob("*/children"):
        try:
            pids += map(int, path.read_text().split())
        except OSError:
            continue
    return list(filter(is_running, pids))


def audit_runners(run):
    """P4 for processes: each runner is a VM that is listed as running on its host."""
    for host in run.hosts:
        wait_until(lambda: len(list_runners(run.cluster.get_pid(host))) == sum(
            vm["name"].startswith("native") and (vm["host"], vm["state"]) == (host, "running")
            for vm in run.cluster.run_json("vm", "list")), f"{host} has a runner for each guest")
