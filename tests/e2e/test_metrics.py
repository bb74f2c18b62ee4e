"""Metrics and alert rules, with the real Prometheus and promtool."""

import functools
import json
import re
import signal
import socket
import time
import urllib.parse

from harness import (SOURCE_DIRECTORY, TIMEOUT_SECONDS, fetch_text, fill_memory, open_channel,
                     run_program, wait_until)
from prometheus_harness import RULES, Prometheus

DASHBOARD = SOURCE_DIRECTORY / "packaging/grafana/dashboard.json"


def start_prometheus(cluster, directory):
    return Prometheus(cluster.spawn, directory, cluster.get_hosts().values())


def test_alert_rules_pass_their_unit_tests():
    run_program(["promtool", "check", "rules", RULES])
    run_program(["promtool", "test", "rules", SOURCE_DIRECTORY / "tests/e2e/alert_cases.yml"])


def test_metrics_follow_a_migration(cluster):
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "r0h0", "r0h1")
    cluster.run("migrate", "web", "--to", "r0h1", expected_status=1)
    cluster.run("migrate", "web", "--to", "r1h0")
    wait_until(lambda: cluster.read_metrics("r0h0")["cutover_host_safe_to_reboot"], "r0h0 is safe")

    source = cluster.read_metrics("r0h0")
    assert source['cutover_migration_attempts_total{outcome="completed"}'] == 1
    assert source['cutover_migration_attempts_total{outcome="refused"}'] == 1
    assert source["cutover_migration_handoff_seconds_count"] == 1
    assert source["cutover_migration_pause_seconds_sum"] > 0
    assert source["cutover_packets_sent_total"] > 0
    assert source["cutover_host_cordoned"] == source["cutover_directory_available"] == 1
    assert source['cutover_vms{residency="resident"}'] == 0
    assert cluster.read_metrics("r1h0")["cutover_memory_reserved_bytes"] == 1 << 20

    page = fetch_text(cluster.get_addresses("r0h0")["metrics_url"])
    run_program(["promtool", "check", "metrics"], input_text=page)
    help_texts = re.findall(r"(?m)^# HELP cutover_\w+ (.+)", page)
    assert len(set(help_texts)) == len(help_texts) == page.count("# TYPE cutover_")


