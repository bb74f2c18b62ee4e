"""Images that are too large for one request."""

import re
import struct

import pytest

from native_harness import (GUEST_DIRECTORY, create_native_vm, move_vms, needs_x86_64,
                            wait_for_success)

pytestmark = needs_x86_64

MAX_IMAGE_BYTES = 256 << 20
PROGRAM_HEADER = struct.Struct("<IIQQQQQQ")
PT_LOAD = 1
PT_GNU_STACK = 0x6474E551
SEGMENT_ADDRESS = 16 << 20
SEGMENT_OFFSET = 2 << 20


@pytest.fixture
def client(api, shared_cluster):
    with api.Client(shared_cluster.directory) as instance:
        yield instance


def write_image(path, size_bytes):
    """Give memory-checker a segment that ends at `size_bytes`, with its offset in each MiB."""
    image = bytearray((GUEST_DIRECTORY / "memory-checker").read_bytes())
    table_offset, header_count = struct.unpack_from("<Q16xH", image, 32)
    offset, = (offset for index in range(header_count)
               for offset in [table_offset + index * PROGRAM_HEADER.size]
               if PROGRAM_HEADER.unpack_from(image, offset)[0] == PT_GNU_STACK)
    segment_bytes = size_bytes - SEGMENT_OFFSET
    PROGRAM_HEADER.pack_into(image, offset, PT_LOAD, 4, SEGMENT_OFFSET, SEGMENT_ADDRESS, 0,
                             segment_bytes, segment_bytes, 4096)
    with path.open("wb") as file:
        file.write(image)
        for offset in range((1 << 20) - 8, segment_bytes, 1 << 20):
            file.seek(SEGMENT_OFFSET + offset)
            file.write(struct.pack("<Q", offset))
        # Symbols do not count.
        file.truncate(size_bytes + (1 << 20))
    return ["segment", str(SEGMENT_ADDRESS), str(segment_bytes)]


def test_largest_image_loads_and_moves(shared_cluster, tmp_path):
    arguments = write_image(tmp_path / "image", MAX_IMAGE_BYTES)
    create_native_vm(shared_cluster, "large", tmp_path / "image", *arguments, memory="272MiB")
    assert wait_for_success(shared_cluster, "large") == "passed\n"
    move_vms(shared_cluster, ["large"], 1)


def test_python_uploads_an_image_to_the_host_that_placement_chose(shared_cluster, client, tmp_path):
    arguments = write_image(tmp_path / "image", 11 << 20)
    client.create_vm("large", memory_bytes=32 << 20, image=tmp_path / "image", arguments=arguments)
    assert wait_for_success(shared_cluster, "large") == "passed\n"


def test_larger_image_is_refused(shared_cluster, client, tmp_path):
    write_image(tmp_path / "image", MAX_IMAGE_BYTES + 1)
    message = f"take {MAX_IMAGE_BYTES + 1} bytes; the limit is 256 ?MiB"
    with pytest.raises(ValueError, match=message):
        client.create_vm("large", memory_bytes=512 << 20, image=tmp_path / "image")
    result = create_native_vm(shared_cluster, "large", tmp_path / "image", expected_status=2)
    assert re.search(message, result.stderr)
