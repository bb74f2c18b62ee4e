"""cutoverd as a service: configuration, start, SIGTERM and logs."""

import json
import signal
import socket

import pytest

from harness import (CUTOVERD, STRAY_SIGNALS, TIMEOUT_SECONDS, fill_memory, is_running,
                     read_memory, run_program, wait_until)

CONFIG = """name = "r0h0"
memory = "64GiB"
[tls]
enabled = false
[directory]
endpoints = ["127.0.0.1:2379"]
[migration]
cut = "aligned"
"""


def check_config(tmp_path, text, expected_status=0):
    path = tmp_path / "host.toml"
    path.write_bytes(text.encode())
    return run_program([CUTOVERD, "--config", path, "--check"], expected_status)


def start_second_process(cluster, host, environment=None):
    config = cluster.get_node_directory(host) / "config.toml"
    return cluster.spawn("--config", config, program=CUTOVERD, environment=environment)


def test_spellings_of_a_configuration_give_one_result(tmp_path):
    expected = check_config(tmp_path, CONFIG).stdout
    variant = "\ufeff" + CONFIG.replace("\n", "\r\n").replace("64GiB", "65536 MiB")
    assert check_config(tmp_path, variant).stdout == expected


@pytest.mark.parametrize("old, new, expected_message", [
    ("memory", "memroy", "host.toml:2: memroy"),
    ('"64GiB"', "true", "host.toml:2: memory"),
    ("64GiB", "99999TiB", "host.toml:2: memory"),
    ("aligned", "one-sided", "host.toml:8: migration.cut"),
    ("[migration]", "[faults]", "host.toml:7: faults"),
    ("false", "true", "tls.ca_file"),
])
def test_bad_configuration_is_refused(tmp_path, old, new, expected_message):
    assert expected_message in check_config(tmp_path, CONFIG.replace(old, new), 2).stderr


def test_sigterm_moves_the_vms_before_the_host_exits(cluster):
    web = cluster.create_guest("web", "r0h0", "2MiB")
    contents = fill_memory(web, 2)
    for host in ("r0h0", "r1h1"):
        cluster.send_signal(host, signal.SIGTERM)
    for host in ("r0h0", "r1h1"):
        cluster.wait_for_exit(host)
    vm = cluster.get_vm("web")
    assert vm["state"] == "running" and vm["host"] in ("r0h1", "r1h0")
    assert read_memory(web, len(contents)) == contents

    lines = [json.loads(line) for line in cluster.read_log("r0h0").splitlines()]
    assert all(line["host"] == "r0h0" and line["time"] and line["level"] for line in lines)
    assert any(line.get("vm") == "web" and line.get("outcome") == "completed" for line in lines)
    assert lines[-1]["message"] == "stopped"


def test_only_a_request_to_stop_ends_a_host(cluster):
    web = cluster.create_guest("web", "r0h0")
    contents = fill_memory(web, 1)
    for signal_number in STRAY_SIGNALS:
        cluster.send_signal("r0h0", signal_number)
    assert cluster.get_hosts()["r0h0"]["state"] == "ready"
    assert read_memory(web, len(contents)) == contents


def test_sigterm_says_why_a_host_cannot_exit(cluster):
    web = cluster.create_guest("web", "r0h0")
    cluster.run("host", "cordon", "r0h1", "r1h0", "r1h1")
    cluster.send_signal("r0h0", signal.SIGTERM)
    wait_until(lambda: "would lose 1 VMs" in cluster.read_log("r0h0"), "the host logs its reason")
    assert is_running(cluster.get_pid("r0h0"))
    web.call("write_memory", address=0, hex="01")

    cluster.run("host", "uncordon", "r1h0")
    cluster.wait_for_exit("r0h0")
    assert web.call("read_memory", address=0, length=1)["hex"] == "01"


def test_second_process_waits_until_the_first_is_dead(cluster, tmp_path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as service_manager:
        service_manager.bind(str(tmp_path / "notify"))
        service_manager.settimeout(TIMEOUT_SECONDS)
        second = start_second_process(cluster, "r0h0", {"NOTIFY_SOCKET": str(tmp_path / "notify")})
        assert "waiting to register" in json.loads(second.stderr.readline())["message"]
        assert cluster.get_hosts()["r0h0"]["pid"] == cluster.get_pid("r0h0")

        cluster.kill("r0h0")
        assert service_manager.recv(64) == b"READY=1"
    host = cluster.get_hosts()["r0h0"]
    assert (host["pid"], host["state"]) == (second.pid, "ready")
    second.terminate()
    assert second.wait(TIMEOUT_SECONDS) == 0


def test_host_stops_on_sigterm_while_it_waits_to_register(cluster):
    second = start_second_process(cluster, "r0h0")
    assert "waiting to register" in second.stderr.readline()
    second.terminate()
    assert second.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("key", ["peer", "api", "metrics"])
def test_port_in_use_is_an_error(shared_cluster, tmp_path, key):
    addresses = shared_cluster.get_addresses("r0h1")
    address = addresses.get(f"{key}_address") or addresses["metrics_url"].split("/")[2]
    text = (shared_cluster.get_node_directory("r0h0") / "config.toml").read_text()
    text = text.replace(f'{key} = "127.0.0.1:0"', f'{key} = "{address}"')
    (tmp_path / "host.toml").write_text(text)
    assert address in run_program([CUTOVERD, "--config", tmp_path / "host.toml"], 1).stderr