def test_prometheus_scrapes_the_hosts_and_notices_a_dead_one(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    prometheus = start_prometheus(cluster, tmp_path)
    assert prometheus.query_values("sum(cutover_vms)") == [1]
    cluster.kill("r1h1")
    alerts = wait_until(prometheus.list_alerts, "an alert is pending")
    assert [alert["alertname"] for alert in alerts] == ["CutoverHostDown"]


def test_stalled_send_names_its_peer_in_metrics_alerts_and_log(cluster, tmp_path):
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r1h0")
    web_port, _ = open_channel(web, "web", disk, "disk")
    prometheus = start_prometheus(cluster, tmp_path)
    cluster.send_signal("r1h0", signal.SIGSTOP)
    web.send("notify", port=web_port)
    assert prometheus.wait_for_alert("CutoverSendStalled")["peer_host"] == "r1h0"
    stalled = cluster.read_metrics("r0h0")
    assert stalled['cutover_stalled_send_seconds{peer_host="r1h0",peer_vm="disk",vm="web"}'] > 1
    assert stalled["cutover_oldest_unacknowledged_seconds"] > 1
    wait_until(lambda: '"send stalled"' in cluster.read_log("r0h0"), "the stall is logged")

    # Every name that the rules and the dashboard use is exported now.
    wait_until(lambda: prometheus.query_values("cutover_fleet_vms"), "the VMs are counted")
    for name in set(re.findall(r"\bcutover_\w+", RULES.read_text() + DASHBOARD.read_text())):
        assert prometheus.query_values(name), name

    cluster.send_signal("r1h0", signal.SIGCONT)
    assert web.receive()["ok"]
    resumed = cluster.read_metrics("r0h0")
    assert resumed["cutover_oldest_unacknowledged_seconds"] == 0
    assert resumed["cutover_send_latency_seconds_count"] == 1
    assert resumed['cutover_send_latency_seconds_bucket{le="1"}'] == 0
    prometheus.wait_for_alert("CutoverSlowSends")
    wait_until(lambda: '"send stall ended"' in cluster.read_log("r0h0"), "its end is logged")


def test_lost_vm_fires_an_alert_until_it_is_destroyed(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    prometheus = start_prometheus(cluster, tmp_path)
    lost_counts = 'cutover_fleet_vms{state="lost"}'
    wait_until(lambda: prometheus.query_values(lost_counts) == [0, 0], "two hosts count the VMs")
    # These two count the VMs, so others must take over.
    for host in ("r0h0", "r1h0"):
        cluster.kill(host)
        cluster.run("host", "fence", host)
    prometheus.wait_for_alert("CutoverVmLost")
    cluster.run("vm", "destroy", "web")
    wait_until(lambda: prometheus.query_values(lost_counts) == [0, 0], "no VM is lost")


def test_lost_vm_is_counted_while_other_hosts_are_off_and_not_fenced(cluster):
    cluster.create_vm("web", "r1h1")
    # With no other host running, a restart would start a recovery, in which no VM is lost.
    cluster.run("cluster", "restart", "r1h1")
    cluster.kill("r0h0")
    cluster.kill("r0h1")
    cluster.send_signal("r1h0", signal.SIGSTOP)

    wait_until(lambda: cluster.read_metrics("r1h1").get('cutover_fleet_vms{state="lost"}') == 1,
               "r1h1 counts the lost VM")


def test_metrics_port_outlasts_other_requests_and_a_silent_client(shared_cluster):
    url = urllib.parse.urlsplit(shared_cluster.get_addresses("r0h0")["metrics_url"])
    for request, expected_reply in ((b"GET / HTTP/1.1\r\n\r\n", b"HTTP/1.1 404"),
                                    (b"GET /metrics?a=b HTTP/1.0\r\n\r\n", b"HTTP/1.1 200"),
                                    (b"GET /met", b"")):
        with socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS) as connection:
            connection.sendall(request)
            assert connection.recv(12) == expected_reply
    assert shared_cluster.read_metrics("r0h0")["cutover_host_loop_responsive"] == 1


def test_certificate_expiry_is_that_of_the_file(shared_cluster):
    certificate = shared_cluster.get_node_directory("r0h0") / "node.crt"
    expiry = shared_cluster.read_metrics("r0h0")["cutover_certificate_expiry_timestamp_seconds"]
    for margin_seconds, expected_status in ((-600, 0), (600, 1)):
        run_program(["openssl", "x509", "-in", certificate, "-noout", "-checkend",
                     int(expiry - time.time()) + margin_seconds], expected_status)


def test_cancelled_attempt_does_not_count_as_aborted(cluster):
    fill_memory(cluster.create_guest("web", "r0h0", "8MiB"), 8)
    cluster.run("drain", "r0h0", "--detach", "--bandwidth", "100KiB/s")
    wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
    cluster.run("drain", "cancel")
    attempts = 'cutover_migration_attempts_total{{outcome="{}"}}'.format
    wait_until(lambda: cluster.read_metrics("r0h0")[attempts("cancelled")], "it is counted")
    assert cluster.read_metrics("r0h0")[attempts("aborted")] == 0


def test_prometheus_accepts_each_query_of_the_dashboard(shared_cluster, tmp_path):
    prometheus = start_prometheus(shared_cluster, tmp_path)
    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        for target in panel["targets"]:
            query = target["expr"].replace("$instance", ".*").replace("$__rate_interval", "1m")
            prometheus.query_values(query)
            if "topk" not in query:
                wait_until(functools.partial(prometheus.query_values, query), f"{query} has data")
