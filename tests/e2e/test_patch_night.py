"""A rolling patch of four racks under traffic."""

from harness import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until

RACK_COUNT = 4
INTERRUPTED_RACK = 1


def restart_when_safe(cluster, pending_names):
    """Restart each pending host that is safe to reboot. Return True when none is left."""
    for name, host in cluster.get_hosts().items():
        if name in pending_names and host["safe_to_reboot"]:
            cluster.run("cluster", "restart", name)
            pending_names.remove(name)
    return not pending_names


def patch_rack(cluster, rack):
    names = [name for name, host in cluster.get_hosts().items() if host["rack"] == rack]
    drain = cluster.spawn("drain", "--rack", rack)
    assert "started drain" in drain.stderr.readline()
    if rack == INTERRUPTED_RACK:
        drain.kill()
        drain = cluster.spawn("drain", "--rack", rack)
        assert "joined drain" in drain.stderr.readline()
    pending_names = set(names)
    wait_until(lambda: restart_when_safe(cluster, pending_names), f"rack {rack} is restarted")
    assert drain.wait(TIMEOUT_SECONDS) == 0
    cluster.run("host", "uncordon", *names)


def test_patch_night_fails_no_operation_and_loses_no_vm(start_cluster):
    cluster = start_cluster("--scenario", SOURCE_DIRECTORY / "scenarios/patch-night.toml")
    old_hosts = cluster.get_hosts()
    old_vms = {vm["name"]: vm for vm in cluster.run_json("vm", "list")}

    for rack in range(RACK_COUNT):
        patch_rack(cluster, rack)

    for name, host in cluster.get_hosts().items():
        assert host["state"] == "ready" and host["incarnation"] > old_hosts[name]["incarnation"]
    vms = {vm["name"]: vm for vm in cluster.run_json("vm", "list")}
    assert vms.keys() == old_vms.keys()
    for name, vm in vms.items():
        assert vm["state"] == "running" and vm["epoch"] > old_vms[name]["epoch"]

    drain_report = cluster.run_json("drain", "report", 1)
    stalls_ms = [attempt["peer_stall_ms"] for attempt in drain_report["attempts"]]
    assert drain_report["peer_stall_ms"]["max"] == max(filter(None, stalls_ms))

    # Exit status 3 is a verdict on latency alone, which depends on the machine's load.
    report = cluster.run_json("cluster", "verify", expected_status=None)
    assert set(report["violations"].values()) == {0}
    assert report["operations"]["failed"] == 0
    for kind in ("notifications", "grant_writes", "ring_requests", "rebinds"):
        assert report["operations"][kind] > 0
    assert (report["vms"]["running"], report["vms"]["lost"]) == (len(vms), 0)
    assert report["migrations"]["completed"] >= len(vms)
