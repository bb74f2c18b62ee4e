"""Only a request above 4 MiB is refused for its size."""

import threading

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS
from limits_harness import open_channels

FIND_METHOD = "/cutover.v1.Cutover/FindLocalVm"
# An unknown field of 3 MiB.
VALID_REQUEST = b"\xfa\x07\x80\x80\xc0\x01" + b"x" * 3 * MEBIBYTE


@pytest.fixture
def channel(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
    with open_channels(cluster, "r0h0", 1) as [channel]:
        yield channel


def test_concurrent_valid_requests_are_not_refused_as_oversized(channel):
    method = channel.unary_unary(FIND_METHOD)
    for _ in range(40):
        calls = [method.future(VALID_REQUEST, TIMEOUT_SECONDS) for _ in range(32)]
        assert [call.details() for call in calls if call.code() != grpc.StatusCode.OK] == []


def test_call_beside_an_oversized_request_gets_no_definite_refusal(channel):
    has_ended = threading.Event()

    def delay_request():
        has_ended.wait()
        yield VALID_REQUEST

    try:
        valid_call = channel.stream_unary(FIND_METHOD).future(delay_request(), TIMEOUT_SECONDS)
        method = channel.unary_unary(FIND_METHOD)
        method(b"", TIMEOUT_SECONDS)
        assert method.future(bytes(256 * MEBIBYTE), TIMEOUT_SECONDS).code() != grpc.StatusCode.OK
    finally:
        has_ended.set()
    assert valid_call.code() in (grpc.StatusCode.OK, grpc.StatusCode.UNAVAILABLE)
    assert "cutover-answer" not in dict(valid_call.trailing_metadata())
