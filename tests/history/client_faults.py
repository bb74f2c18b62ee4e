"""Kills, pauses and partitions of the `cutover guest` processes."""

import contextlib
import signal
import time

from faults import apply_rules, choose_duration, format_set, list_process_sockets
from history import format_client_node, record_fault

# Above the time in which a host and a client each declare a silent connection dead.
LONG_FAULT_SECONDS = 12


def choose_client_duration(rng):
    return LONG_FAULT_SECONDS if rng.random() < 0.15 else choose_duration(rng)


def cut_off_client(run, session, kind):
    """Drop the packets of the client's present connections. It can open new ones."""
    ports = format_set(list_process_sockets(session.guest.process.pid)[0])
    return apply_rules(run, kind, [format_client_node(session.client)],
                       [f"tcp {side} {ports} drop" for side in ("sport", "dport")], session.vm.name)


def pause_client(run, rng, session):
    with record_fault(run, "client_pause", [format_client_node(session.client)], session.vm.name):
        session.guest.process.send_signal(signal.SIGSTOP)
        time.sleep(choose_client_duration(rng))
        session.guest.process.send_signal(signal.SIGCONT)


def partition_client(run, rng, session):
    with cut_off_client(run, session, "client_partition"):
        time.sleep(choose_client_duration(rng))


def take_kill_request(run):
    return not run.stop_faults.is_set() and run.collector_kills.acquire(blocking=False)


@contextlib.contextmanager
def kill_collector(run, rng, vm):
    """Stop the collector of `vm` during the block, and then kill it.

    The host so answers a take_pending that the client never reads, and it may not see the exit.
    """
    sessions = [session for session in list(run.sessions)
                if session.is_collector and session.vm is vm and not session.is_killed]
    is_silent = rng.random() < 0.5
    with contextlib.ExitStack() as stack:
        for session in sessions:
            stack.enter_context(
                cut_off_client(run, session, "client_kill") if is_silent else record_fault(
                    run, "client_kill", [format_client_node(session.client)], vm.name))
            stack.callback(time.sleep, choose_duration(rng) * is_silent)
            stack.callback(session.kill)
            session.guest.process.send_signal(signal.SIGSTOP)
        yield


def inject_client_faults(run, rng):
    """Only collectors are killed, since a script could not know the effect of its last call."""
    while not run.stop_faults.wait(rng.uniform(0.1, 1)):
        # A script kills the collector, just after the last notification of an exchange.
        if rng.random() < 0.5:
            run.collector_kills.release()
        is_collector = rng.random() < 0.5
        sessions = [session for session in list(run.sessions)
                    if session.is_collector == is_collector and not session.is_killed]
        if sessions:
            rng.choice((pause_client, partition_client))(run, rng, rng.choice(sessions))
