#!/usr/bin/env python3
"""Writes the memory of real programs as files of raw 4 KiB pages, for `memory_corpus`.

It loads the same support tickets into PostgreSQL, Redis, SQLite and CPython, updates some of them,
and dumps each process's resident writable pages. Two more files stand for a page cache: one has
installed programs and text, and the other compressed files. A ticket's text comes from the
descriptions of the installed packages, and its identifiers are random.

With --changes it instead records which pages change as each program serves further updates, for
benchmarks/resend_benchmark.cc.

It needs Debian's postgresql, redis-tools and sqlite3, and opens no network port. The default
writes about 1 GiB.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, ContextManager, NamedTuple

PAGE_BYTES = 4096
MIB = 1 << 20
PRESENT_BIT = 1 << 63
START_TIMEOUT_SECONDS = 60
MAX_BYTES_PER_FILE = 2 * MIB
COMPRESSED_SUFFIXES = (".gz", ".xz", ".zst", ".jar", ".zip", ".png", ".jpg")
CREATE_TABLE = """CREATE TABLE tickets (
    id integer PRIMARY KEY, account text, product text, subject text, body text, opened bigint,
    priority integer, session text);"""
INDEX_AND_UPDATE = """CREATE INDEX by_account ON tickets (account);
    CREATE INDEX by_product ON tickets (product, opened);
    UPDATE tickets SET priority = priority + 1, opened = opened + id WHERE id % 7 = 0;"""
PYTHON_SERVICE = """
import collections, sys
tickets = {int(line.split("\\t")[0]): line.split("\\t") for line in open(sys.argv[1])}
by_word = collections.defaultdict(list)
for ticket_id, fields in tickets.items():
    for word in fields[3].split():
        by_word[word].append(ticket_id)
print("ready", flush=True)
for line in sys.stdin:
    for ticket_id in map(int, line.split()):
        fields = tickets[ticket_id]
        fields[5] = str(int(fields[5]) + 1)
        fields[4] = fields[4][:300] + f" Seen at {fields[5]}."
        by_word[fields[2]].append(ticket_id)
    print("ready", flush=True)
