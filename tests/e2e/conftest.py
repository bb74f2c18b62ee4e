"""Cluster fixtures. CUTOVER_BIN_DIRECTORY selects the binaries."""

import contextlib
import importlib
import shutil
import sys

import pytest

from bench_harness import BenchRun
from harness import SOURCE_DIRECTORY, Cluster, run_program, stop_process
from proxy_harness import ProxiedFleet

# Hosts r0h0, r0h1, r1h0 and r1h1, and the etcd member etcd0.
DEFAULT_ARGUMENTS = ("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a cluster with the given arguments of `cluster up`."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(
            Cluster(tmp_path_factory.mktemp("cluster"))).start(*arguments)


@pytest.fixture
def cluster(start_cluster):
    """A cluster for one test, which may break it."""
    return start_cluster(*DEFAULT_ARGUMENTS)


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as instance:
        yield instance.start(*DEFAULT_ARGUMENTS)


@pytest.fixture
def shared_cluster(module_cluster):
    """A cluster that the tests of one file share. Each starts with no VM and no cordon."""
    yield module_cluster
    module_cluster.stop_processes()
    for vm in module_cluster.run_json("vm", "list"):
        module_cluster.run("vm", "destroy", vm["name"])
    module_cluster.run("host", "uncordon", "r0h0", "r0h1", "r1h0", "r1h1")


@pytest.fixture(scope="session")
def library_directory(tmp_path_factory):
    """The built client. It is built from a copy, since setuptools writes beside setup.py."""
    root = tmp_path_factory.mktemp("client")
    for part in ("clients/python", "proto"):
        shutil.copytree(SOURCE_DIRECTORY / part, root / part)
    run_program(["env", "-C", root / "clients/python", sys.executable, "setup.py", "build",
                 "--build-lib", root / "library"])
    return root / "library"


@pytest.fixture
def client_library(library_directory, monkeypatch):
    """Lets child processes import the client."""
    monkeypatch.setenv("PYTHONPATH", str(library_directory))


@pytest.fixture
def api(library_directory, monkeypatch):
    monkeypatch.syspath_prepend(library_directory)
    return importlib.import_module("cutover_client")


@pytest.fixture
def api_methods(api):
    """The gRPC path of every method that the public .proto files declare."""
    files = [importlib.import_module(f"cutover.v1.{path.stem}_pb2").DESCRIPTOR
             for path in (SOURCE_DIRECTORY / "proto/cutover/v1").glob("*.proto")]
    return [f"/{service.full_name}/{method.name}" for file in files
            for service in file.services_by_name.values() for method in service.methods]


@pytest.fixture
def proxied_fleet(shared_cluster, api, tmp_path):
    messages = importlib.import_module("cutover.v1.api_pb2")
    with contextlib.ExitStack() as exit_stack:
        yield ProxiedFleet(shared_cluster, tmp_path, messages, exit_stack)


@pytest.fixture
def start_bench(tmp_path_factory):
    """A function that starts `cutover bench --json` with the given arguments."""
    runs = []

    def start(*arguments):
        runs.append(BenchRun(tmp_path_factory.mktemp("bench"), *arguments))
        return runs[-1]

    yield start
    for run in runs:
        if run.process.returncode is None:
            stop_process(run.process)
