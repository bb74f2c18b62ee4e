#!/usr/bin/env python3
"""Measure QEMU pre-copy live migration over loopback TCP or a slower link, and print JSON.

Each VM runs a tiny multiboot guest under TCG. The guest fills its RAM with
pseudo-random data, unless a corpus is loaded, then dirties a working set from
a 1 kHz timer and halts between ticks, so an idle guest uses no CPU. Needs
Linux, qemu-system-x86_64 and x86 GNU binutils (as, ld).

The exit status is 0 if every migration completed and 1 otherwise.
"""

from __future__ import annotations

import argparse
import itertools
import json
import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import fabric

JsonObject = dict[str, Any]

PAGE_SIZE = 4096
MIB = 1 << 20
GIB = 1 << 30
MAX_MEMORY_MIB = 3072  # The guest is 32-bit and does not enable paging.
UNLIMITED_BANDWIDTH = 1 << 40
BOOT_TIMEOUT_SECONDS = 120.0
QMP_TIMEOUT_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.05
RATE_SAMPLE_SECONDS = 0.5

# Guest physical memory layout.
KERNEL_ADDRESS = 1 * MIB
READY_ADDRESS = KERNEL_ADDRESS + MIB // 2
COUNTER_ADDRESS = READY_ADDRESS + 4
DATA_ADDRESS = 2 * MIB
FIRMWARE_RESERVED_BYTES = 1 * MIB  # At the top of RAM.
TICKS_PER_SECOND = 1000

GUEST_SOURCE = r"""
        .code32
        .text
        .long 0x1BADB002, 0, -0x1BADB002        # Multiboot header.
        .globl _start
_start: lgdt gdt_pointer
        ljmp $8, $1f
1:      mov $READY_ADDRESS - PAGE_SIZE, %esp

        # Fill RAM with xorshift32 output, leaving ZERO_PER_MILLE of pages zero.
        mov $DATA_ADDRESS, %edi
        .if HAS_CORPUS
        jmp start_timer
        .endif
        mov $0x9E3779B9, %eax
        xor %ebx, %ebx
fill_page:
        lea PAGE_SIZE(%edi), %esi
        add $ZERO_PER_MILLE, %ebx
        cmp $1000, %ebx
        jb fill_word
        sub $1000, %ebx
        jmp next_page
fill_word:
        .rept 16
        mov %eax, %edx; shl $13, %edx; xor %edx, %eax
        mov %eax, %edx; shr $17, %edx; xor %edx, %eax
        mov %eax, %edx; shl $5, %edx;  xor %edx, %eax
        mov %eax, (%edi)
        add $4, %edi
        .endr
        cmp %esi, %edi
        jb fill_word
next_page:
        mov %esi, %edi
        cmp $DATA_END, %edi
        jb fill_page

        # Disable the local APIC and route the PIT through the PIC to vector 32.
start_timer:
        mov $0x1B, %ecx                         # IA32_APIC_BASE.
        rdmsr
        btr $11, %eax
        wrmsr
        mov $handle_tick, %eax
        mov %ax, timer_gate
        shr $16, %eax
        mov %ax, timer_gate + 6
        lidt idt_pointer
        .macro write_port port, value
        mov $\value, %al
        out %al, $\port
        .endm
        write_port 0x20, 0x11
        write_port 0x21, 32
        write_port 0x21, 0x04
        write_port 0x21, 0x03                   # Automatic end of interrupt.
        write_port 0x21, 0xFE
        .set PIT_DIVISOR, 1193182 / TICKS_PER_SECOND
        write_port 0x43, 0x34
        write_port 0x40, (PIT_DIVISOR & 0xFF)
        write_port 0x40, (PIT_DIVISOR >> 8)

        movl $0, COUNTER_ADDRESS
        movl $1, READY_ADDRESS
        mov $DATA_ADDRESS, %edi
        xor %ebx, %ebx                          # Credit, in pages * ticks/s.
        .if PAGES_PER_SECOND
        sti
        .endif
wait_for_tick:
        hlt
        jmp wait_for_tick

        # Change one word in each of the next pages of the working set.
handle_tick:
        add $PAGES_PER_SECOND, %ebx
dirty_page:
        cmp $TICKS_PER_SECOND, %ebx
        jb 2f
        sub $TICKS_PER_SECOND, %ebx
        incl (%edi)
        incl COUNTER_ADDRESS
        add $PAGE_SIZE, %edi
        cmp $WORKING_SET_END, %edi
        jb dirty_page
        mov $DATA_ADDRESS, %edi
        jmp dirty_page
2:      iret

        .data
gdt:    .quad 0, 0x00CF9A000000FFFF
gdt_pointer:
        .word 15
        .long gdt
idt:    .fill 32, 8, 0
timer_gate:
        .word 0, 8, 0x8E00, 0
idt_pointer:
        .word 33 * 8 - 1
        .long idt
"""


