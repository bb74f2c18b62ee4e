"""Commands wait for a standard stream on which another process has set O_NONBLOCK."""

import fcntl
import json
import os
import subprocess

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS

PIPE_BYTES = 4096
LENGTH_BYTES = 1 << 20


def create_small_pipe(nonblocking_index):
    descriptors = os.pipe()
    fcntl.fcntl(descriptors[0], fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    os.set_blocking(descriptors[nonblocking_index], False)
    return descriptors


def test_guest_waits_for_its_input_and_its_reader(shared_cluster):
    shared_cluster.create_vm("web", "r0h0")
    input_reader, input_writer = create_small_pipe(0)
    output_reader, output_writer = create_small_pipe(1)
    guest = subprocess.Popen([CUTOVER, "guest", "web"], stdin=input_reader, stdout=output_writer,
                             env=shared_cluster.environment)
    os.close(input_reader)
    os.close(output_writer)
    with open(output_reader) as replies, open(input_writer, "w") as requests:
        for _ in range(3):
            print(json.dumps({"op": "read_memory", "address": 0, "length": LENGTH_BYTES}),
                  file=requests, flush=True)
            assert len(json.loads(replies.readline())["hex"]) == 2 * LENGTH_BYTES
    assert guest.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(("stream", "arguments"), [("stdout", ["completion", "bash"]),
                                                   ("stderr", ["--" + "x" * 100_000])])
def test_output_is_complete(stream, arguments):
    expected = subprocess.run([CUTOVER, *arguments], capture_output=True, check=False)
    assert len(getattr(expected, stream)) > PIPE_BYTES
    reader, writer = create_small_pipe(1)
    process = subprocess.Popen([CUTOVER, *arguments], **{stream: writer})
    os.close(writer)
    with open(reader, "rb") as output:
        assert output.read() == getattr(expected, stream)
    assert process.wait(TIMEOUT_SECONDS) == expected.returncode
