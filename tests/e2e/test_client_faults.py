"""P1 while the clients that take notifications are killed, paused and cut off, and the VM moves.

Each port is notified once, so no later notification can hide the loss of one.
"""

import json
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

PORT_COUNT = 600
CLIENT_COUNT = 24
HOSTS = ("r0h0", "r0h1")


def run_lines(cluster, vm, requests):
    lines = "".join(json.dumps(request) + "\n" for request in requests)
    assert '"ok":false' not in cluster.run("guest", vm, input_text=lines).stdout


def start_taker(cluster, directory, seen_ports):
    """Return a client that has begun to take notifications, and the thread that records them."""
    process = cluster.spawn("guest", "web", "--cluster", directory)
    process.stdin.write('{"op": "take_pending"}\n' +
                        '{"op": "take_pending", "timeout_ms": 600000}\n' * PORT_COUNT)
    process.stdin.flush()
    has_reply = threading.Event()

    def record_ports():
        for line in process.stdout:
            if line.endswith("\n"):
                seen_ports.update(json.loads(line)["ports"])
            has_reply.set()

    thread = threading.Thread(target=record_ports, daemon=True)
    thread.start()
    wait_until(has_reply.is_set, "the client has its first reply")
    return process, thread


def test_every_notification_reaches_some_client(shared_cluster, proxied_fleet):
    relays = [proxied_fleet.insert_relay(host) for host in HOSTS]
    shared_cluster.create_vm("web", HOSTS[0])
    disk = shared_cluster.create_guest("disk", "r1h0")
    ports = range(1, PORT_COUNT + 1)
    run_lines(shared_cluster, "web", ({"op": "allocate_port", "remote": "disk"} for _ in ports))
    run_lines(shared_cluster, "disk",
              ({"op": "bind", "remote": "web", "remote_port": port} for port in ports))

    rng, seen_ports, faulty_clients = random.Random(1), set(), []
    with ThreadPoolExecutor(1) as pool:
        for index in range(CLIENT_COUNT):
            process, thread = start_taker(shared_cluster, proxied_fleet.directory, seen_ports)
            migration = pool.submit(shared_cluster.run, "migrate", "web", "--to",
                                    HOSTS[(index + 1) % 2], expected_status=None)
            own_ports = ports[index::CLIENT_COUNT]
            fault_port = rng.choice(own_ports)
            for port in own_ports:
                disk.call("notify", port=port)
                if port == fault_port and index % 3 == 2:
                    for relay in relays:
                        relay.drop_connections()
                elif port == fault_port:
                    os.kill(process.pid, (signal.SIGKILL, signal.SIGSTOP)[index % 3])
            process.send_signal(signal.SIGSTOP)
            faulty_clients.append((process, thread))
            migration.result()

    process, thread = start_taker(shared_cluster, shared_cluster.directory, seen_ports)
    try:
        wait_until(lambda: len(seen_ports) == PORT_COUNT, "every port was reported")
    finally:
        for process, thread in (*faulty_clients, (process, thread)):
            process.kill()
            thread.join()