class QemuError(RuntimeError):
    """QEMU exited, or rejected a command."""


@dataclass(frozen=True)
class Options:
    qemu: str
    machine: str
    vm_count: int
    memory_mib: int
    memory_backend: str
    preallocate: bool
    zero_fraction: float
    corpus: str | None
    dirty_mib_per_second: float
    working_set_mib: int
    multifd_channels: int
    zstd_level: int | None
    host_rate: str | None
    downtime_limit_ms: int
    tls: bool
    timeout: float


@dataclass(frozen=True)
class Host:
    address: str = "127.0.0.1"
    command_prefix: tuple[str, ...] = ()


@dataclass(frozen=True)
class MigrationResult:
    status: str
    total_time_ms: int | None
    # QEMU's own figure, measured on the source.
    downtime_ms: int | None
    # From the source's STOP event to the destination's RESUME event.
    stop_to_resume_ms: float | None
    transferred_bytes: int
    dirty_sync_count: int
    source_cpu_seconds: float
    destination_cpu_seconds: float
    dirty_mib_per_second_before: float
    dirty_mib_per_second_during: float
    # False if the destination resumed with an out-of-date copy of the guest's page counter.
    counter_preserved: bool | None
    start_time: float
    end_time: float


class QemuProcess:
    """One QEMU process and its QMP connection; `cleanup` owns both."""

    def __init__(self, command: list[str], cleanup: ExitStack) -> None:
        self._events: list[JsonObject] = []
        self._buffer = b""
        self._socket, child_socket = socket.socketpair()
        cleanup.enter_context(self._socket)
        with child_socket:
            descriptor = child_socket.fileno()
            self._process = subprocess.Popen(
                [*command, "-chardev", f"socket,id=qmp,fd={descriptor}",
                 "-mon", "chardev=qmp,mode=control"],
                stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, pass_fds=[descriptor])
        cleanup.callback(self._process.wait)
        cleanup.callback(self._process.kill)
        self._read_message(time.monotonic() + QMP_TIMEOUT_SECONDS)  # The greeting.
        self.execute_command("qmp_capabilities")

    def _read_message(self, deadline: float) -> JsonObject:
        while b"\n" not in self._buffer:
            self._socket.settimeout(max(deadline - time.monotonic(), 0.001))
            chunk = self._socket.recv(65536)
            if not chunk:
                raise QemuError(f"QEMU exited with status {self._process.wait()}")
            self._buffer += chunk
        line, self._buffer = self._buffer.split(b"\n", 1)
        message: JsonObject = json.loads(line)
        if "event" in message:
            self._events.append(message)
        return message

    def execute_command(self, name: str, arguments: JsonObject | None = None) -> Any:
        self._socket.sendall(json.dumps({"execute": name, "arguments": arguments or {}}).encode())
        deadline = time.monotonic() + QMP_TIMEOUT_SECONDS
        while True:
            message = self._read_message(deadline)
            if "error" in message:
                raise QemuError(f"{name}: {message['error']['desc']}")
            if "return" in message:
                return message["return"]

    def wait_for_event(self, name: str, timeout: float, statuses: tuple[str, ...] = ()) -> float:
        """Return the Unix time of the first matching event, or raise TimeoutError."""
        deadline = time.monotonic() + timeout
        while True:
            for event in self._events:
                if event["event"] == name and (not statuses or event["data"]["status"] in statuses):
                    timestamp = event["timestamp"]
                    return float(timestamp["seconds"] + timestamp["microseconds"] / 1e6)
            self._read_message(deadline)

    def read_guest_word(self, address: int) -> int:
        output = self.execute_command("human-monitor-command",
                                      {"command-line": f"xp /1wx {address:#x}"})
        return int(output.split()[-1], 16)

    def read_cpu_seconds(self) -> float:
        """Return the user plus system time of all threads, including finished ones."""
        # Linux's encoding of clock_getcpuclockid(pid), which Python does not expose.
        return time.clock_gettime((~self._process.pid << 3) | 2)


