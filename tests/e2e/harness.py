"""Drives the real binaries: a local cluster, the CLI, and `cutover guest` sessions."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(
    os.environ.get("CUTOVER_BIN_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin")
).resolve()
CUTOVER = str(BIN_DIRECTORY / "cutover")
CUTOVERD = str(BIN_DIRECTORY / "cutoverd")

# Bounds every wait, so that a hang fails its test. No test asserts a latency.
TIMEOUT_SECONDS = 90
MEBIBYTE = 1 << 20
# Each ends a process by default, and is neither a request to stop nor the report of a fault.
STRAY_SIGNALS = [
    signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGPIPE, signal.SIGALRM,
    signal.SIGSTKFLT, signal.SIGXCPU, signal.SIGXFSZ, signal.SIGVTALRM, signal.SIGPROF,
    signal.SIGIO, signal.SIGPWR, *range(signal.SIGRTMIN, signal.SIGRTMAX + 1)]


def wait_until(predicate, description):
    """Return the first true result of `predicate`, or fail with `description`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        result = predicate()
        if result:
            return result
        time.sleep(0.02)
    raise AssertionError(f"timeout while waiting until {description}")


def run_program(command, expected_status=0, input_text="", environment=None):
    """Run `command` to its end. An `expected_status` of None accepts any."""
    result = subprocess.run(
        [str(argument) for argument in command], input=input_text, capture_output=True,
        text=True, errors="surrogateescape", timeout=TIMEOUT_SECONDS, env=environment, check=False)
    assert expected_status in (None, result.returncode), (
        f"{command} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}")
    return result


def fetch_text(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_SECONDS) as page:
        return page.read().decode()


def is_running(pid):
    """Return False once every thread of the process has exited."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


def are_all_threads_stopped(pid):
    """SIGSTOP reaches one thread. The others run on until the kernel has scheduled that one."""
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().rpartition(") ")[2][0] not in "TtZX":
                return False
    return True


def stop_process(process):
    process.kill()
    process.communicate()


class Guest:
    """One `cutover guest` process."""

    def __init__(self, process):
        self.process = process

    def send(self, op, **fields):
        self.process.stdin.write(json.dumps({"op": op, **fields}) + "\n")
        self.process.stdin.flush()

    def has_reply(self, timeout_seconds):
        """Valid while at most one request is unanswered, since replies are read ahead."""
        # select() refuses a descriptor over 1,023, which a test with hundreds of guests has.
        poller = select.poll()
        poller.register(self.process.stdout, select.POLLIN)
        return bool(poller.poll(1000 * timeout_seconds))

    def receive(self):
        assert self.has_reply(TIMEOUT_SECONDS), "timeout while waiting for a reply"
        line = self.process.stdout.readline()
        assert line, f"cutover guest exited: {self.process.stderr.read()}"
        return json.loads(line)

    def request(self, op, **fields):
        """Return the reply, which may be an error."""
        self.send(op, **fields)
        return self.receive()

    def call(self, op, **fields):
        """Return the reply, which must be a success."""
        reply = self.request(op, **fields)
        assert reply["ok"], f"{op} {fields} failed: {reply}"
        return reply

    def close(self):
        """End the input and return the exit status."""
        self.process.stdin.close()
        self.process.stdin = None
        return self.process.wait(TIMEOUT_SECONDS)


class Cluster:
    """A local cluster in `directory`. Leaving the `with` block stops all that it started."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.environment = {**os.environ, "CUTOVER_CLUSTER": str(self.directory)}
        self.processes = []

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop_processes()
        self.run("cluster", "down", expected_status=None)
        # pytest keeps its directories, and each etcd member preallocates 128 MB of log.
        for data_directory in self.directory.glob("nodes/*/data"):
            shutil.rmtree(data_directory, ignore_errors=True)
        self.check_logs()

    def check_logs(self):
        for log in self.directory.glob("nodes/*/log"):
            text = log.read_text(errors="replace")
            for marker in ("Sanitizer", "runtime error:", "invariant violated"):
                assert marker not in text, f"{log}:\n{text[-4000:]}"

    def start(self, *arguments):
        """Run `cluster up` with `arguments`."""
        self.run("cluster", "up", *arguments)
        return self

    def run(self, *arguments, expected_status=0, input_text=""):
        return run_program([CUTOVER, *arguments], expected_status, input_text, self.environment)

    def run_json(self, *arguments, expected_status=0):
        return json.loads(self.run(*arguments, "--json", expected_status=expected_status).stdout)

    def spawn(self, *arguments, program=CUTOVER, environment=None):
        """Start a command in the background, with a pipe for each standard stream."""
        process = subprocess.Popen(
            [program, *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.PIPE, text=True, env={**self.environment, **(environment or {})})
        self.processes.append(process)
        return process

    def stop_processes(self):
        while self.processes:
            stop_process(self.processes.pop())

    def open_guest(self, vm):
        return Guest(self.spawn("guest", vm))

    def create_vm(self, name, host, memory="1MiB"):
        self.run("vm", "create", name, "--host", host, "--memory", memory)
        return name

    def create_guest(self, name, host, memory="1MiB"):
        return self.open_guest(self.create_vm(name, host, memory))

    def get_vm(self, name):
        return self.run_json("vm", "show", name)

    def get_hosts(self):
        return {host["name"]: host for host in self.run_json("host", "list")}

    def get_node_directory(self, node):
        return self.directory / "nodes" / node

    def get_pid(self, node):
        """Return the pid of a host or an etcd member, without asking the cluster."""
        return json.loads((self.get_node_directory(node) / "process.json").read_text())["pid"]

    def get_addresses(self, host):
        return json.loads((self.get_node_directory(host) / "ready.json").read_text())

    def read_log(self, node):
        return (self.get_node_directory(node) / "log").read_text()

    def read_metrics(self, host):
        """Return the host's samples by name and labels."""
        lines = fetch_text(self.get_addresses(host)["metrics_url"]).splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def send_signal(self, node, signal_number):
        pid = self.get_pid(node)
        os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            wait_until(lambda: are_all_threads_stopped(pid), f"{node} has stopped")

    def kill(self, node):
        self.send_signal(node, signal.SIGKILL)
        self.wait_for_exit(node)

    def wait_for_exit(self, node):
        pid = self.get_pid(node)
        wait_until(lambda: not is_running(pid), f"{node} has exited")

    def limit_bandwidth(self, host, rate):
        """Restart an empty host with a cap on its page traffic."""
        with (self.get_node_directory(host) / "config.toml").open("a") as config:
            config.write(f'bandwidth = "{rate}"\n')
        self.run("cluster", "restart", host)


def open_channel(offerer, offerer_name, binder, binder_name):
    """Bind a new channel, take the binder's initial pending bit, and return both ports."""
    offered_port = offerer.call("allocate_port", remote=binder_name)["port"]
    bound_port = binder.call("bind", remote=offerer_name, remote_port=offered_port)["port"]
    assert bound_port in binder.call("take_pending", timeout_ms=0)["ports"]
    return offered_port, bound_port


def fill_memory(guest, mebibyte_count):
    """Write random bytes from address 0, and return them."""
    contents = os.urandom(mebibyte_count * MEBIBYTE)
    for address in range(0, len(contents), MEBIBYTE):
        guest.call("write_memory", address=address, hex=contents[address:address + MEBIBYTE].hex())
    return contents


def read_memory(guest, size_bytes):
    return b"".join(
        bytes.fromhex(guest.call("read_memory", address=address,
                                 length=min(MEBIBYTE, size_bytes - address))["hex"])
        for address in range(0, size_bytes, MEBIBYTE))
