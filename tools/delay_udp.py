#!/usr/bin/env python3
"""Run a command in a network namespace of its own, whose UDP packets have a round-trip time.

It needs nft but not netem, and polls on one core. It first prints the round trip of a bare echo.
"""

import argparse
import collections
import multiprocessing
import os
import socket
import statistics
import subprocess
import sys
import time

ETHERNET_PROTOCOL_IP = 0x0800
# Marks the packets that have been delayed.
DELAYED_TTL = 7
# Offsets in a packet whose IP header has no options.
TTL, PROTOCOL, DESTINATION, UDP_CHECKSUM = 8, 9, slice(16, 20), slice(26, 28)
DROP_RULE = f"""table ip delay {{ chain input {{ type filter hook input priority 0
ip ttl != {DELAYED_TTL} ip protocol udp drop; }}; }}"""


def relay_packets(capture: socket.socket, delay_seconds: float) -> None:
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    queue: collections.deque[tuple[float, bytearray]] = collections.deque()
    while True:
        now = time.monotonic()
        while queue and queue[0][0] <= now:
            packet = queue.popleft()[1]
            sender.sendto(packet, (socket.inet_ntoa(packet[DESTINATION]), 0))
        try:
            packet = bytearray(capture.recv(1 << 16, socket.MSG_DONTWAIT))
        except BlockingIOError:
            continue
        if packet[PROTOCOL] == socket.IPPROTO_UDP and packet[TTL] != DELAYED_TTL:
            packet[TTL] = DELAYED_TTL
            packet[UDP_CHECKSUM] = bytes(2)
            queue.append((now + delay_seconds, packet))


def measure_round_trip_seconds() -> float:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as echo:
        echo.bind(("127.0.0.1", 0))
        durations = []
        for _ in range(500):
            start_time = time.monotonic()
            echo.sendto(bytes(4096), echo.getsockname())
            echo.recv(4096)
            durations.append(time.monotonic() - start_time)
    return 2 * statistics.median(durations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("round_trip_us", type=int)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, __file__,
                              "--in-namespace", *sys.argv[1:]])
    # The capture would otherwise see several packets as one.
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
    subprocess.run(["nft", "-f", "-"], input=DROP_RULE, text=True, check=True)
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETHERNET_PROTOCOL_IP))
    capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    multiprocessing.Process(target=relay_packets, args=(capture, arguments.round_trip_us / 2e6),
                            daemon=True).start()
    print(f"bare round trip: {measure_round_trip_seconds() * 1e6:.0f} us", flush=True)
    return subprocess.run(arguments.command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