def build_guest(options: Options, output_directory: Path) -> Path:
    data_end = options.memory_mib * MIB - FIRMWARE_RESERVED_BYTES
    symbols = {
        "PAGE_SIZE": PAGE_SIZE,
        "READY_ADDRESS": READY_ADDRESS,
        "COUNTER_ADDRESS": COUNTER_ADDRESS,
        "DATA_ADDRESS": DATA_ADDRESS,
        "DATA_END": data_end,
        "WORKING_SET_END": min(DATA_ADDRESS + options.working_set_mib * MIB, data_end),
        "ZERO_PER_MILLE": round(options.zero_fraction * 1000),
        "HAS_CORPUS": int(options.corpus is not None),
        "TICKS_PER_SECOND": TICKS_PER_SECOND,
        "PAGES_PER_SECOND": round(options.dirty_mib_per_second * MIB / PAGE_SIZE),
    }
    definitions = "".join(f".set {name}, {value}\n" for name, value in symbols.items())
    object_path = output_directory / "guest.o"
    kernel_path = output_directory / "guest.elf"
    subprocess.run(["as", "--32", "-o", object_path],
                   input=definitions + GUEST_SOURCE, text=True, check=True)
    subprocess.run(["ld", "-m", "elf_i386", f"-Ttext-segment={KERNEL_ADDRESS:#x}",
                    "-o", kernel_path, object_path], check=True)
    return kernel_path


