"""Recorded `cutover guest` sessions, and the state that the threads of a run share."""

import contextlib
import itertools
import json
import subprocess
import threading
from dataclasses import dataclass, field

from api import Api
from harness import CUTOVER, TIMEOUT_SECONDS, Guest
from history import Call, Command, Creation, LateCopy, Migration, Observation

OK = {"ok": True}


class UnexpectedReply(Exception):
    """Ends a script. The checker decides whether a lost VM explains the reply."""


@dataclass
class Vm:
    name: str
    contents: str
    is_native: bool = False
    # As last listed.
    host: str | None = None
    is_lost: bool = False
    take_count: int = 0
    page_counter: itertools.count = field(default_factory=itertools.count)
    # Ports whose close or rebind has an unknown outcome, and which no script may use again.
    abandoned_ports: set = field(default_factory=set)


class Run:
    def __init__(self, cluster, history, hosts, spare_hosts, members, options):
        self.cluster, self.history, self.hosts, self.members = cluster, history, hosts, members
        self.transport, self.vms, self.api = options["transport"], {}, Api(cluster)
        # Each VM from its creation. It enters `vms` only once it is ready for the load.
        self.created_vms = []
        self.pause_counter = itertools.count()
        self.sessions, self.collector_kills = set(), threading.Semaphore(0)
        # The programs of the release on which `hosts` start, or None.
        self.old_bin_directory = options["old_bin_directory"]
        # Spare hosts take none of `vms`, and only procedures kill them.
        self.spare_hosts, self.all_hosts = spare_hosts, hosts + spare_hosts
        self.drained_host, *self.probe_hosts = spare_hosts
        self.probe_vm, self.followers, self.has_restored = None, [], False
        # Held during a drain of one of `hosts`.
        self.patch_lock = threading.Lock()
        self.stop_faults, self.stop_operators, self.stop_load, self.stop_observers = (
            threading.Event() for _ in range(4))
        self.id_counter = itertools.count(1)
        # Held from a node's kill until it is back.
        self.node_locks = {node: threading.Lock() for node in self.all_hosts + members}

    def get_live_vms(self):
        return [vm for vm in list(self.vms.values()) if not vm.is_lost]

    def get_live_api_vms(self):
        return [vm for vm in self.get_live_vms() if not vm.is_native]

    def run_command(self, *arguments):
        """Return the exit status and the JSON output, or None, of a command that may fail."""
        result = self.cluster.run(*arguments, "--json", expected_status=None)
        return result.returncode, json.loads(result.stdout) if result.stdout else None

    def record_command(self, *arguments, cluster_directory=None):
        start = self.history.get_time()
        process = self.cluster.run(
            *arguments, "--json", "--cluster", cluster_directory or self.cluster.directory,
            expected_status=None)
        command = Command([str(argument) for argument in arguments], process.returncode,
                          json.loads(process.stdout or "null"), start, self.history.get_time(),
                          process.stderr)
        self.history.add(command)
        return command

    def record_creation(self, name, *arguments):
        """Return whether `vm create` succeeded."""
        start = self.history.get_time()
        process = self.cluster.run("vm", "create", name, *arguments, expected_status=None)
        self.history.add(Creation(name, start, self.history.get_time()))
        return process.returncode == 0

    def record_migration(self, name, destination):
        start = self.history.get_time()
        process = self.cluster.run(
            "migrate", name, "--json", *(("--to", destination) if destination else ()),
            expected_status=None)
        end = self.history.get_time()
        status, result = process.returncode, json.loads(process.stdout or "{}")
        self.history.add(Migration(name, destination, status, result, start, end, process.stderr))
        if status == 0:
            self.history.add(
                Observation(name, result["host"], result["epoch"], "running", start, end))

    @contextlib.contextmanager
    def record_late_copy(self, method, host):
        """Record nothing if the block raises."""
        start = self.history.get_time()
        yield
        self.history.add(LateCopy(method, host, start, self.history.get_time()))


class Session(contextlib.AbstractContextManager):
    """One client of `vm`, for one thread. The loss of `peer` may change its replies."""

    def __init__(self, run, vm, peer=None, is_collector=False):
        self.run, self.history, self.vm, self.peer = run, run.history, vm, peer
        self.is_collector, self.is_killed = is_collector, False
        self.client = next(run.id_counter)
        self.guest = Guest(subprocess.Popen(
            [CUTOVER, "guest", vm.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.PIPE, text=True, env=run.cluster.environment))
        self.pending_call = None
        # What the script has allocated and not yet freed.
        self.ports, self.refs, self.handles = set(), set(), set()
        run.sessions.add(self)

    def kill(self):
        self.is_killed = True
        self.guest.process.kill()

    def __exit__(self, *exception):
        self.run.sessions.remove(self)
        try:
            self.guest.process.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            self.guest.process.kill()

    def send(self, op, expected=(OK,), target_port=None, cell=None, **fields):
        self.pending_call = Call(
            self.client, self.vm.name, {"op": op, **fields}, None, self.history.get_time(), 0,
            list(expected), self.peer and self.peer.name, target_port, cell)
        with contextlib.suppress(BrokenPipeError):
            self.guest.send(op, **fields)

    def receive(self):
        """Record the pending call and return it."""
        call = self.pending_call
        if self.guest.has_reply(TIMEOUT_SECONDS):
            call.reply = self.read_reply()
        else:
            self.guest.process.kill()
        call.end = self.history.get_time()
        self.history.add(call)
        self.update_allocations(call)
        return call

    def read_reply(self):
        line = self.guest.process.stdout.readline()
        if line:
            return json.loads(line)
        if self.is_killed:
            return {"ok": False, "error": "client_killed"}
        # A client that starts after its VM is lost reports that on standard error.
        message = self.guest.process.stderr.read()
        error = ("vm_lost" if "lost" in message else
                 "vm_destroyed" if self.guest.process.wait() == 2 else "client_exited")
        return {"ok": False, "error": error, "message": message}

    def update_allocations(self, call):
        if call.op in ("allocate_port", "bind") and call.is_ok:
            self.ports.add(call.reply["port"])
        elif call.op == "close" or (call.op == "rebind" and not call.is_ok):
            self.ports.discard(call.request["port"])
            if call.error in ("outcome_unknown", "remote_gone"):
                self.vm.abandoned_ports.add(call.request["port"])
        elif call.op == "grant" and call.is_ok:
            self.refs.add(call.reply["ref"])
        elif call.op == "revoke" and call.is_ok:
            self.refs.discard(call.request["ref"])
        elif call.op == "map" and call.is_ok:
            self.handles.add(call.reply["handle"])
        elif call.op == "unmap":
            self.handles.discard(call.request["handle"])

    def call(self, op, **arguments):
        """Return the reply, or raise UnexpectedReply."""
        self.send(op, **arguments)
        return require_expected(self.receive())[0]


def require_expected(*calls):
    if not all(call.is_expected for call in calls):
        raise UnexpectedReply
    return [call.reply for call in calls]


def expect_error(*codes):
    return [{"error": code} for code in codes]
