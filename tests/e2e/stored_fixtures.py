"""What a release has stored: a cluster directory, a backup of its etcd, and its own answers.

Run this file to add the fixture of the release whose programs CUTOVER_BIN_DIRECTORY holds. Each
fixture is an archive without keys, certificates or paths, and a JSON file of the answers.
"""

import json
import shutil
import signal
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from drain_harness import SLOW, create_full_vm, wait_for_migration
from harness import BIN_DIRECTORY, CUTOVER, Cluster, run_program, wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "stored"
CLUSTER_ARGUMENTS = ("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1)
UNFENCED_HOSTS = ("r0h0", "r0h1", "r1h0")
FENCED_HOST = "r1h1"
CREDENTIAL_PATTERNS = ("*.key", "*.crt")
ETCD_DATA_PATH = "nodes/etcd0/data"
BACKUP_NAME = "backup.db"


def replace_in_text_files(directory: Path, replacements: dict[str, str]) -> None:
    for path in (*directory.rglob("*.toml"), *directory.rglob("*.json")):
        text = path.read_text()
        for old_text, new_text in replacements.items():
            text = text.replace(old_text, new_text)
        path.write_text(text)


def get_placeholders(cluster: Cluster) -> dict[str, str]:
    """Return the placeholder of each path that a cluster directory names."""
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    return {str(cluster.directory): "@CLUSTER@", nodes[0]["arguments"][0]: "@ETCD@",
            str(BIN_DIRECTORY): "@BIN@"}


def read_answers(cluster: Cluster) -> dict[str, Any]:
    """Return the output of each command that shows stored records, by its arguments."""
    commands = ["host list", "vm list", "vm history moved", "vm history drained", "drain status 1",
                "drain status 2"]
    return {command: cluster.run_json(*command.split()) for command in commands}


def write_records(cluster: Cluster) -> None:
    cluster.create_vm("moved", "r0h0")
    for host in ("r0h1", "r1h0"):
        cluster.run("migrate", "moved", "--to", host)
    cluster.create_vm("destroyed", "r0h0")
    cluster.run("vm", "destroy", "destroyed")
    cluster.create_vm("lost", FENCED_HOST)
    cluster.kill(FENCED_HOST)
    cluster.run("host", "fence", FENCED_HOST)
    cluster.run("vm", "create", "drained", "--host", "r0h0", "--memory", "2MiB",
                "--anti-affinity-group", "pair")
    cluster.run("host", "cordon", "r0h1")
    cluster.run("drain", "r0h0")
    cluster.run("host", "uncordon", "r0h1")
    create_full_vm(cluster, "migrating", "r0h1")
    cluster.run("drain", "r0h1", "--detach", *SLOW)
    wait_for_migration(cluster, "migrating")
    cluster.run("drain", "pause", 2)
    wait_until(lambda: cluster.run_json("drain", "status", 2)[0]["state"] == "paused", "it pauses")


def save_backup(cluster: Cluster) -> None:
    (endpoint,) = json.loads((cluster.directory / "cluster.json").read_text())["etcd_endpoints"]
    node = cluster.get_node_directory("etcd0")
    etcdctl = ["etcdctl", "--endpoints", f"https://{endpoint}", "--cacert", node / "ca.crt",
               "--cert", node / "node.crt", "--key", node / "node.key"]
    # It commits the latest writes to the file that the snapshot copies.
    run_program([*etcdctl, "defrag"])
    run_program([*etcdctl, "snapshot", "save", cluster.directory / BACKUP_NAME])


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def create_fixture(work_directory: Path) -> None:
    version = run_program([CUTOVER, "--version"]).stdout.split()[1]
    copy = work_directory / "copy"
    with Cluster(work_directory / "cluster") as cluster:
        write_records(cluster.start(*CLUSTER_ARGUMENTS))
        answers = read_answers(cluster)
        save_backup(cluster)
        for node in ("etcd0", *UNFENCED_HOSTS):
            cluster.send_signal(node, signal.SIGSTOP)
        shutil.copytree(cluster.directory, copy,
                        ignore=shutil.ignore_patterns(*CREDENTIAL_PATTERNS, "log", "*.tmp"))
        replace_in_text_files(copy, get_placeholders(cluster))
    # etcd preallocates its log with zeros.
    for log in (copy / ETCD_DATA_PATH).rglob("*.wal"):
        log.write_bytes(log.read_bytes().rstrip(b"\0") + bytes(4096))
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz", "w:xz") as archive:
        archive.add(copy, ".", filter=remove_owner)
    (FIXTURE_DIRECTORY / f"{version}.json").write_text(json.dumps(answers, indent=1) + "\n")


def unpack_fixture(version: str, cluster: Cluster) -> None:
    """Replace the new `cluster` with the fixture's, which keeps its credentials and is stopped."""
    cluster.start(*CLUSTER_ARGUMENTS)
    paths = {name: path for path, name in get_placeholders(cluster).items()}
    cluster.run("cluster", "down")
    for path in list(cluster.directory.rglob("*")):
        if path.is_file() and not any(map(path.match, CREDENTIAL_PATTERNS)):
            path.unlink()
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz") as archive:
        archive.extractall(cluster.directory)
    replace_in_text_files(cluster.directory, paths)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        create_fixture(Path(directory))
