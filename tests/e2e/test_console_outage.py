"""Both clients follow a console through an outage of the VM's host."""

import signal

from test_native_guests import create_native_vm, pytestmark, read_console  # noqa: F401


def test_cli_follows_the_console_after_its_call_timeout(cluster):
    create_native_vm(cluster, "counter", "counter", 20)
    console = cluster.spawn("vm", "console", "counter")
    lines = [console.stdout.readline()]
    cluster.send_signal("r0h0", signal.SIGSTOP)
    try:
        notice = console.stderr.readline()
    finally:
        cluster.send_signal("r0h0", signal.SIGCONT)
    assert notice.startswith("still waiting for VM counter: ")
    last_line = read_console(cluster, "counter").split("\n")[-2] + "\n"
    while lines[-1] not in (last_line, ""):
        lines.append(console.stdout.readline())
    lines.append(console.stdout.readline())
    assert lines == [f"line {index}\n" for index in range(len(lines))]


def test_python_follows_the_console_after_its_call_timeout(cluster, api, monkeypatch):
    create_native_vm(cluster, "counter", "counter", 20)
    call_owner = api.locator.VmLocator.call_owner
    errors = []

    def resume_host_after_error(*arguments):
        try:
            return call_owner(*arguments)
        except api.CutoverError as error:
            errors.append(error)
            cluster.send_signal("r0h0", signal.SIGCONT)
            raise

    with api.Client(cluster.directory, timeout_seconds=3) as client:
        chunks = client.read_console("counter")
        output = next(chunks).data
        monkeypatch.setattr(api.locator.VmLocator, "call_owner", resume_host_after_error)
        cluster.send_signal("r0h0", signal.SIGSTOP)
        while not errors:
            output += next(chunks).data
        output += next(chunks).data
    lines = output.decode().split("\n")[:-1]
    assert lines == [f"line {index}" for index in range(len(lines))]
