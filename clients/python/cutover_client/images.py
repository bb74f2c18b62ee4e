"""Reads the image of a native guest, and sends one that is too large for a single request."""

import struct
from pathlib import Path

from cutover.v1 import api_pb2

from cutover_client.connection import Connection

MAX_IMAGE_BYTES = 256 << 20
MAX_PART_BYTES = 4000 << 10
ELF64_MAGIC = b"\x7fELF\x02"
# The name and version in the note of an image for version 1 of the guest ABI.
FIRST_ABI_NOTE = b"Cutover\0\1\0\0\0"
# e_phoff and e_phnum.
ELF_HEADER = struct.Struct("<32xQ16xH")
# p_offset and p_filesz.
PROGRAM_HEADER = struct.Struct("<8xQ16xQ16x")


def find_segments_end(prefix: bytes) -> int:
    """Returns the offset at which the last segment ends, or 0 if `prefix` lacks the headers."""
    if not prefix.startswith(ELF64_MAGIC) or len(prefix) < ELF_HEADER.size:
        return 0
    table_offset, header_count = ELF_HEADER.unpack_from(prefix)
    table_end = table_offset + header_count * PROGRAM_HEADER.size
    if table_end > len(prefix):
        return 0
    return max(map(sum, PROGRAM_HEADER.iter_unpack(prefix[table_offset:table_end])), default=0)


def read_image(path: Path) -> bytes:
    """Returns the part of the file that a host needs. Symbols follow the segments."""
    with path.open("rb") as file:
        prefix = file.read(MAX_PART_BYTES)
        end = find_segments_end(prefix)
        if end > MAX_IMAGE_BYTES:
            raise ValueError(f"the segments of image {path} take {end} bytes; the limit is "
                             f"{MAX_IMAGE_BYTES >> 20} MiB")
        return prefix + file.read(max(end - len(prefix), 0))


def is_recent_image(image: bytes) -> bool:
    """Returns True if a host of 0.6.0 would refuse `image`."""
    return len(image) > MAX_PART_BYTES or bool(image) and FIRST_ABI_NOTE not in image


def upload_image(connection: Connection, address: str, vm_id: int, image: bytes) -> None:
    for offset in range(0, len(image), MAX_PART_BYTES):
        request = api_pb2.UploadImageRequest(vm_id=vm_id, size_bytes=len(image), offset=offset,
                                             data=image[offset:offset + MAX_PART_BYTES])
        connection.call_host(address, "Cutover/UploadImage", request, api_pb2.UploadImageReply,
                             connection.timeout_seconds)
