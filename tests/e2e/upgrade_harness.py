"""The programs of the previous release, 0.6.0, which `./dev test upgrade` builds."""

import json
import os
from pathlib import Path

import pytest

from harness import CUTOVERD, run_program

RELEASED_BIN_VARIABLE = "CUTOVER_RELEASED_BIN_DIRECTORY"
RELEASED_BIN_DIRECTORY = Path(os.environ.get(RELEASED_BIN_VARIABLE, "")).resolve()
RELEASED_CUTOVER = RELEASED_BIN_DIRECTORY / "cutover"
RELEASED_CUTOVERD = RELEASED_BIN_DIRECTORY / "cutoverd"
RELEASED_IMAGE_DIRECTORY = RELEASED_BIN_DIRECTORY.parent / "guests"

needs_release = pytest.mark.skipif(RELEASED_BIN_VARIABLE not in os.environ,
                                   reason="./dev test upgrade runs it")


def run_released(cluster, *arguments):
    return run_program([RELEASED_CUTOVER, *arguments], environment=cluster.environment)


def install_daemon(cluster, host, program=CUTOVERD):
    """Make `program` the daemon that the next start of `host` runs."""
    path = cluster.directory / "cluster.json"
    manifest = json.loads(path.read_text())
    next(node for node in manifest["nodes"] if node["name"] == host)["arguments"][0] = str(program)
    path.write_text(json.dumps(manifest))


def upgrade_host(cluster, host):
    install_daemon(cluster, host)
    cluster.run("cluster", "restart", host)
