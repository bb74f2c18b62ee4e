"""The audit log stays complete and valid when its file cannot be written for a while."""

import importlib
import json
import os
import resource

import grpc
import pytest

from harness import wait_until
from test_late_commands import open_channel
from test_startup_checks import SINGLE_HOST, edit_config

MAX_QUEUED_LINES = 8192


@pytest.fixture
def audit_path(tmp_path):
    (tmp_path / "audit").mkdir()
    return tmp_path / "audit/audit.log"


@pytest.fixture
def cluster(start_cluster, audit_path):
    """A host with an audit file that has the result of the creation of VM web."""
    instance = start_cluster(*SINGLE_HOST)
    edit_config(instance, "r0h0", audit_file=str(audit_path))
    instance.run("cluster", "restart", "r0h0")
    instance.create_vm("web", "r0h0")
    wait_until(lambda: audit_path.read_text().count("\n") >= 2, "the result is written")
    return instance


def list_requests(text):
    """Return the method of each `audit request` among the terminated lines."""
    lines = map(json.loads, text.split("\n")[:-1])
    return [line["method"] for line in lines if line["message"] == "audit request"]


def test_lines_of_large_invalid_requests_are_small(api, cluster, audit_path):
    with api.Client(cluster.directory) as client:
        for send_request in (lambda: client.create_vm("\0" * 4_000_000, "r0h0", 4096),
                             lambda: client.cordon_hosts([f"\0{n}" for n in range(100_000)])):
            with pytest.raises(api.CutoverError) as error:
                send_request()
            assert error.value.code == "INVALID_ARGUMENT"
    wait_until(lambda: audit_path.read_text().count("\n") >= 6, "the results are written")
    assert max(map(len, audit_path.read_text().splitlines())) < 64 << 10
    assert list_requests(audit_path.read_text())[-2:] == ["CreateVm", "SetCordon"]


def test_failed_write_leaves_no_partial_line(cluster, audit_path):
    pid = cluster.get_pid("r0h0")
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (audit_path.stat().st_size + 20, limits[1]))
    assert "write the audit log" in cluster.run("host", "cordon", "r0h0", expected_status=1).stderr
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    cluster.run("vm", "destroy", "web")
    assert "DestroyVm" in list_requests(audit_path.read_text())


def test_line_is_not_appended_to_the_fragment_of_another(cluster, audit_path):
    fragment = '{"time":"20'
    audit_path.write_text(fragment)
    cluster.run("vm", "destroy", "web")
    first_line, _, text = audit_path.read_text().partition("\n")
    assert first_line == fragment and "DestroyVm" in list_requests(text)


def test_guest_session_is_recorded_once_the_file_can_be_written(cluster, audit_path):
    renamed_directory = audit_path.parent.rename(audit_path.parent.with_name("renamed"))
    cluster.open_guest("web").call("write_memory", address=0, hex="01")
    wait_until(lambda: "write the audit log" in cluster.read_log("r0h0"), "the write has failed")
    renamed_directory.rename(audit_path.parent)
    wait_until(lambda: "StreamGuest" in list_requests(audit_path.read_text()),
               "the open session is recorded")


def test_guest_session_is_recorded_although_the_queue_is_full(cluster, audit_path):
    # Opening a FIFO that has no reader blocks the log's thread.
    audit_path.unlink()
    os.mkfifo(audit_path)
    with open_channel(cluster, "r0h0") as channel:
        destroy_vm = channel.unary_unary("/cutover.v1.Cutover/DestroyVm")

        def is_queue_full():
            calls = [destroy_vm.future(b"", timeout=0.5) for _ in range(MAX_QUEUED_LINES // 8)]
            return any([call.code() == grpc.StatusCode.UNAVAILABLE
                        and "lines behind" in call.details() for call in calls])

        wait_until(is_queue_full, "the host refuses changes")
    cluster.open_guest("web").call("write_memory", address=0, hex="01")
    fifo_path = audit_path.rename(audit_path.with_name("fifo"))
    audit_path.touch()
    reader = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        wait_until(lambda: "StreamGuest" in audit_path.read_text(), "the open session is recorded")
    finally:
        os.close(reader)
    assert "StreamGuest" in list_requests(audit_path.read_text())


def test_queue_of_large_lines_is_bounded_by_bytes(api, cluster, audit_path):
    audit_path.unlink()
    os.mkfifo(audit_path)
    messages = importlib.import_module("cutover.v1.api_pb2")
    request = messages.SetCordonRequest(hosts=["." * 64] * 4096).SerializeToString()
    with open_channel(cluster, "r0h0") as channel:
        set_cordon = channel.unary_unary("/cutover.v1.Cutover/SetCordon")
        wait_until(lambda: "bytes behind" in set_cordon.future(request, timeout=0.5).details(),
                   "the host refuses changes")
    fifo_path = audit_path.rename(audit_path.with_name("fifo"))
    audit_path.touch()
    with open(fifo_path, "rb") as fifo:
        fifo.read()
    wait_until(lambda: cluster.run("vm", "destroy", "web", expected_status=None).returncode == 0,
               "the host accepts changes again")
    assert list_requests(audit_path.read_text()).count("SetCordon") * len(request) < 5 << 20
