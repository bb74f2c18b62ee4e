"""Records a rollout under load and faults. It runs in the namespaces of `partition_harness`."""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from typing import Any

from harness import CUTOVERD, Guest, open_channel, wait_until
from partition_harness import MEMBERS, Fleet
from rollout_checks import MAX_SEND_SECONDS, Event, Options

HOST_MEBIBYTES = 1024
PAGE_BYTES = 4096
STATIC_BYTES = 64 * PAGE_BYTES
# Logs its start and its boot id, and leaves the patch and the reboot to `Recorder.run_machine`.
MAINTENANCE_TABLE = """\
[migration]
bandwidth = "1MiB/s"
[maintenance]
command = ["/bin/sh", "-c", '''cd {directory}; echo started >>marker
echo "$(date +%s.%N) $(head -n 1 marker)" >>patches''']
marker_file = "{directory}/marker"
boot_id_file = "{directory}/boot-id"
"""


class UnexpectedReplyError(Exception):
    pass


class Recorder:
    def __init__(self, fleet: Fleet, options: Options) -> None:
        self.fleet, self.options, self.rng = fleet, options, random.Random(options.seed)
        self.hosts = [f"r{index % 3}h{index // 3}" for index in range(options.host_count)]
        self.events: list[Event] = []
        # Held while a node is down or paused.
        self.node_locks = {node: threading.Lock() for node in [*self.hosts, *MEMBERS]}
        self.is_ending, self.is_ended = threading.Event(), threading.Event()
        self.threads: list[threading.Thread] = []
        self.contents: dict[str, str] = {}
        self.status: Event = {}
        self.command: subprocess.Popen[str] | None = None
        self.backups: list[Any] = [None]

    def add_event(self, kind: str, **fields: Any) -> Event:
        self.events.append(event := {"kind": kind, "end": time.time(), **fields})
        return event

    @contextlib.contextmanager
    def record_interval(self, kind: str, **fields: Any) -> Iterator[None]:
        start = time.time()
        yield
        self.add_event(kind, start=start, **fields)

    def run_command(self, *arguments: Any) -> Event:
        start = time.time()
        result = self.fleet.run(*arguments, "--json", expected_status=None)
        return self.add_event("command", arguments=" ".join(map(str, arguments)), start=start,
                              status=result.returncode, message=result.stderr[-400:],
                              result=json.loads(result.stdout or "null"))

    def retry_command(self, *arguments: Any) -> Any:
        return wait_until(lambda: (event := self.run_command(*arguments))["status"] == 0 and event,
                          f"{arguments} succeeds")["result"]

    def start_thread(self, function: Callable[..., None], *arguments: Any) -> None:
        def run_function(rng: random.Random) -> None:
            try:
                function(rng, *arguments)
            except Exception:
                self.add_event("exception", message=traceback.format_exc(limit=-3))

        self.threads.append(threading.Thread(target=run_function, daemon=True,
                                             args=[random.Random(self.rng.random())]))
        self.threads[-1].start()

    # Machines

    def configure_host(self, host: str, program: str) -> None:
        directory = self.fleet.get_node_directory(host)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "patches").touch()
        (directory / "boot-id").write_text(f"{time.time_ns()}\n")
        settings = MAINTENANCE_TABLE.format(directory=directory)
        self.fleet.programs[host] = program
        self.fleet.host_settings[host] = (
            settings if program == CUTOVERD else settings.partition("[maintenance]")[0])

    def restart_daemon(self, host: str, down_seconds: float) -> None:
        self.fleet.kill(host)
        time.sleep(down_seconds)
        self.fleet.start_host(host, program=self.fleet.programs[host])

    def is_patch_due(self, host: str, patch_count: int) -> bool:
        """A host of the previous release has no command, so an operator reads its state."""
        if self.fleet.programs[host] != CUTOVERD:
            return any((entry["name"], entry["state"]) == (host, "ready")
                       for entry in self.status.get("hosts", ()))
        return len(self.list_commands(host)) > patch_count

    def list_commands(self, host: str) -> list[tuple[float, str]]:
        """Return the start time and the boot id of each run of the maintenance command."""
        text = (self.fleet.get_node_directory(host) / "patches").read_text()
        return [(float(start), boot_id) for start, boot_id in map(str.split, text.splitlines())]

    def count_vms(self, host: str) -> int | None:
        with contextlib.suppress(OSError):
            return int(self.fleet.count_vms(host, "resident", "settling", "outgoing"))
        return None

    def run_machine(self, rng: random.Random, host: str) -> None:
        """Patch and reboot `host` for each run of its command, unless it crashes first."""
        patch_count, directory = 0, self.fleet.get_node_directory(host)
        while not self.is_ended.wait(0.05):
            if not self.is_patch_due(host, patch_count):
                continue
            has_command = self.fleet.programs[host] == CUTOVERD
            start, boot_id = (self.list_commands(host)[patch_count] if has_command
                              else (time.time(), ""))
            patch_count += has_command
            time.sleep(rng.uniform(0, 1))
            if has_command and "crash_machine" in self.options.faults and rng.random() < 0.2:
                self.inject_host_fault(rng, "crash_machine", host)
            with self.node_locks[host]:
                if has_command and boot_id != (directory / "boot-id").read_text().strip():
                    self.add_event("interrupted_patch", host=host, start=start)
                    continue
                if has_command:
                    with (directory / "marker").open("a") as marker:
                        marker.write("done\n")
                vm_count = self.count_vms(host)
                self.configure_host(host, CUTOVERD)
                self.restart_daemon(host, rng.uniform(0.2, 2))
                self.add_event("patch", host=host, start=start, vm_count=vm_count)

    # Guests

    def create_vms(self) -> None:
        """Fill each host to `fill_ratio`. VMs of one index on two hosts must stay apart."""
        count = self.options.vms_per_host
        size = f"{int(HOST_MEBIBYTES * self.options.fill_ratio / count)}MiB"
        for host_index, host in enumerate(self.hosts):
            for index in range(count):
                name, contents = f"{host}-{index}", self.rng.randbytes(STATIC_BYTES).hex()
                group = ("--anti-affinity-group", f"g{host_index // 2}") if index == 0 else ()
                self.fleet.run("vm", "create", name, "--host", host, "--memory", size, *group)
                guest = self.fleet.open_guest(name)
                guest.call("write_memory", address=PAGE_BYTES, hex=contents)
                guest.close()
                self.contents[name] = contents
                self.add_event("vm", name=name, group=group[1] if group else None)

    def connect_pair(self, names: list[str]) -> tuple[Guest, Guest, int, int, int]:
        sender, receiver = map(self.fleet.open_guest, names)
        receiver_port, sender_port = open_channel(receiver, names[1], sender, names[0])
        ref = receiver.call("grant", remote=names[0], page=0, writable=True)["ref"]
        handle = sender.call("map", remote=names[1], ref=ref)["handle"]
        return sender, receiver, sender_port, receiver_port, handle

    def run_pair(self, rng: random.Random, names: list[str], sender: Guest, receiver: Guest,
                 sender_port: int, receiver_port: int, handle: int) -> None:
        """Each acknowledged write, notification and rebind must be visible to the receiver."""
        round_count, send_seconds = 0, []

        def call(guest: Guest, op: str, expected: Event | None = None, **fields: Any) -> Event:
            start = time.time()
            reply: Event = guest.request(op, **fields)
            if not reply.items() >= {"ok": True, **(expected or {})}.items():
                self.add_event("unexpected_reply", vms=names, op=op, reply=reply)
                raise UnexpectedReplyError
            if guest is sender:
                send_seconds.append(time.time() - start)
                if send_seconds[-1] > MAX_SEND_SECONDS:
                    self.add_event("late_send", vms=names, op=op, start=start)
            return reply

        with contextlib.suppress(UnexpectedReplyError):
            while not self.is_ended.wait(rng.uniform(0, 0.05)):
                value = rng.randbytes(16).hex()
                call(sender, "write_grant", handle=handle, offset=0, hex=value)
                call(sender, "notify", port=sender_port)
                call(receiver, "take_pending", {"ports": [receiver_port]})
                call(receiver, "read_memory", {"hex": value}, address=0, length=16)
                if rng.random() < 0.2:
                    port = call(receiver, "allocate_port", remote=names[0])["port"]
                    call(sender, "rebind", port=sender_port, remote=names[1], remote_port=port)
                    call(receiver, "get_port", {"state": "unbound"}, port=receiver_port)
                    call(receiver, "close", port=receiver_port)
                    call(receiver, "get_port", {"state": "bound", "bind_count": 1,
                                                "remote_port": sender_port}, port=port)
                    receiver_port = port
                round_count += 1
        self.add_event("pair", vms=names, round_count=round_count, send_count=len(send_seconds))

    def measure_timer_delays(self, _: random.Random) -> None:
        """Record when this process ran late, which then also delays its reading of a reply."""
        while not self.is_ended.is_set():
            start = time.time()
            time.sleep(0.005)
            if time.time() - start > MAX_SEND_SECONDS / 4:
                self.add_event("recorder_delay", start=start)

    def audit_vms(self) -> None:
        for vm in self.retry_command("vm", "list"):
            if vm["state"] == "running":
                guest = self.fleet.open_guest(vm["name"])
                reply = guest.call("read_memory", address=PAGE_BYTES, length=STATIC_BYTES)
                guest.close()
                self.add_event("audit", name=vm["name"],
                               is_intact=reply["hex"] == self.contents[vm["name"]])

    # Faults

    def inject_host_fault(self, rng: random.Random, action: str, host: str = "") -> None:
        busy_hosts = [entry["name"] for entry in self.status.get("hosts", ())
                      if entry["state"] in ("draining", "ready", "patching")]
        host = host or rng.choice(rng.choice(
            [self.hosts, busy_hosts or self.hosts, [self.status.get("driver") or self.hosts[0]]]))
        seconds = rng.choice((0.3, 2, self.options.max_fault_seconds))
        with self.node_locks[host], self.record_interval("fault", action=action, host=host):
            if action == "crash_machine":
                self.fleet.kill(host)
                self.configure_host(host, self.fleet.programs[host])
            if action in ("kill", "crash_machine"):
                self.restart_daemon(host, seconds)
            elif action == "pause":
                self.fleet.send_signal(host, signal.SIGSTOP)
                time.sleep(seconds)
                self.fleet.send_signal(host, signal.SIGCONT)
            else:
                heal = getattr(self.fleet, action)(host)
                time.sleep(seconds)
                heal()

    def inject_fault(self, rng: random.Random, action: str) -> None:
        if action == "kill_command":
            if self.command:
                with self.record_interval("fault", action=action):
                    self.command.kill()
        elif action == "restart_etcd":
            with self.record_interval("fault", action=action):
                self.fleet.stop_etcd()
                self.fleet.start_etcd()
        elif action == "restore_etcd":
            with self.record_interval("fault", action=action):
                self.fleet.restore_etcd(rng.choice(self.backups))
        elif action == "kill_member":
            with self.record_interval("fault", action=action):
                self.fleet.kill(member := rng.choice(MEMBERS))
                time.sleep(1)
                self.fleet.start_member(member)
                wait_until(lambda: self.fleet.is_member_healthy(member), f"{member} is healthy")
        elif action == "pause_rollout":
            if self.run_command("rollout", "pause")["status"] != 2:
                time.sleep(rng.uniform(0, 4))
                self.run_command("rollout", "resume")
        else:
            self.inject_host_fault(rng, action)

    def inject_faults(self, rng: random.Random) -> None:
        for index in range(self.options.fault_count):
            if self.is_ending.wait(rng.uniform(0.2, 3)):
                return
            if "restore_etcd" in self.options.faults and index % 2 == 0 and index < 12:
                self.backups.append(self.fleet.save_backup(f"backup{index}"))
                time.sleep(rng.uniform(0, 3))
            self.inject_fault(rng, rng.choice(self.options.faults))

    # Operators

    def observe_fleet(self, _: random.Random, *arguments: str) -> None:
        while not self.is_ended.wait(0.4):
            result = self.run_command(*arguments)["result"]
            if arguments[0] == "rollout" and result:
                self.status = result

    def run_rollout(self) -> None:
        """Repeat the command until the rollout has ended, and resume it whenever it stops."""
        options = self.options
        deadline = time.monotonic() + options.timeout_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            start = time.time()
            self.command = self.fleet.spawn(
                "rollout", "start", "--json", "--max-unavailable", options.max_unavailable,
                "--soak", f"{options.soak_seconds}s", "--reboot-timeout", "40s",
                *(["--restart-only"] if options.released_program else []))
            with contextlib.suppress(subprocess.TimeoutExpired):
                output, message = self.command.communicate(timeout=remaining_seconds)
                status = self.command.returncode
                result = json.loads(output) if output.endswith("}\n") else None
                self.add_event("command", arguments="rollout start", start=start, status=status,
                               result=result, message=message[-400:])
                if result and result["state"] == "completed":
                    return
                if result and result["state"] == "stopped":
                    self.run_command("rollout", "resume")
        self.add_event("exception", message=f"the rollout has not ended: {self.status}")

    def record_rollout(self) -> None:
        self.fleet.start_etcd()
        for index, host in enumerate(self.hosts):
            self.fleet.racks[host] = int(host[1])
            self.configure_host(host, index % 2 and self.options.released_program or CUTOVERD)
        self.fleet.start_hosts(*self.hosts)
        self.create_vms()
        self.fleet.run("host", "cordon", self.hosts[-1])
        self.add_event("cordon", host=self.hosts[-1])
        if "restore_etcd" in self.options.faults:
            self.backups = [self.fleet.save_backup()]
        names = self.rng.sample(sorted(self.contents), 2 * self.options.pair_count)
        for pair in map(list, zip(names[::2], names[1::2])):
            self.start_thread(self.run_pair, pair, *self.connect_pair(pair))
        for host in self.hosts:
            self.start_thread(self.run_machine, host)
        for arguments in (("rollout", "status"), ("host", "list"), ("vm", "list")):
            self.start_thread(self.observe_fleet, *arguments)
        self.start_thread(self.measure_timer_delays)
        self.run_command("rollout", "start", "--dry-run", "--max-unavailable",
                         self.options.max_unavailable)
        self.start_thread(self.inject_faults)
        self.run_rollout()
        self.is_ending.set()
        self.threads.pop().join()
        self.is_ended.set()
        for thread in self.threads:
            thread.join()
        # A killed host's VMs read `running` until its next incarnation has registered.
        wait_until(lambda: all(map(self.fleet.is_host_ready, self.hosts)), "each host serves")
        self.audit_vms()
        self.retry_command("rollout", "report")
        self.add_event("final", hosts=self.retry_command("host", "list"),
                       vms=self.retry_command("vm", "list"),
                       vm_counts={host: self.count_vms(host) for host in self.hosts})
