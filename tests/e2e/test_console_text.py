"""`vm console --json` keeps the characters that a read of the console splits."""

import json

import pytest


@pytest.mark.parametrize("read_size", [1, 2, 3])
def test_json_output_joins_split_characters(shared_cluster, proxied_fleet, read_size):
    messages = proxied_fleet.messages
    output = "a\u00e9\u65e5\U0001f600b".encode() + b"\xffc\xe6\x97"

    def read_console(_host, request, _forward):
        offset = messages.ReadConsoleRequest.FromString(request).offset
        return messages.ReadConsoleReply(
            offset=offset, data=output[offset:offset + read_size],
            exit={} if offset + read_size >= len(output) else None).SerializeToString()

    proxied_fleet.hooks["ReadConsole"] = read_console
    shared_cluster.create_vm("web", "r0h0")
    lines = proxied_fleet.run("vm", "console", "web", "--json").stdout.splitlines()
    assert "".join(json.loads(line)["text"] for line in lines) == output.decode(errors="replace")
