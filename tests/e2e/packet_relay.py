"""Drops packets on the loopback interface of a test's own network namespace."""

import itertools
import re
import socket
import struct
import threading

from harness import run_program

# The starts of AttemptMessages in a packet without TLS: the kind, the VM and the epoch's tag. FINAL
# is a STATE_CHUNK whose data begins with VmState.is_final.
FINAL_PATTERN = re.compile(rb"\x08\x02\x11.{8}\x18.{1,24}\x48.{1,3}\x52.{1,3}\x08\x01", re.DOTALL)
ABORT_PATTERN = re.compile(rb"\x08\x05\x11.{8}\x18", re.DOTALL)
READY_PATTERN = re.compile(rb"\x08\x09\x11.{8}\x18", re.DOTALL)

ETHERNET_PROTOCOL_IP = 0x0800
# Marks the relay's own packets.
RELAYED_TTL = 7
# Offsets in a packet whose IP header has no options.
TTL, PROTOCOL, SOURCE, DESTINATION, PAYLOAD = 8, 9, slice(12, 16), slice(16, 20), slice(20, None)
CHECKSUMS = {socket.IPPROTO_UDP: slice(26, 28), socket.IPPROTO_TCP: slice(36, 38)}

table_numbers = itertools.count()


def add_drop_rules(*matches):
    """Drop what any of the nft expressions `matches` selects. Return the name of their table."""
    table = f"faults{next(table_numbers)}"
    rules = "".join(f"{match} drop\n" for match in matches)
    run_program(["nft", "-f", "-"], input_text=(
        f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"))
    return table


def delete_drop_rules(table):
    run_program(["nft", "delete", "table", "ip", table])


def fill_checksum(packet):
    """The loopback interface leaves the checksum of TCP and UDP incomplete."""
    field = CHECKSUMS[packet[PROTOCOL]]
    packet[field] = bytes(2)
    data = (packet[SOURCE] + packet[DESTINATION]
            + struct.pack("!HH", packet[PROTOCOL], len(packet[PAYLOAD])) + packet[PAYLOAD])
    total = int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF
    packet[field] = (0xFFFF - total).to_bytes(2, "big")


class HandoffRelay:
    """Interrupts the next handoff between two hosts once its destination is READY.

    It carries their UDP packets, and the packets to `etcd_addresses`, in the order in which they
    were sent: it captures each before a rule drops it, and sends a copy. So the result depends on
    no timing. From FINAL on, `etcd_addresses` are unreachable. READY and ABORT are lost, and from
    READY on so is every packet between the hosts.
    """

    def __init__(self, first_address, second_address, *etcd_addresses):
        self.addresses = {socket.inet_aton(first_address), socket.inet_aton(second_address)}
        self.etcd_addresses = list(map(socket.inet_aton, etcd_addresses))
        self.has_seen_final = False
        self.has_seen_ready = threading.Event()
        self.is_link_healed = self.is_etcd_healed = False
        # The capture would otherwise see several packets as one.
        run_program(["ip", "link", "set", "lo", "gso_max_segs", 1])
        self.capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM,
                                     socket.htons(ETHERNET_PROTOCOL_IP))
        self.capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        threading.Thread(target=self.relay_packets, daemon=True).start()
        pair = f"{{ {first_address}, {second_address} }}"
        add_drop_rules(f"ip ttl != {RELAYED_TTL} ip saddr {pair} ip daddr {pair} ip protocol udp",
                       *(f"ip ttl != {RELAYED_TTL} ip daddr {address} ip protocol tcp"
                         for address in etcd_addresses))

    def should_relay(self, packet):
        if packet[PROTOCOL] == socket.IPPROTO_TCP and packet[DESTINATION] in self.etcd_addresses:
            return self.is_etcd_healed or not self.has_seen_final
        if (packet[PROTOCOL] != socket.IPPROTO_UDP
                or {bytes(packet[SOURCE]), bytes(packet[DESTINATION])} != self.addresses):
            return False
        self.has_seen_final |= bool(FINAL_PATTERN.search(packet))
        if READY_PATTERN.search(packet):
            self.has_seen_ready.set()
        is_blocked = self.has_seen_ready.is_set() or (
            self.has_seen_final and ABORT_PATTERN.search(packet))
        return self.is_link_healed or not is_blocked

    def relay_packets(self):
        while True:
            packet = bytearray(self.capture.recv(1 << 17))
            if packet[TTL] != RELAYED_TTL and self.should_relay(packet):
                packet[TTL] = RELAYED_TTL
                fill_checksum(packet)
                self.sender.sendto(packet, (socket.inet_ntoa(packet[DESTINATION]), 0))
