"""A client or host that starts between the files of a renewal uses the renewed certificate."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TIMEOUT_SECONDS, wait_until


def open_fifo_for_writing(path):
    """Return None until a reader has opened `path`."""
    try:
        return open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb")
    except OSError:
        return None


def run_during_renewal(key_path, first_key_pem, function):
    """The first read of `key_path` by `function` gets `first_key_pem`, and later ones the key."""
    saved_path = key_path.rename(key_path.with_suffix(".saved"))
    os.mkfifo(key_path)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(function)
        with wait_until(lambda: open_fifo_for_writing(key_path), "the key is opened") as fifo:
            saved_path.replace(key_path)
            fifo.write(first_key_pem)
        result.result(TIMEOUT_SECONDS)


def read_unusable_key(cluster, key_kind):
    return (cluster.directory / "ca.key").read_bytes() if key_kind == "other" else b""


@pytest.fixture
def client_directory(shared_cluster, tmp_path):
    shared_cluster.create_vm("web", "r0h0")
    shared_cluster.run("certificate", "issue", "operator", "alice", "--output", tmp_path)
    return tmp_path


@pytest.mark.parametrize("key_kind", ["other", "empty"])
@pytest.mark.parametrize("program", ["cli", "python", "host"])
def test_program_starts_during_a_renewal(api, shared_cluster, client_directory, program, key_kind):
    def open_python_guest():
        with api.Client(client_directory) as client:
            client.open_guest("web").close()

    key_path, function = {
        "cli": (client_directory / "client.key",
                lambda: shared_cluster.run("vm", "list", "--cluster", client_directory)),
        "python": (client_directory / "client.key", open_python_guest),
        "host": (shared_cluster.get_node_directory("r1h1") / "node.key",
                 lambda: shared_cluster.run("cluster", "restart", "r1h1"))}[program]
    run_during_renewal(key_path, read_unusable_key(shared_cluster, key_kind), function)


@pytest.mark.parametrize("name, source_name", [
    ("client.key", "ca.key"), ("client.key", "client.toml"), ("client.crt", "client.toml"),
    ("ca.crt", "client.toml")])
def test_clients_name_a_file_that_stays_unusable(
        api, shared_cluster, client_directory, name, source_name):
    path = client_directory / name
    usable_pem = path.read_bytes()
    shutil.copy(shared_cluster.directory / source_name, path)
    result = shared_cluster.run("vm", "list", "--cluster", client_directory, expected_status=2)
    assert f"{path}: " in result.stderr
    with api.Client(client_directory, timeout_seconds=5) as client:
        with pytest.raises(api.CutoverError, match=f"{path} is invalid") as error:
            client.open_guest("web")
        assert error.value.code == "UNAUTHENTICATED"
        path.write_bytes(usable_pem)
        client.open_guest("web").close()


def test_python_says_why_it_finds_no_owner(api, client_directory):
    (client_directory / "client.toml").write_text('endpoints = ["127.0.0.1:0"]\n')
    with api.Client(client_directory, timeout_seconds=1) as client:
        with pytest.raises(api.CutoverError, match="owner of VM web: no answer from 127.0.0.1:0"):
            client.open_guest("web")