"""
UPDATE_TICKET = """UPDATE tickets SET opened = opened + 1,
    body = substr(body, 1, 300) || ' Seen at ' || opened WHERE id = {};\n"""
# Between snapshots. Like the rounds of a pre-copy, each interval is shorter than the last.
UPDATE_COUNTS = (64_000, 16_000, 4_000, 1_000)


class Server(NamedTuple):
    pid: int
    update_tickets: Callable[[list[int]], None]


# Starts a program that holds the tickets of a file.
Service = Callable[[Path], ContextManager[Server]]


def write_tickets(path: Path, ticket_count: int, seed: int) -> None:
    listing = subprocess.check_output(
        ["dpkg-query", "--show", "--showformat=${Package}\t${Description}\a"], text=True)
    packages = [re.sub(r'[^ -~\t]|["\\]', " ", entry).split("\t", 1)
                for entry in listing.split("\a") if entry]
    sentences = [" ".join(sentence.split()) for _, description in packages
                 for sentence in description.split(". ") if len(sentence.split()) > 3]
    generator = random.Random(seed)
    accounts = [uuid.UUID(int=generator.getrandbits(128)) for _ in range(ticket_count // 4 + 1)]
    with path.open("w") as output:
        for ticket_id in range(ticket_count):
            subject, *body = generator.choices(sentences, k=generator.randint(2, 4))
            print(ticket_id, generator.choice(accounts), generator.choice(packages)[0],
                  subject[:60], ". ".join(body)[:400], 1_600_000_000 + generator.randrange(10**8),
                  generator.randrange(5), generator.randbytes(16).hex(), sep="\t", file=output)


@contextlib.contextmanager
def run_process(command: Sequence[object], directory: Path, user: str | None = None,
                executable: str | None = None) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([str(word) for word in command], cwd=directory, user=user,
                          executable=executable, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_client(command: Sequence[object], script: str = "") -> None:
    subprocess.run([str(word) for word in command], input=script.encode(), check=True,
                   capture_output=True)


def wait_for_server(command: Sequence[object]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            return run_client(command)
        except subprocess.CalledProcessError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def wait_for_ready_line(process: subprocess.Popen[bytes], script: str = "") -> None:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(script.encode())
    process.stdin.flush()
    if (line := process.stdout.readline()) != b"ready\n":
        raise RuntimeError(f"{process.args!r} printed {line!r}; expected a line with 'ready'")


@contextlib.contextmanager
def run_postgres(tickets: Path) -> Iterator[Server]:
    programs = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]
    directory = tickets.parent / "postgres"
    directory.mkdir(mode=0o700)
    # The server does not run as root.
    user = "nobody" if os.geteuid() == 0 else None
    if user is not None:
        shutil.chown(directory, user)
    subprocess.run([programs / "initdb", "--no-sync", "--auth=trust", "--username=tickets", "data"],
                   cwd=directory, user=user, check=True, capture_output=True)
    client = [programs / "psql", "--host", directory, "--set=ON_ERROR_STOP=1", "postgres",
              "tickets"]
    with run_process([programs / "postgres", "-D", "data", "--listen_addresses=", "--fsync=off",
                      f"--unix_socket_directories={directory}", "--shared_buffers=192MB"],
                     directory, user) as server:
        wait_for_server(client)
        run_client(client, f"{CREATE_TABLE}\n\\copy tickets FROM '{tickets}'\n{INDEX_AND_UPDATE}")
        yield Server(server.pid,
                     lambda ids: run_client(client, "".join(map(UPDATE_TICKET.format, ids))))


@contextlib.contextmanager
def run_redis(tickets: Path) -> Iterator[Server]:
    socket_path = tickets.with_name("redis.socket")
    client = ["redis-cli", "-s", socket_path]
    # redis-tools has the server under this name, and installs no service.
    with run_process(["redis-server", "--port", 0, "--unixsocket", socket_path, "--save", "",
                      "--logfile", "redis.log"], tickets.parent,
                     executable="redis-check-rdb") as server:
        wait_for_server([*client, "ping"])
        commands = []
        for line in tickets.read_text().splitlines():
            ticket_id, account, product, subject, body, opened, _, session = line.split("\t")
            commands += [f"HSET ticket:{ticket_id} account {account} subject {json.dumps(subject)} "
                         f"body {json.dumps(body)}", f"ZADD open:{product} {opened} {ticket_id}",
                         f"SET session:{session} {account} EX 86400"]
        run_client([*client, "--pipe"], "\r\n".join(commands) + "\r\n")
        yield Server(server.pid, lambda ids: run_client([*client, "--pipe"], "".join(
            f"HINCRBY ticket:{ticket_id} views 1\r\nZINCRBY viewed 1 {ticket_id}\r\n"
            f"SET session:{uuid.uuid4().hex} {ticket_id} EX 86400\r\n" for ticket_id in ids)))


@contextlib.contextmanager
def run_sqlite(tickets: Path) -> Iterator[Server]:
    with run_process(["sqlite3", "-bail", ":memory:"], tickets.parent) as shell:
        wait_for_ready_line(shell, f"{CREATE_TABLE}\n.mode tabs\n.import {tickets.name} tickets\n"
                                   f"{INDEX_AND_UPDATE}\nSELECT 'ready';\n")
        yield Server(shell.pid, lambda ids: wait_for_ready_line(
            shell, "".join(map(UPDATE_TICKET.format, ids)) + "SELECT 'ready';\n"))


@contextlib.contextmanager
def run_python(tickets: Path) -> Iterator[Server]:
    with run_process([sys.executable, "-c", PYTHON_SERVICE, tickets], tickets.parent) as service:
        wait_for_ready_line(service)
        yield Server(service.pid,
                     lambda ids: wait_for_ready_line(service, " ".join(map(str, ids)) + "\n"))


def read_pages(pid: int) -> Iterator[tuple[int, bytes]]:
    """Yields the resident pages of private mappings, and the non-zero pages of shared ones."""
    process = Path("/proc", str(pid))
    with (process / "mem").open("rb", 0) as memory, (process / "pagemap").open("rb", 0) as page_map:
        for match in re.finditer(r"^(\w+)-(\w+) rw.([ps])", (process / "maps").read_text(), re.M):
            first_page, end_page = (int(match[group], 16) // PAGE_BYTES for group in (1, 2))
            is_shared = match[3] == "s"
            entries = os.pread(page_map.fileno(), 8 * (end_page - first_page), 8 * first_page)
            for page, entry in enumerate(memoryview(entries).cast("Q"), first_page):
                if is_shared or entry & PRESENT_BIT:
                    data = os.pread(memory.fileno(), PAGE_BYTES, page * PAGE_BYTES)
                    if not is_shared or any(data):
                        yield page, data


def record_changes(server: Server, ticket_count: int, seed: int, output: BinaryIO) -> None:
    """Writes every page, and then those that differ in each later snapshot.

    A record has the snapshot's number and the page's index, as 32-bit integers, and the page.
    """
    generator = random.Random(seed)
    pages: dict[int, tuple[int, bytes]] = {}
    for snapshot, update_count in enumerate((0, *UPDATE_COUNTS)):
        # Half of the updates go to an eighth of the tickets, which are scattered.
        server.update_tickets([int(ticket_count * generator.random() ** 3) * 7919 % ticket_count
                               for _ in range(update_count)])
        for page, data in read_pages(server.pid):
            index, old_data = pages.get(page, (len(pages), b""))
            if data != old_data:
                pages[page] = index, data
                output.write(struct.pack("=II", snapshot, index) + data)


def dump_files(paths: Sequence[Path], size_bytes: int, output: BinaryIO) -> None:
    for path in paths:
        if output.tell() >= size_bytes:
            return
        with path.open("rb") as file:
            data = file.read(MAX_BYTES_PER_FILE)
        output.write(data.ljust(-(-len(data) // PAGE_BYTES) * PAGE_BYTES, b"\0"))


def list_installed_files(seed: int) -> list[Path]:
    """Omits small files, whose pages would be mostly padding."""
    paths = sorted(Path(parent, name) for parent, _, names in os.walk("/usr") for name in names)
    paths = [path for path in paths if not path.is_symlink() and os.access(path, os.R_OK)
             and path.stat().st_size >= 8 * PAGE_BYTES]
    random.Random(seed).shuffle(paths)
    return paths


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--tickets", type=int, default=250_000, help="scales every file")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--changes", action="store_true", help="record changing pages instead")
    arguments = parser.parse_args()
    if not 1 <= arguments.tickets <= 10**7:
        parser.error(f"--tickets is {arguments.tickets}; expected 1 to 10000000")
    required = {"redis-tools": shutil.which("redis-cli"), "sqlite3": shutil.which("sqlite3"),
                "postgresql": any(Path("/usr/lib/postgresql").glob("*/bin/initdb"))}
    if missing := [package for package, is_installed in required.items() if not is_installed]:
        parser.error(f"install the Debian packages {' '.join(missing)}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    @contextlib.contextmanager
    def create_file(name: str) -> Iterator[BinaryIO]:
        suffix = "changes" if arguments.changes else "pages"
        with (arguments.output_directory / f"{name}.{suffix}").open("wb") as output:
            yield output
            print(f"{output.name}: {output.tell() // MIB} MiB", flush=True)

    services: dict[str, Service] = {"postgres": run_postgres, "redis": run_redis,
                                    "sqlite": run_sqlite, "python": run_python}
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o711)
        tickets = Path(directory, "tickets.tsv")
        write_tickets(tickets, arguments.tickets, arguments.seed)
        for name, run_service in services.items():
            with run_service(tickets) as server, create_file(name) as output:
                if arguments.changes:
                    record_changes(server, arguments.tickets, arguments.seed, output)
                else:
                    output.writelines(data for _, data in read_pages(server.pid))
    if arguments.changes:
        return
    paths = list_installed_files(arguments.seed)
    for name, is_compressed, bytes_per_ticket in (("files", False, 1024), ("archives", True, 400)):
        selected = [path for path in paths if (path.suffix in COMPRESSED_SUFFIXES) == is_compressed]
        with create_file(name) as output:
            dump_files(selected, arguments.tickets * bytes_per_ticket, output)


if __name__ == "__main__":
    main()
