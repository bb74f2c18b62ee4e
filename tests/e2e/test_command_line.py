"""The CLI's frame: help, exit statuses and completion. None of it needs a cluster."""

import os
import re

import pytest

from harness import CUTOVER, CUTOVERD, run_program

ENVIRONMENT = {key: value for key, value in os.environ.items() if key != "CUTOVER_CLUSTER"}


def collect_help(path):
    """Return the help text of the command at `path` and of each command below it."""
    text = run_program([CUTOVER, *path, "--help"]).stdout
    pages = {path: text}
    listing = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", listing, re.MULTILINE):
        pages.update(collect_help((*path, name)))
    return pages


def test_every_command_has_help_with_an_example():
    pages = collect_help(())
    assert {("host", "fence"), ("vm", "history"), ("migrate",), ("guest",)} <= pages.keys()
    for path, text in pages.items():
        assert "cutover" in text.partition("Example:")[2], path
    assert "Example:" in run_program([CUTOVERD, "--help"]).stdout


def test_programs_print_the_same_version():
    version = run_program([CUTOVER, "--version"]).stdout.split()[1]
    assert re.fullmatch(r"\d+\.\d+\.\d+", version)
    assert run_program([CUTOVERD, "--version"]).stdout.split() == ["cutoverd", version]


@pytest.mark.parametrize("arguments, expected_message", [
    ([], "subcommand"),
    (["vm"], "subcommand"),
    (["teleport"], "teleport"),
    (["vm", "list", "--colour"], "--colour"),
    (["vm", "create", "web", "--host", "r0h0"], "--memory"),
    (["host", "cordon"], "HOST"),
    (["migrate"], "VM"),
    (["migrate", "web", "--to", ""], "--to"),
    (["--cluster", "/first", "vm", "list", "--cluster", "/second"], "/first and /second"),
    (["--cluster", "/nonexistent", "completion", "bash"], "--cluster"),
    (["simulate", "--swarm", "--trace", "--json"], "--json"),
    (["vm", "list", "--state", "asleep"], "asleep"),
    (["completion", "fish"], "fish"),
    (["vm", "list"], "CUTOVER_CLUSTER"),
    (["vm", "list", "--cluster", "/nonexistent"], "/nonexistent"),
    (["--cluster", "/nonexistent", "host", "list"], "/nonexistent"),
])
def test_bad_arguments_exit_with_2(arguments, expected_message):
    result = run_program([CUTOVER, *arguments], 2, environment=ENVIRONMENT)
    assert result.stdout == ""
    assert expected_message in result.stderr


def test_bad_client_configuration_names_file_line_and_key(tmp_path):
    (tmp_path / "client.toml").write_text('tls = false\nendpoints = ["no-port"]\n')
    result = run_program([CUTOVER, "vm", "list", "--cluster", tmp_path], 2)
    assert "client.toml:2: endpoints" in result.stderr


@pytest.mark.parametrize("words, expected", [
    ("ho", ["host"]),
    ("vm hi", ["history"]),
    ("--json migrate web --re", ["--require-peers"]),
])
def test_bash_completion(words, expected):
    script = f"""source <("$1" completion bash)
        COMP_WORDS=(cutover {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _cutover; echo "${{COMPREPLY[@]}}" """
    assert run_program(["bash", "-c", script, "bash", CUTOVER]).stdout.split() == expected
