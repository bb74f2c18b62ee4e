"""Other clients, and what a host does to survive them, do not fail an operator's commands."""

import contextlib
import socket
import time

from harness import TIMEOUT_SECONDS, wait_until
from proxy_harness import TcpRelay
from test_api_roles import issue_certificate
from test_call_bursts import encode_calls, open_connection, start_short_host

FRAME_HEADER_BYTES = 9
MAX_CALL_COUNT = 8192
MIN_CONNECTION_LIFETIME_SECONDS = 1


@contextlib.contextmanager
def hold_reader_calls(cluster, tmp_path, count):
    """Start `count` calls that never send their request, and wait until r0h0 refuses the last."""
    directory = issue_certificate(cluster, tmp_path / "reader", "reader", "dashboard")
    with open_connection(cluster, directory) as connection, connection.makefile("rb") as frames:
        connection.sendall(encode_calls(count))
        # open_connection has read the first byte of the first frame, which is 0.
        header = b"\0" + frames.read(FRAME_HEADER_BYTES - 1)
        while int.from_bytes(header[5:], "big") != 2 * count - 1:
            frames.read(int.from_bytes(header[:3], "big"))
            header = frames.read(FRAME_HEADER_BYTES)
            assert header, "r0h0 has closed the connection"
        yield


def test_reader_does_not_lock_the_operator_out_of_a_short_host(start_cluster, tmp_path):
    with start_short_host(start_cluster, 18) as cluster, hold_reader_calls(cluster, tmp_path, 500):
        cluster.run("host", "cordon", "r0h0")


def test_reader_does_not_take_every_call_of_a_host(start_cluster, tmp_path):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
    with hold_reader_calls(cluster, tmp_path, MAX_CALL_COUNT + 1):
        cluster.run("host", "cordon", "r0h0")


def test_command_connects_again_after_its_connection_is_evicted(shared_cluster, tmp_path):
    directory = issue_certificate(shared_cluster, tmp_path, "operator", "alice")
    with contextlib.closing(TcpRelay(shared_cluster.get_addresses("r0h0")["api_address"])) as relay:
        (directory / "client.toml").write_text(f'endpoints = ["{relay.address}"]\n')
        relay.connect_delay_seconds = TIMEOUT_SECONDS
        command = shared_cluster.spawn("vm", "list", "--cluster", directory)
        wait_until(lambda: len(relay.sockets) > 1, "the command has connected")
        time.sleep(MIN_CONNECTION_LIFETIME_SECONDS)
        relay.connect_delay_seconds = 0
        relay.sockets[1].shutdown(socket.SHUT_RDWR)
        assert command.wait(TIMEOUT_SECONDS) == 0, command.stderr.read()
