"""A native guest streams grant accesses while it moves over a slow link, in a network namespace."""

import json
import os
import sys
import time

import pytest

from harness import Cluster, run_program
from native_harness import create_native_vm, needs_x86_64, wait_for_output
from test_path_faults import NAMESPACE_COMMAND

SINK_COUNT = 32
MAX_ATTEMPT_COUNT = 4
# What the link to the destination carries in 120 ms.
MAX_FINAL_BYTES = 1_500_000


def limit_rates(cluster, rates_by_host):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, (host, rate) in enumerate(rates_by_host.items(), 1):
        port = cluster.get_addresses(host)["peer_address"].rsplit(":", 1)[1]
        commands += [f"class add dev lo parent 1: classid 1:{index} htb rate {rate} burst 128k",
                     f"qdisc add dev lo parent 1:{index} bfifo limit 512k",
                     f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff "
                     f"flowid 1:{index}"]
    run_program(["tc", "-batch", "-"], input_text="\n".join(commands) + "\n")


def print_move_result(directory, mode):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_program(["ip", "link", "set", "lo", "up", "mtu", 9000])
    with Cluster(directory) as cluster:
        cluster.start("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1)
        for index in range(SINK_COUNT):
            create_native_vm(cluster, f"sink{index}", "write-streamer", "sink", host="r1h0")
        create_native_vm(cluster, "streamer", "write-streamer", mode, SINK_COUNT, memory="8MiB")
        wait_for_output(cluster, "streamer", "streaming")
        limit_rates(cluster, {"r0h1": "100mbit", "r1h0": "200mbit"})
        # A writer outruns the link to its sinks, so its send logs fill.
        time.sleep(2)
        # A handoff may time out on a busy machine.
        for _ in range(MAX_ATTEMPT_COUNT):
            attempt = json.loads(cluster.run("migrate", "streamer", "--to", "r0h1", "--json",
                                             expected_status=None).stdout.splitlines()[-1])
            if attempt["moved"]:
                break
        held_count = cluster.read_metrics("r0h0")["cutover_send_log_full_total"]
        print(json.dumps({**attempt, "held_count": held_count}))


@needs_x86_64
@pytest.mark.parametrize("mode", ["writer", "reader"])
def test_streaming_guest_moves_with_a_small_final_and_no_held_call(tmp_path, mode):
    result = json.loads(
        run_program([*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path, mode]).stdout)
    # A call that its stream refuses holds the guest's calls to every other VM.
    assert result["held_count"] == 0
    assert result["moved"], result
    assert result["attempt"]["final_bytes"] < MAX_FINAL_BYTES


if __name__ == "__main__" and os.getpid() == 1:
    print_move_result(*sys.argv[1:])
