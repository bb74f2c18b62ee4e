"""A host that answers late, or whose client does not run, is not taken for a silent one."""

import itertools
import json
import signal
import threading
import time

from harness import TIMEOUT_SECONDS, wait_until
from limits_harness import needs_native_guests
from proxy_harness import CallError
from test_native_guests import create_native_vm

# Longer than the silence after which a host is unreachable.
CLIENT_PAUSE_SECONDS = 11


def list_states(output):
    return {host["state"] for host in json.loads(output)}


def test_host_with_a_slow_handshake_is_ready(proxied_fleet):
    proxied_fleet.insert_relay("r0h0").connect_delay_seconds = 1.5
    assert list_states(proxied_fleet.run("host", "list", "--json").stdout) == {"ready"}


def test_pause_of_the_client_makes_no_host_unreachable(shared_cluster, proxied_fleet):
    has_asked, has_continued = threading.Event(), threading.Event()

    def answer_after_pause(_host, request, forward):
        if not has_continued.is_set():
            has_asked.set()
            proxied_fleet.has_ended.wait()
        return forward(request)

    proxied_fleet.hooks["GetHostStatus"] = answer_after_pause
    process = shared_cluster.spawn("host", "list", "r0h0", "--json",
                                   "--cluster", proxied_fleet.directory)
    assert has_asked.wait(TIMEOUT_SECONDS)
    process.send_signal(signal.SIGSTOP)
    has_continued.set()
    time.sleep(CLIENT_PAUSE_SECONDS)
    process.send_signal(signal.SIGCONT)
    assert list_states(process.communicate(timeout=TIMEOUT_SECONDS)[0]) == {"ready"}


@needs_native_guests
def test_one_timeout_does_not_hide_the_exit_of_a_guest(api, shared_cluster, proxied_fleet):
    create_native_vm(shared_cluster, "web", "counter", 0, 2)
    wait_until(lambda: shared_cluster.get_vm("web")["state"] == "exited", "web has exited")
    call_numbers = itertools.count()

    def time_out_every_other_call(_host, request, forward):
        if next(call_numbers) % 2 == 0:
            raise CallError("DEADLINE_EXCEEDED", is_answer=False)
        return forward(request)

    proxied_fleet.hooks["GetHostStatus"] = time_out_every_other_call
    assert json.loads(proxied_fleet.run("vm", "show", "web", "--json").stdout)["state"] == "exited"
    with api.Client(proxied_fleet.directory) as client:
        assert client.get_vm("web").state == "exited"
