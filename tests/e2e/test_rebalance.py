"""`vm create` without a host, `rebalance`, and drains of a full fleet."""

import collections
import signal

from harness import MEBIBYTE, open_channel, wait_until


def count_vms(cluster):
    return collections.Counter(vm["host"] for vm in cluster.run_json("vm", "list"))


def get_hosts_by_vm(cluster):
    return {vm["name"]: vm["host"] for vm in cluster.run_json("vm", "list")}


def create_vms_at_once(cluster, prefix, count, *arguments):
    creations = [cluster.spawn("vm", "create", f"{prefix}{index}", "--memory", "1MiB", *arguments)
                 for index in range(count)]
    return [creation.wait() for creation in creations]


def wait_for_reports(cluster):
    def count_published_vms():
        plan = cluster.run("drain", "--rack", 0, "--rack", 1, "--dry-run", "--json",
                           expected_status=1)
        return plan.stdout.count('"vm"')

    vm_count = sum(count_vms(cluster).values())
    wait_until(lambda: count_published_vms() == vm_count, "each host has published its VMs")


def test_concurrent_creations_spread_over_the_uncordoned_hosts(shared_cluster):
    shared_cluster.run("host", "cordon", "r0h0")
    assert create_vms_at_once(shared_cluster, "web", 30) == [0] * 30
    counts = count_vms(shared_cluster)
    assert set(counts) == {"r0h1", "r1h0", "r1h1"}
    assert max(counts.values()) <= 20


def test_concurrent_creations_honor_their_groups(shared_cluster):
    cluster = shared_cluster
    assert create_vms_at_once(cluster, "shop", 6, "--affinity-group", "shop") == [0] * 6
    assert len(count_vms(cluster)) == 1
    statuses = create_vms_at_once(cluster, "web", 5, "--anti-affinity-group", "web")
    assert sorted(statuses) == [0, 0, 0, 0, 1]
    assert create_vms_at_once(cluster, "db", 2, "--anti-affinity-group", "db",
                              "--anti-affinity-scope", "rack") == [0, 0]
    hosts = get_hosts_by_vm(cluster)
    assert hosts["db0"][:2] != hosts["db1"][:2]
    result = cluster.run("vm", "create", "huge", "--memory", "512GiB", expected_status=1)
    assert "4 with too little memory" in result.stderr
    cluster.run("vm", "create", "db0", "--memory", "1MiB", expected_status=2)


def test_rebalance_evens_the_hosts_and_keeps_groups(shared_cluster):
    cluster = shared_cluster
    create_vms_at_once(cluster, "web", 8, "--host", "r0h0")
    create_vms_at_once(cluster, "shop", 3, "--host", "r0h0", "--affinity-group", "shop")
    create_vms_at_once(cluster, "db", 1, "--host", "r0h1")
    wait_for_reports(cluster)

    plan = cluster.run_json("rebalance", "--dry-run")
    assert [move["state"] for move in plan["moves"]] == ["planned"] * 8
    assert count_vms(cluster)["r0h0"] == 11
    result = cluster.run_json("rebalance")
    assert [move["state"] for move in result["moves"]] == ["moved"] * 8
    assert result["after"]["min"] == result["after"]["max"] < result["before"]["max"]
    assert sorted(count_vms(cluster).values()) == [3] * 4
    hosts = get_hosts_by_vm(cluster)
    assert hosts["shop0"] == hosts["shop1"] == hosts["shop2"]
    assert cluster.run_json("rebalance")["moves"] == []


def test_placement_leaves_out_a_host_that_does_not_answer(api, cluster):
    cluster.send_signal("r1h1", signal.SIGSTOP)
    with api.Client(cluster.directory) as client:
        for index in range(6):
            client.create_vm(f"web{index}", "r0h0", MEBIBYTE)
        for index in range(3):
            assert client.create_vm(f"db{index}", memory_bytes=MEBIBYTE).host in ("r0h1", "r1h0")
        wait_for_reports(cluster)
        result = client.rebalance()
    assert result.unreachable_hosts == ("r1h1",)
    assert count_vms(cluster) == {"r0h0": 3, "r0h1": 3, "r1h0": 3}


def test_drain_keeps_peers_together_and_makes_room(start_cluster):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 3, "--directory-members", 1)
    guests = [cluster.create_guest(f"web{index}", "r0h0", "16GiB") for index in range(4)]
    for first, second in ((0, 3), (1, 2)):
        open_channel(guests[first], f"web{first}", guests[second], f"web{second}")
    cluster.create_vm("large", "r0h1", "64GiB")
    for host in ("r1h0", "r1h1", "r1h2"):
        for index, memory in enumerate(("192GiB", "8GiB", "8GiB")):
            cluster.create_vm(f"{host}-{index}", host, memory)
    wait_for_reports(cluster)

    def plan_moves():
        moves = cluster.run_json("drain", "--rack", 0, "--dry-run")["moves"]
        return {move["vm"]: move for move in moves}

    def are_peers_together():
        moves = plan_moves()
        return moves["web0"]["destination"] == moves["web3"]["destination"]

    wait_until(are_peers_together, "the plan keeps the peers together")
    assert sum("makes_room_for" in move for move in plan_moves().values()) == 2
    drain = cluster.run_json("drain", "--rack", 0)
    assert drain["progress"]["moved_vm_count"] == 5
    assert drain["progress"]["failed_attempt_count"] == 0
    hosts = get_hosts_by_vm(cluster)
    assert (hosts["web0"], hosts["web1"]) == (hosts["web3"], hosts["web2"])

    result = cluster.run("drain", "r1h0", "r1h1", "--detach")
    assert "the drain does not fit" in result.stderr
