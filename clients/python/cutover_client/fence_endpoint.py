"""Chooses the host that serves a fence."""

import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from cutover.v1 import api_pb2

from cutover_client.connection import Connection, CutoverError

PROBE_TIMEOUT_SECONDS = 5.0
HOST_STARTING_MESSAGE = "the host is starting"


def select_fence_endpoint(connection: Connection, host_records: Iterable[Any]) -> str | None:
    """Returns the address of a host of the newest version that answers, or None for any host.

    Each version checks more signs of life than the last, and the first copy of a request to finish
    decides.
    """
    addresses_by_version = defaultdict(list)
    for record in host_records:
        if not record.info.is_fenced:
            version = tuple(map(int, re.findall(r"\d+", record.info.version)))
            addresses_by_version[version].append(record.info.api_address)
    if len(addresses_by_version) <= 1:
        return None
    for version in sorted(addresses_by_version, reverse=True):
        refusal = None
        for address, reply in connection.call_each_host(
            addresses_by_version[version],
            "Cutover/GetLogSegment",
            api_pb2.GetLogSegmentRequest(),
            api_pb2.GetLogSegmentReply,
            PROBE_TIMEOUT_SECONDS,
        ):
            if not isinstance(reply, CutoverError):
                return address
            # A daemon that is starting may be waiting for this fence.
            if reply.is_answer and str(reply) != HOST_STARTING_MESSAGE:
                refusal = reply
        # A host that refuses for now is no reason for a weaker check.
        if refusal is not None:
            raise refusal
    raise CutoverError("UNAVAILABLE", "no host can serve the fence")
