"""Kills, pauses and partitions. Use it only in the run's own network namespace."""

import contextlib
import http.client
import json
import os
import re
import signal
import time

from api import DelayingProxy, deliver_copies
from harness import is_running, run_program, wait_until
from history import record_fault
from native_guests import list_runners
from resource_limits import exhaust_descriptors, restrict_memory


def check_running(run, node):
    if not is_running(run.cluster.get_pid(node)):
        run.history.add_failure(f"{node} exited by itself: {run.cluster.read_log(node)[-500:]}")


@contextlib.contextmanager
def record_kill(run, node, kind="kill"):
    """Kill `node`, and restart it after the block. The caller holds its lock."""
    check_running(run, node)
    runners = list_runners(run.cluster.get_pid(node))
    with record_fault(run, kind, [node]) as fault:
        with contextlib.suppress(ProcessLookupError):
            run.cluster.kill(node)
        fault.exit_time = run.history.get_time()
        wait_until(lambda: not any(map(is_running, runners)), f"the runners of {node} have exited")
        yield
        restart = run.record_command("cluster", "restart", node)
        assert restart.exit_status == 0, restart.message


def kill_and_restart(run, node, kind, down_seconds, record_fence=None):
    """`record_fence` is like Run.record_command."""
    with record_kill(run, node, kind):
        time.sleep(down_seconds)
        if record_fence:
            record_fence("host", "fence", node)
            time.sleep(down_seconds)


def wait_until_serving(run, host):
    def is_serving():
        assert is_running(run.cluster.get_pid(host)), f"{host} has exited"
        hosts = run.run_command("host", "list", host)[1]
        return hosts and hosts[0]["state"] in ("ready", "cordoned")

    wait_until(is_serving, f"{host} serves its API")


def list_sockets(run, node):
    return list_process_sockets(run.cluster.get_pid(node))


def list_process_sockets(pid):
    """Return the local ports of the sockets of process `pid`, and those of them that listen."""
    owner = f"pid={pid},"
    rows = [line.split() for line in run_program(["ss", "-Htuanp"]).stdout.splitlines()
            if owner in line]
    return ({int(row[4].rsplit(":", 1)[1]) for row in rows},
            {int(row[4].rsplit(":", 1)[1]) for row in rows if row[1] == "LISTEN"})


def get_port(run, host, key):
    def find_port():
        # The addresses are absent while the host restarts.
        with contextlib.suppress(FileNotFoundError):
            return int(re.search(r":(\d+)", run.cluster.get_addresses(host)[key]).group(1))

    return wait_until(find_port, f"{host} has published its {key}")


def format_set(numbers):
    # No packet has port 1 or length 1. It keeps the set of a dead node from being empty.
    return "{" + ", ".join(map(str, sorted({1, *numbers}))) + "}"


def build_partition_rules(run, senders, receivers, is_one_way):
    """Drop packets from `senders` to `receivers`, and unless `is_one_way`, back.

    A new TCP connection cannot be attributed to a process, so the receivers accept none from any
    node. Clients still reach each host's API and metrics.
    """
    sides = []
    for nodes in (senders, receivers):
        sockets = [list_sockets(run, node) for node in nodes]
        client_ports = {get_port(run, node, key) for node in nodes if node in run.all_hosts
                        for key in ("api_address", "metrics_url")}
        sides.append([format_set(set().union(*column) - client_ports)
                      for column in zip(*sockets)])
    rules = []
    for (source_ports, _), (ports, listeners) in [sides] if is_one_way else [sides, sides[::-1]]:
        rules += [f"meta l4proto {{tcp, udp}} th sport {source_ports} th dport {ports} drop",
                  f"tcp dport {listeners} tcp flags syn drop"]
    return rules


@contextlib.contextmanager
def apply_rules(run, kind, nodes, rules, detail="", hook="input"):
    table = f"ip fault{next(run.id_counter)}"
    with record_fault(run, kind, nodes, detail) as fault:
        run_program(["nft", "-f", "-"], input_text="\n".join([
            f"table {table} {{", f"chain {hook} {{", f"type filter hook {hook} priority 0;",
            *rules, "}", "}", ""]))
        try:
            yield fault
        finally:
            run_program(["nft", "delete", "table", *table.split()])


