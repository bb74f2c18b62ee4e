"""The new calls of an idle client run once, although its VM has forgotten it."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_SECONDS, Guest
from proxy_harness import CallError, end_sessions

# Above the idle time after which both clients resume their session. A VM would keep the session
# for 5 minutes, so the test ends it with END_SESSION.
IDLE_SECONDS = 31
# What the first stream after the idle time meets, besides the move of its VM.
FAULTS = ("none", "host_starting", "overloaded", "connection_refused", "lost_reply")


def test_new_calls_of_a_forgotten_client_run_once(api, shared_cluster, proxied_fleet):
    messages, exit_stack = proxied_fleet.messages, proxied_fleet.exit_stack
    client_ids, faults, port_call_losses = [], {}, set()

    def inject_fault(_host, requests, forward):
        first_batch = next(requests)
        client_id = messages.GuestCallBatch.FromString(first_batch).client_id
        client_ids.append(client_id)
        fault = faults.pop(client_id, "none")
        if fault == "host_starting":
            raise CallError("UNAVAILABLE", "the host is starting")
        if fault == "overloaded":
            raise CallError("RESOURCE_EXHAUSTED")
        if fault == "connection_refused":
            raise CallError("UNAVAILABLE", is_answer=False)
        for data in forward(itertools.chain([first_batch], requests)):
            replies = messages.GuestReplyBatch.FromString(data).replies
            if fault == "lost_reply" and replies:
                raise CallError("UNAVAILABLE", is_answer=False)
            # The repeat of a call that ran must get the first result.
            if any(reply.port for reply in replies) and client_id not in port_call_losses:
                port_call_losses.add(client_id)
                raise CallError("UNAVAILABLE", is_answer=False)
            yield data

    def open_cli_client():
        guest = Guest(shared_cluster.spawn("guest", "web", "--cluster", proxied_fleet.directory))
        guest.call("write_memory", address=0, hex="01")

        def allocate_port():
            reply = guest.request("allocate_port", remote="web")
            return reply["port"] if reply["ok"] else reply["error"]

        return allocate_port

    def open_python_client():
        client = exit_stack.enter_context(api.Client(proxied_fleet.directory))
        guest = exit_stack.enter_context(client.open_guest("web"))
        guest.write_memory(0, b"\1")

        def allocate_port():
            try:
                return guest.allocate_port("web")
            except api.GuestError as error:
                return str(error)

        return allocate_port

    shared_cluster.create_vm("web", "r0h0")
    proxied_fleet.hooks["StreamGuest"] = inject_fault
    allocators, planned_faults = {}, {}
    for open_client, fault in itertools.product((open_cli_client, open_python_client), FAULTS):
        allocators[open_client.__name__, fault] = open_client()
        planned_faults[client_ids[-1]] = fault
    idle_end_time = time.monotonic() + IDLE_SECONDS
    shared_cluster.run("migrate", "web", "--to", "r0h1")
    # A VM remembers only its last 256 ended sessions.
    end_sessions(shared_cluster, messages, "web", [*planned_faults, *range(1, 301)])
    faults.update(planned_faults)
    time.sleep(max(idle_end_time - time.monotonic(), 0))

    with ThreadPoolExecutor(len(allocators)) as executor:
        futures = {case: executor.submit(allocate) for case, allocate in allocators.items()}
        results = {case: future.result(TIMEOUT_SECONDS) for case, future in futures.items()}
    assert set(results.values()) == set(range(1, len(allocators) + 1)), results
    assert len(shared_cluster.run_json("vm", "channels", "web")) == len(allocators)
    assert not faults and port_call_losses == planned_faults.keys()