def create_hosts(host_rate: str | None) -> tuple[Host, Host]:
    """Return the source and the destination. Across a link, each has half of the cores."""
    if host_rate is None:
        return Host(), Host()
    fabric.isolate_process()
    # The parser supplies the other options' defaults. The scenario is not read.
    options = fabric.parse_options(["--host-rate", host_rate, os.devnull])
    addresses = fabric.Fabric(options).build_topology({"hosts_per_rack": 1, "backend_hosts": 0})
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    source, destination = (
        Host(addresses[name], ("ip", "netns", "exec", name, "taskset", "-c", ",".join(share)))
        for name, share in (("r0h0", cores[:len(cores) // 2]), ("r1h0", cores[len(cores) // 2:])))
    return source, destination


def list_loader_arguments(options: Options, output_directory: Path) -> list[str]:
    """Repeat or cut each of the corpus's files by the same factor, so that they fill RAM."""
    if options.corpus is None:
        return []
    paths = sorted(Path(options.corpus).iterdir())
    image_bytes = options.memory_mib * MIB - FIRMWARE_RESERVED_BYTES - DATA_ADDRESS
    scale = image_bytes / sum(path.stat().st_size for path in paths)
    arguments = []
    address = DATA_ADDRESS
    for path in paths:
        contents = path.read_bytes()
        pages = itertools.cycle(contents[offset:offset + PAGE_SIZE]
                                for offset in range(0, len(contents), PAGE_SIZE))
        with (output_directory / path.name).open("wb") as image:
            image.writelines(itertools.islice(pages, int(len(contents) * scale) // PAGE_SIZE))
            arguments += ["-device", f"loader,file={image.name},addr={address},force-raw=on"]
            address += image.tell()
    return arguments


def start_qemu(options: Options, host: Host, kernel_path: Path, is_source: bool,
               cleanup: ExitStack) -> QemuProcess:
    preallocate = "on" if options.preallocate and not is_source else "off"
    command = [
        *host.command_prefix, options.qemu, "-accel", "tcg", "-nodefaults", "-no-user-config",
        "-no-reboot", "-display", "none", "-kernel", str(kernel_path),
        "-machine", f"{options.machine},memory-backend=ram",
        "-object", f"memory-backend-{options.memory_backend},id=ram,"
                   f"size={options.memory_mib}M,prealloc={preallocate}",
    ]
    capabilities = ["events"]
    parameters: JsonObject = {"max-bandwidth": UNLIMITED_BANDWIDTH,
                              "downtime-limit": options.downtime_limit_ms}
    if is_source:
        command += list_loader_arguments(options, kernel_path.parent)
    else:
        command += ["-incoming", "defer"]
    if options.multifd_channels:
        capabilities.append("multifd")
        parameters["multifd-channels"] = options.multifd_channels
    if options.zstd_level is not None:
        parameters |= {"multifd-compression": "zstd", "multifd-zstd-level": options.zstd_level}
    if options.tls:
        endpoint = "client,username=qemu" if is_source else "server"
        command += ["-object", f"tls-creds-psk,id=tls,endpoint={endpoint},"
                               f"dir={kernel_path.parent},priority=NORMAL:-CIPHER-ALL:+AES-128-GCM"]
        parameters["tls-creds"] = "tls"
    qemu = QemuProcess(command, cleanup)
    qemu.execute_command("migrate-set-capabilities", {
        "capabilities": [{"capability": name, "state": True} for name in capabilities]})
    qemu.execute_command("migrate-set-parameters", parameters)
    return qemu


def wait_for_guest(source: QemuProcess) -> None:
    deadline = time.monotonic() + BOOT_TIMEOUT_SECONDS
    while source.read_guest_word(READY_ADDRESS) != 1:
        if time.monotonic() > deadline:
            raise TimeoutError("the guest did not finish filling its RAM")
        time.sleep(POLL_INTERVAL_SECONDS)


def compute_dirty_rate(page_count: int, seconds: float) -> float:
    return round(page_count * PAGE_SIZE / MIB / seconds, 1)


def measure_dirty_rate(source: QemuProcess) -> float:
    start_count, start_time = source.read_guest_word(COUNTER_ADDRESS), time.monotonic()
    time.sleep(RATE_SAMPLE_SECONDS)
    page_count = source.read_guest_word(COUNTER_ADDRESS) - start_count
    return compute_dirty_rate(page_count, time.monotonic() - start_time)


def migrate_vm(source: QemuProcess, destination: QemuProcess, address: str,
               timeout: float) -> MigrationResult:
    destination.execute_command("migrate-incoming", {"uri": f"tcp:{address}:0"})
    port = destination.execute_command("query-migrate")["socket-address"][0]["port"]
    rate_before = measure_dirty_rate(source)

    start_count = source.read_guest_word(COUNTER_ADDRESS)
    source_cpu_start = source.read_cpu_seconds()
    destination_cpu_start = destination.read_cpu_seconds()
    start_time = time.time()
    source.execute_command("migrate", {"uri": f"tcp:{address}:{port}"})
    try:
        source.wait_for_event("MIGRATION", timeout, statuses=("completed", "failed"))
    except TimeoutError:
        pass  # Reported below from the status that is still "active".
    report = source.execute_command("query-migrate")
    stop_to_resume_ms = None
    if report["status"] == "completed":
        stop_time = source.wait_for_event("STOP", QMP_TIMEOUT_SECONDS)
        end_time = destination.wait_for_event("RESUME", QMP_TIMEOUT_SECONDS)
        stop_to_resume_ms = round((end_time - stop_time) * 1000, 2)
    else:
        stop_time = end_time = time.time()
    source_cpu_seconds = source.read_cpu_seconds() - source_cpu_start
    destination_cpu_seconds = destination.read_cpu_seconds() - destination_cpu_start

    end_count = source.read_guest_word(COUNTER_ADDRESS)
    counter_preserved = None
    if report["status"] == "completed":
        counter_preserved = destination.read_guest_word(COUNTER_ADDRESS) >= end_count
    return MigrationResult(
        status="timeout" if report["status"] == "active" else report["status"],
        total_time_ms=report.get("total-time"),
        downtime_ms=report.get("downtime"),
        stop_to_resume_ms=stop_to_resume_ms,
        transferred_bytes=report.get("ram", {}).get("transferred", 0),
        dirty_sync_count=report.get("ram", {}).get("dirty-sync-count", 0),
        source_cpu_seconds=round(source_cpu_seconds, 4),
        destination_cpu_seconds=round(destination_cpu_seconds, 4),
        dirty_mib_per_second_before=rate_before,
        dirty_mib_per_second_during=compute_dirty_rate(end_count - start_count,
                                                       stop_time - start_time),
        counter_preserved=counter_preserved,
        start_time=start_time,
        end_time=end_time,
    )


def summarize_results(results: list[MigrationResult]) -> JsonObject:
    seconds = max(result.end_time for result in results) - min(
        result.start_time for result in results)
    transferred_bytes = sum(result.transferred_bytes for result in results)
    gib = max(transferred_bytes, 1) / GIB
    return {
        "completed": all(result.status == "completed" for result in results),
        "total_seconds": round(seconds, 4),
        "transferred_bytes": transferred_bytes,
        "gib_per_second": round(gib / seconds, 3),
        "source_cpu_seconds_per_gib": round(
            sum(result.source_cpu_seconds for result in results) / gib, 3),
        "destination_cpu_seconds_per_gib": round(
            sum(result.destination_cpu_seconds for result in results) / gib, 3),
        "migrations": [asdict(result) for result in results],
    }


def run_benchmark(options: Options) -> JsonObject:
    source_host, destination_host = create_hosts(options.host_rate)
    # The stack unwinds first, so on an error the workers see QEMU exit and return.
    with ThreadPoolExecutor(options.vm_count) as executor, ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="qemu-")))
        kernel_path = build_guest(options, directory)
        if options.tls:
            (directory / "keys.psk").write_text(f"qemu:{secrets.token_hex(32)}\n")
        pairs = [(start_qemu(options, source_host, kernel_path, is_source=True, cleanup=cleanup),
                  start_qemu(options, destination_host, kernel_path, is_source=False,
                             cleanup=cleanup))
                 for _ in range(options.vm_count)]
        for source, _ in pairs:
            wait_for_guest(source)
        version = pairs[0][0].execute_command("query-version")["qemu"]
        futures = [executor.submit(migrate_vm, source, destination, destination_host.address,
                                   options.timeout)
                   for source, destination in pairs]
        results = [future.result() for future in futures]
    return {"qemu_version": "{major}.{minor}.{micro}".format(**version),
            "options": asdict(options), **summarize_results(results)}


def parse_options() -> Options:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0],
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("--qemu", default="qemu-system-x86_64", help="QEMU executable")
    add_option("--machine", default="pc", choices=["pc", "microvm"], help="QEMU machine type")
    add_option("--vm-count", type=int, default=1, help="concurrent migrations")
    add_option("--memory-mib", type=int, default=2048, help="RAM of each VM")
    add_option("--memory-backend", default="ram", choices=["ram", "memfd"],
               help="ram is anonymous memory with transparent huge pages")
    add_option("--preallocate", action="store_true",
               help="fault in the destination's RAM before timing starts")
    add_option("--zero-fraction", type=float, default=0.0, help="fraction of pages left zero")
    add_option("--corpus", help="directory of raw pages to fill RAM with")
    add_option("--dirty-mib-per-second", type=float, default=0.0, help="target guest dirty rate")
    add_option("--working-set-mib", type=int, default=512, help="region that the guest dirties")
    add_option("--multifd-channels", type=int, default=0, help="0 uses a single stream")
    add_option("--zstd-level", type=int, help="compress pages; needs --multifd-channels")
    add_option("--host-rate", help="use fabric.py's network with links of this rate; needs root")
    add_option("--downtime-limit-ms", type=int, default=300, help="QEMU's downtime-limit")
    add_option("--tls", action="store_true", help="TLS with a pre-shared key and AES-128-GCM")
    add_option("--timeout", type=float, default=60.0, help="seconds allowed for each migration")
    options = Options(**vars(parser.parse_args()))
    if not 8 <= options.memory_mib <= MAX_MEMORY_MIB:
        parser.error(f"--memory-mib must be between 8 and {MAX_MEMORY_MIB}")
    if not 0 <= options.zero_fraction <= 1:
        parser.error("--zero-fraction must be between 0 and 1")
    if min(options.vm_count, options.working_set_mib, options.timeout) <= 0:
        parser.error("--vm-count, --working-set-mib and --timeout must be positive")
    if min(options.dirty_mib_per_second, options.multifd_channels, options.downtime_limit_ms) < 0:
        parser.error("rates, channel counts and limits must not be negative")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _frame: sys.exit(128 + number))
    try:
        summary = run_benchmark(options)
    except (QemuError, OSError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(json.dumps(summary, indent=2))
    return 0 if summary["completed"] else 1


if __name__ == "__main__":
    sys.exit(main())
