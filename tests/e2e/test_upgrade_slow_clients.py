"""Pipelined calls of a slow client on a move to 0.4.0. See test_upgrade.py for the variables."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import TIMEOUT_SECONDS, Cluster, run_program, wait_until
from pipelined_calls import CallScript, create_vms
from test_upgrade import RELEASED_BIN_VARIABLES, install_daemon, pytestmark  # noqa: F401

STALL_SECONDS = 2


def test_move_waits_for_a_client_that_stalls_briefly(tmp_path):
    with Cluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        run_program([Path(os.environ[RELEASED_BIN_VARIABLES["0.4.0"]], "cutover"), "cluster", "up",
                     "--racks", 2, "--hosts-per-rack", 1], environment=cluster.environment)
        install_daemon(cluster, "r0h0")
        cluster.run("cluster", "restart", "r0h0")
        create_vms(cluster)
        script = CallScript(cluster, "command", "disk", 0)
        client = cluster.spawn("guest", "command")
        future = executor.submit(script.check_command, client)
        try:
            for _ in range(5):
                count = script.checked_count
                wait_until(lambda: future.done() or script.checked_count > count + 5000,
                           "calls end")
                client.send_signal(signal.SIGSTOP)
                migration = cluster.spawn("migrate", "command", "--to", "r1h0")
                time.sleep(STALL_SECONDS)
                client.send_signal(signal.SIGCONT)
                assert migration.wait(TIMEOUT_SECONDS) == 0
                cluster.run("migrate", "command", "--to", "r0h0")
        finally:
            script.stop_event.set()
        future.result(TIMEOUT_SECONDS)
