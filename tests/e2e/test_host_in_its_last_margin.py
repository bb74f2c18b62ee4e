"""gRPC aborts if an allocation fails, and a host cannot refuse what gRPC allocates first."""

import contextlib
import ssl
import time

import pytest

from harness import TIMEOUT_SECONDS, is_running
from known_issues import assert_promise, expect_violation
from limits_harness import (LIMIT_BYTES, MEASUREMENT_LIFETIME_SECONDS, limit_memory, open_channels,
                            restart_with_limit)
from test_call_bursts import FIND_METHOD, encode_calls, open_connection
from test_concurrent_large_calls import LARGE_REQUEST

# Their headers fill one TLS record.
RECORD_CALL_COUNT = 1075


@pytest.fixture
def lone_host(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    return cluster


@contextlib.contextmanager
def check_survival(cluster, spare_mebibytes):
    """Run the block while r0h0 has `spare_mebibytes` left. It must be running afterward."""
    pid = cluster.get_pid("r0h0")
    with contextlib.suppress(ProcessLookupError), limit_memory(pid, "RLIMIT_DATA", spare_mebibytes):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        yield
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
    assert_promise(is_running(pid), f"r0h0 died with {spare_mebibytes} MiB left")


@expect_violation("One TLS record of crafted call headers can end a host with under 20 MiB left.")
def test_host_survives_a_record_of_call_headers(lone_host):
    with open_connection(lone_host) as connection, check_survival(lone_host, 6):
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.sendall(encode_calls(RECORD_CALL_COUNT))


@expect_violation("Large calls can end a host whose limit was lowered to 2 MiB above its use.")
def test_host_survives_large_calls_below_its_last_margin(lone_host):
    with open_channels(lone_host, "r0h0", 1) as [channel]:
        method = channel.unary_unary(FIND_METHOD)
        method(b"", TIMEOUT_SECONDS)
        with check_survival(lone_host, 2):
            for call in [method.future(LARGE_REQUEST, TIMEOUT_SECONDS) for _ in range(16)]:
                call.code()
