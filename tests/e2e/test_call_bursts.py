"""gRPC allocates kilobytes for a call of a few bytes before a host can refuse it."""

import contextlib
import socket
import ssl
import struct
import time

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, is_running, read_memory
from limits_harness import (LIMIT_BYTES, MEASUREMENT_LIFETIME_SECONDS, limit_memory, open_channels,
                            restart_with_limit)
from test_guest_names import pause_node

FIND_METHOD = "/cutover.v1.Cutover/FindLocalVm"
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HEADERS_FRAME, SETTINGS_FRAME = 1, 4
END_HEADERS_FLAG = 4
REQUEST_HEADERS = {":method": "POST", ":scheme": "https", ":path": FIND_METHOD,
                   ":authority": "r0h0", "content-type": "application/grpc", "te": "trailers"}
# HPACK numbers its dynamic table from the newest entry.
FIRST_DYNAMIC_INDEX = 62


@contextlib.contextmanager
def start_short_host(start_cluster, spare_mebibytes):
    """Yield a cluster whose host r0h0 must keep its VM and stay usable."""
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    resident = cluster.create_guest("resident", "r0h0")
    contents = fill_memory(resident, 1)
    pid = cluster.get_pid("r0h0")
    with limit_memory(pid, "RLIMIT_DATA", spare_mebibytes):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        yield cluster
        assert is_running(pid)
        assert read_memory(resident, MEBIBYTE) == contents


def encode_frame(kind, flags, stream_id, payload):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload


def encode_calls(count):
    """Each call but the first takes 15 bytes, and never sends its request."""
    literals = b"".join(b"\x40" + b"".join(bytes([len(text)]) + text.encode() for text in header)
                        for header in REQUEST_HEADERS.items())
    indexes = bytes(0x80 | FIRST_DYNAMIC_INDEX + index
                    for index in reversed(range(len(REQUEST_HEADERS))))
    return b"".join(
        encode_frame(HEADERS_FRAME, END_HEADERS_FLAG, 2 * index + 1, indexes if index else literals)
        for index in range(count))


def open_connection(cluster, client_directory=None):
    directory = client_directory or cluster.directory
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.load_cert_chain(directory / "client.crt", directory / "client.key")
    context.set_alpn_protocols(["h2"])
    host, port = cluster.get_addresses("r0h0")["api_address"].rsplit(":", 1)
    connection = context.wrap_socket(socket.create_connection((host, port), TIMEOUT_SECONDS),
                                     server_hostname=host)
    connection.sendall(HTTP2_PREFACE + encode_frame(SETTINGS_FRAME, 0, 0, b""))
    connection.recv(1)
    return connection


@pytest.mark.parametrize("connection_count", [1, 16])
def test_short_host_answers_a_burst_of_calls(start_cluster, connection_count):
    with (start_short_host(start_cluster, 30) as cluster,
          open_channels(cluster, "r0h0", connection_count) as channels):
        methods = [channel.unary_unary(FIND_METHOD) for channel in channels]
        for method in methods:
            method(b"", TIMEOUT_SECONDS)
        with pause_node(cluster, "r0h0"):
            calls = [method.future(b"", TIMEOUT_SECONDS)
                     for method in methods * (8000 // connection_count)]
        assert {call.code() for call in calls} <= {grpc.StatusCode.OK,
                                                   grpc.StatusCode.RESOURCE_EXHAUSTED}


def test_full_host_survives_a_client_that_reads_no_refusal(start_cluster):
    with start_short_host(start_cluster, 64) as cluster, open_connection(cluster) as connection:
        with pytest.raises((ConnectionError, ssl.SSLError)):
            connection.sendall(encode_calls(1_000_000))
