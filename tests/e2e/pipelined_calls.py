"""A script of guest calls whose replies show any call that is repeated, dropped or reordered."""

import contextlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_SECONDS, open_channel, wait_until


class CallScript:
    """Generates requests of `cutover guest` for the VM `name`, each with its expected reply."""

    def __init__(self, cluster, name, peer_name, peer_page):
        guest, peer = cluster.open_guest(name), cluster.open_guest(peer_name)
        _, self.port = open_channel(peer, peer_name, guest, name)
        ref = peer.call("grant", remote=name, page=peer_page, writable=True)["ref"]
        self.handle = guest.call("map", remote=peer_name, ref=ref)["handle"]
        assert guest.close() == peer.close() == 0
        self.peer_name = peer_name
        self.stop_event = threading.Event()
        self.checked_count = 0

    def generate_calls(self):
        """Yield (request, reply) pairs until `stop_event` is set."""
        ports = itertools.count(self.port + 1)
        for step in itertools.count():
            if self.stop_event.is_set():
                return
            value = step.to_bytes(8, "little").hex() * 8
            yield {"op": "write_grant", "handle": self.handle, "offset": 0, "hex": value}, {}
            for _ in range(8):
                yield {"op": "notify", "port": self.port}, {}
            yield ({"op": "read_grant", "handle": self.handle, "offset": 0, "length": 64},
                   {"hex": value})
            if step % 100 == 0:
                yield {"op": "allocate_port", "remote": self.peer_name}, {"port": next(ports)}
                yield {"op": "write_memory", "address": 0, "hex": value}, {}
                yield {"op": "read_memory", "address": 0, "length": 64}, {"hex": value}

    def check_command(self, process):
        """Run the script through a `cutover guest` process, without waiting for replies."""
        expected_replies = []

        def write_requests():
            for request, reply in self.generate_calls():
                expected_replies.append(reply)
                process.stdin.write(json.dumps(request) + "\n")
            process.stdin.close()
            process.stdin = None

        writer = threading.Thread(target=write_requests, daemon=True)
        writer.start()
        for index, line in enumerate(process.stdout):
            assert json.loads(line) == {"ok": True, **expected_replies[index]}, line
            self.checked_count += 1
        writer.join()
        assert self.checked_count == len(expected_replies)

    def check_library(self, api, guest):
        """Run the script through the Python client."""
        def convert_fields(fields):
            return dict(("data", bytes.fromhex(value)) if key == "hex" else (key, value)
                        for key, value in fields.items() if key != "op")

        requests, expectations = itertools.tee(self.generate_calls())
        replies = guest.run_calls(
            api.GuestCall(operation=request["op"].upper(), **convert_fields(request))
            for request, _ in requests)
        for reply, (_, expected_reply) in zip(replies, expectations, strict=True):
            assert reply == api.GuestReply(**convert_fields(expected_reply)), reply
            self.checked_count += 1


@contextlib.contextmanager
def run_scripts(api, cluster):
    """Run one script through each client, for the VMs `command` and `library`.

    It yields a function that waits until both have made progress.
    """
    scripts = [CallScript(cluster, name, "disk", page)
               for page, name in enumerate(("command", "library"))]
    with (api.Client(cluster.directory) as client, client.open_guest("library") as guest,
          ThreadPoolExecutor() as executor):
        futures = [executor.submit(scripts[0].check_command, cluster.spawn("guest", "command")),
                   executor.submit(scripts[1].check_library, api, guest)]

        def wait_for_progress():
            for script, future in zip(scripts, futures):
                count = script.checked_count
                wait_until(lambda: future.done() or script.checked_count > count, "calls end")
                assert not future.done(), future.exception()

        try:
            wait_for_progress()
            yield wait_for_progress
            wait_for_progress()
        finally:
            for script in scripts:
                script.stop_event.set()
        for future in futures:
            future.result(TIMEOUT_SECONDS)


def create_vms(cluster):
    for name in ("command", "library", "disk"):
        cluster.create_vm(name, "r0h0")