def choose_duration(rng):
    """Return seconds on either side of each of the protocol's timeouts."""
    return rng.choice((0.03, 0.1, 0.3, 0.7, 1.5, 2.5)) * rng.uniform(0.7, 1.3)


def kill_node(run, rng, node):
    with run.node_locks[node]:
        kill_and_restart(run, node, "kill", choose_duration(rng) / 2,
                         run.record_command if node in run.hosts and rng.random() < 0.5 else None)


def delay_fence(run, rng, host):
    """Deliver a copy of the fence of one incarnation while the next one is paused."""
    copies = []
    with run.node_locks[host], DelayingProxy(run, rng) as proxy:
        kill_and_restart(run, host, "kill", 0.05,
                         lambda *arguments: copies.extend(proxy.record_command(*arguments)[1]))
        with record_fault(run, "pause", [host]), stop_process(run, host):
            deliver_copies(run, rng.choice(run.spare_hosts), copies)
        # A host that the copy has fenced exits, and the rest of the run needs it.
        _, hosts = run.run_command("host", "list", host)
        if hosts and hosts[0]["state"] == "fenced":
            run.history.add_failure(f"a late copy fenced the next incarnation of {host}")
            kill_and_restart(run, host, "kill", 0)


@contextlib.contextmanager
def stop_process(run, node):
    """Stop `node`, and every second time its runners too, as a pause of its machine does."""
    # No wait for the stop, since a concurrent fault can continue the node.
    os.kill(run.cluster.get_pid(node), signal.SIGSTOP)
    runners = list_runners(run.cluster.get_pid(node)) if next(run.pause_counter) % 2 else []
    signal_runners(runners, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_runners(runners, signal.SIGCONT)
        run.cluster.send_signal(node, signal.SIGCONT)


def signal_runners(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def pause_nodes(run, rng, *nodes):
    with contextlib.ExitStack() as stack:
        for node in sorted(nodes):
            stack.enter_context(run.node_locks[node])
        stack.enter_context(record_fault(run, "pause", nodes))
        for node in nodes:
            stack.enter_context(stop_process(run, node))
        time.sleep(choose_duration(rng))


def partition_nodes(run, rng, kind, nodes, others):
    """Separate `nodes` from `others` in both directions, or in a random one."""
    is_one_way = rng.random() < 0.5
    senders, receivers = rng.sample([nodes, others], 2)
    rules = build_partition_rules(run, senders, receivers, is_one_way)
    detail = f"{' '.join(senders)} {'->' if is_one_way else '<->'} {' '.join(receivers)}"
    with apply_rules(run, kind, nodes + others if kind == "link_partition" else nodes, rules,
                     detail):
        time.sleep(choose_duration(rng))


def isolate_node(run, rng, node):
    others = [other for other in run.all_hosts + run.members if other != node]
    partition_nodes(run, rng, "isolation", [node], others)


def partition_link(run, rng, host):
    other = rng.choice([other for other in run.hosts if other != host])
    partition_nodes(run, rng, "link_partition", [host], [other])


def partition_directory(run, rng, host):
    partition_nodes(run, rng, "directory_partition", [host], run.members)


def discard_api_replies(run, rng, host):
    """Calls take effect but their replies are lost, so clients have to repeat them."""
    action = rng.choice(("drop", "reject with tcp reset"))
    rule = f"tcp sport {get_port(run, host, 'api_address')} {action}"
    with apply_rules(run, "api_partition", [host], [rule], action):
        time.sleep(choose_duration(rng) / 2)


def pause_directory(run, rng, _):
    pause_nodes(run, rng, *run.members)


def build_loss_rules(run, rng, host):
    """Drop a share of the packets of `host`, to other hosts and perhaps to etcd."""
    port = get_port(run, host, "peer_address")
    # Packets are encrypted, but dropping some lengths drops every copy of some message types.
    lengths = format_set(rng.sample(range(64, 256), rng.choice((20, 40, 60))))
    selector = f"ip length {lengths}" if run.transport == "udp" and rng.random() < 0.7 else (
        f"numgen random mod 100 < {rng.choice((10, 30, 50))}")
    rules = [f"{run.transport} {side} {port} {selector} drop" for side in ("sport", "dport")]
    if rng.random() < 0.5:
        listeners = set().union(*(list_sockets(run, member)[1] for member in run.members))
        rules.append(f"tcp sport {format_set(list_sockets(run, host)[0])} "
                     f"tcp dport {format_set(listeners)} numgen random mod 100 < 40 drop")
    return rules


def interrupt_handoff(run, rng, host):
    """Lengthen the handoffs of `host` with packet loss, and add a fault to a side of one."""
    with apply_rules(run, "packet_loss", [host], build_loss_rules(run, rng, host)):
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            if has_copy(run, host, "sealed", "settling"):
                others = [other for other in run.hosts if other != host and rng.random() < 0.5]
                target = next((other for other in others
                               if has_copy(run, other, "sealed", "settling", "incoming")), host)
                with record_fault(run, "handoff_trigger", [target]):
                    rng.choice((kill_node, kill_node, pause_nodes, isolate_node))(run, rng, target)
                return
            time.sleep(0.005)


@contextlib.contextmanager
def shape_packets(run, kind, host, selector, rate, queue_length):
    class_id = f"1:{next(run.id_counter) % 0xffff + 1:x}"
    tc_class = ["dev", "lo", "parent", "1:", "classid", class_id]
    run_program(["tc", "class", "add", *tc_class, "htb", "rate", rate, "burst", 1, "cburst", 1])
    run_program(["tc", "qdisc", "add", "dev", "lo", "parent", class_id, "pfifo", "limit",
                 queue_length])
    with apply_rules(run, kind, [host], [f"{selector} meta priority set {class_id}"],
                     hook="output") as fault:
        yield
        queue, = json.loads(run_program(
            ["tc", "-s", "-j", "qdisc", "show", "dev", "lo", "parent", class_id]).stdout)
        fault.detail = f"{rate}: {queue['packets']} sent, {queue['drops']} dropped"
    run_program(["tc", "class", "delete", *tc_class])


def congest_link(run, rng, host):
    """Send all or a share of a host's packets through a slow queue, which drops or reorders."""
    host = rng.choice([vm.host for vm in run.get_live_vms() if vm.host] or [host])
    kind, percent = rng.choice((("congestion", 100), ("reordering", 10), ("reordering", 40)))
    rate = f"{rng.choice((1, 3, 10)) * percent}kbit"
    selector = (f"{run.transport} sport {get_port(run, host, 'peer_address')} "
                f"numgen random mod 100 <= {percent - 1}")
    with shape_packets(run, kind, host, selector, rate, 4):
        time.sleep(1 + choose_duration(rng))


def shape_directory_replies(run, host, rate):
    """Delay what etcd sends to `host` on its present connections, in order."""
    listeners = set().union(*(list_sockets(run, member)[1] for member in run.members))
    # Bare acknowledgments pass, so that the host's requests do.
    selector = (f"tcp sport {format_set(listeners)} "
                f"tcp dport {format_set(list_sockets(run, host)[0])} ip length > 64")
    return shape_packets(run, "directory_partition", host, selector, rate, 1000)


def slow_directory_replies(run, rng, host, duration_seconds=None):
    with shape_directory_replies(run, host, f"{rng.choice((1, 2, 4))}kbit"):
        time.sleep(duration_seconds or 1 + choose_duration(rng))


def limit_descriptors(run, rng, host):
    with run.node_locks[host], exhaust_descriptors(run, host, rng.choice((0, 2, 8, 20))):
        time.sleep(choose_duration(rng))


def limit_memory(run, rng, host):
    """The choices lie on both sides of the 64 MiB that a host keeps free."""
    with run.node_locks[host], restrict_memory(run, host, rng.choice((12, 24, 48, 70, 80))):
        time.sleep(1 + choose_duration(rng))


def has_copy(run, host, *residencies):
    try:
        metrics = run.cluster.read_metrics(host)
    except (OSError, http.client.HTTPException):
        return False
    return any(metrics.get(f'cutover_vms{{residency="{residency}"}}') for residency in residencies)


HOST_FAULTS = {kill_node: 2, pause_nodes: 2, isolate_node: 2, partition_link: 3,
               partition_directory: 1, discard_api_replies: 2, pause_directory: 1,
               interrupt_handoff: 8, congest_link: 4, delay_fence: 2, slow_directory_replies: 2,
               limit_descriptors: 2, limit_memory: 2}
MEMBER_FAULTS = (kill_node, pause_nodes, isolate_node)


def inject_faults(run, rng):
    while not run.stop_faults.wait(rng.uniform(0.2, 2.5)):
        if rng.random() < 0.2:
            rng.choice(MEMBER_FAULTS)(run, rng, rng.choice(run.members))
        else:
            inject, = rng.choices(list(HOST_FAULTS), list(HOST_FAULTS.values()))
            inject(run, rng, rng.choice(run.hosts))


def reset_waiting_calls(run, rng, host):
    """Break the connections of the requests that `host` holds while it is cut off from etcd."""
    rule = f"tcp sport {get_port(run, host, 'api_address')} reject with tcp reset"
    with apply_rules(run, "directory_partition", [host],
                     build_partition_rules(run, [host], run.members, False)):
        time.sleep(rng.uniform(0.2, 0.6))
        with apply_rules(run, "api_partition", [host], [rule]):
            time.sleep(0.6)
        time.sleep(choose_duration(rng))


SPARE_HOST_FAULTS = (pause_nodes, pause_nodes, isolate_node, partition_directory,
                     discard_api_replies, reset_waiting_calls, reset_waiting_calls)


def inject_spare_host_faults(run, rng):
    while not run.stop_faults.wait(rng.uniform(0.2, 1.5)):
        rng.choice(SPARE_HOST_FAULTS)(run, rng, rng.choice(run.spare_hosts))


def is_safe_to_reboot(run, host):
    hosts = run.record_command("host", "list", host).result
    return bool(hosts) and hosts[0]["safe_to_reboot"]


def reboot_if_safe(run, host):
    """Kill and restart `host` at once if it reports safe_to_reboot, and return whether it did."""
    with run.node_locks[host]:
        if not is_safe_to_reboot(run, host):
            return False
        kill_and_restart(run, host, "safe_reboot", 0)
        return True


def terminate_and_restart(run, host):
    """SIGTERM makes a host drain itself and exit, which may lose nothing either."""
    with run.node_locks[host], record_fault(run, "safe_reboot", [host], "SIGTERM") as fault:
        check_running(run, host)
        run.cluster.send_signal(host, signal.SIGTERM)
        run.cluster.wait_for_exit(host)
        fault.exit_time = run.history.get_time()
        run.cluster.run("cluster", "restart", host)


def retry_command(run, *arguments):
    wait_until(lambda: run.record_command(*arguments).exit_status == 0, f"{arguments} succeeds")


def repeat_erased_drain(run, host):
    if run.has_restored:
        run.record_command("drain", host, "--detach")
        time.sleep(0.2)


def patch_host(run, rng, host):
    choice = rng.random()
    if choice < 0.2:
        terminate_and_restart(run, host)
    else:
        retry_command(run, "drain", host, "--detach")
        if choice < 0.4:
            run.record_command("drain", rng.choice(("pause", "cancel")))
            run.record_command("drain", "resume")
            retry_command(run, "drain", host, "--detach")
        elif choice < 0.7:
            run.record_command("drain", host)
        wait_until(lambda: reboot_if_safe(run, host) or repeat_erased_drain(run, host),
                   f"{host} is safe to reboot")
    retry_command(run, "host", "uncordon", host)


def patch_hosts(run, rng):
    """Drain a host, reboot it and uncordon it, as an operator does, again and again."""
    while not run.stop_faults.wait(rng.uniform(1, 4)):
        with run.patch_lock:
            patch_host(run, rng, rng.choice(run.hosts))


def require_own_namespace(parent_namespace):
    """Fail unless the network namespace differs from `parent_namespace`, the launcher's."""
    assert os.readlink("/proc/self/ns/net") != parent_namespace, "no own network namespace"
