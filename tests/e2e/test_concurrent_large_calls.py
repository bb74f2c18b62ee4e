"""gRPC cancels incomplete requests that exceed its quota, so they must not all grow together."""

import collections

import grpc

from harness import MEBIBYTE, TIMEOUT_SECONDS
from limits_harness import open_channels
from test_call_bursts import FIND_METHOD, start_short_host
from test_guest_names import pause_node

CONNECTION_COUNT = 64
# One unknown field of 1 MiB.
LARGE_REQUEST = b"\x7a\x80\x80\x40" + bytes(MEBIBYTE)


def test_full_host_receives_large_calls_that_start_together(start_cluster):
    with (start_short_host(start_cluster, 64) as cluster,
          open_channels(cluster, "r0h0", CONNECTION_COUNT) as channels):
        methods = [channel.unary_unary(FIND_METHOD) for channel in channels]
        for method in methods:
            method(b"", TIMEOUT_SECONDS)
        with pause_node(cluster, "r0h0"):
            calls = [method.future(LARGE_REQUEST, TIMEOUT_SECONDS) for method in methods]
        counts = collections.Counter(call.code() for call in calls)
        assert counts[grpc.StatusCode.OK] >= CONNECTION_COUNT // 2, counts
