"""What both clients report when a host refuses a call, or its connection breaks."""

import json


def test_vm_channels_follows_a_vm_that_moves_during_the_command(shared_cluster, proxied_fleet):
    shared_cluster.create_guest("web", "r0h0").call("allocate_port", remote="web")

    def move_vm_first(host, request, forward):
        if host == "r0h0":
            shared_cluster.run("migrate", "web", "--to", "r0h1")
        return forward(request)

    proxied_fleet.hooks["ListChannels"] = move_vm_first
    channel, = json.loads(proxied_fleet.run("vm", "channels", "web", "--json").stdout)
    assert (channel["port"], channel["remote_host"]) == (1, "r0h1")
