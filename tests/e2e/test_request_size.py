"""No request above the API's limit takes more memory than its host can spare."""

import time

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, is_running, read_memory
from limits_harness import MEASUREMENT_LIFETIME_SECONDS, limit_memory
from test_late_commands import open_channel


@pytest.mark.parametrize("compression", ["NoCompression", "Gzip", "Deflate"])
def test_host_survives_a_request_larger_than_its_memory(cluster, compression):
    resident = cluster.create_guest("resident", "r0h0")
    contents = fill_memory(resident, 1)
    with open_channel(cluster, "r0h0") as channel, \
            limit_memory(cluster.get_pid("r0h0"), "RLIMIT_DATA", 256):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        call = channel.unary_unary("/cutover.v1.Cutover/CallGuest").future(
            bytes(384 * MEBIBYTE), timeout=TIMEOUT_SECONDS,
            compression=grpc.Compression[compression])
        # Above its quota, gRPC resets the call or closes the connection.
        assert call.code().name in (("RESOURCE_EXHAUSTED", "UNAVAILABLE")
                                    if compression == "NoCompression" else ("UNIMPLEMENTED",))
    assert is_running(cluster.get_pid("r0h0"))
    assert read_memory(resident, len(contents)) == contents
