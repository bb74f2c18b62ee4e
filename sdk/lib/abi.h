// The binary interface between a guest's SDK, its runner and the daemon. A guest can overwrite all
// of it, so the daemon checks each value that it reads.
#pragma once

#include <stdint.h>

// A host runs the images of its version and of earlier ones. Hosts of release 0.6.0 have version 1.
#define ABI_VERSION 2
#define ABI_PAGE_SIZE 4096

// Guest memory holds, in order: the stack, the console, the image and the heap. The stack comes
// first, so that an overflow faults.
#define ABI_MEMORY_ADDRESS 0x2c0000UL
#define ABI_CONSOLE_ADDRESS 0x3c0000UL
#define ABI_IMAGE_ADDRESS 0x400000UL
#define ABI_MAX_MEMORY_BYTES (64UL << 30)
#define ABI_CONTROL_ADDRESS 0x200000000000UL
// Page N of the window is the direct mapping of handle N, or is unmapped. After a fault in the
// window, the guest continues at the address in r11, if that closely follows the instruction.
#define ABI_WINDOW_ADDRESS 0x210000000000UL
#define ABI_WINDOW_PAGES 4096
#define ABI_MAX_RECOVERY_DISTANCE 64

// An access of at most this size copies its aligned 8-byte words atomically, in ascending order.
#define ABI_MAX_ORDERED_BYTES 512

#define ABI_QUEUE_BYTES (256U << 10)
// The guest rings the doorbell when this much of its calls is unread, even if the daemon batches.
#define ABI_DOORBELL_BYTES (ABI_QUEUE_BYTES / 4)
#define ABI_CONSOLE_BYTES (ABI_IMAGE_ADDRESS - ABI_CONSOLE_ADDRESS - 16)
#define ABI_DIRTY_WORDS (ABI_MAX_MEMORY_BYTES / ABI_PAGE_SIZE / 64)
#define ABI_MAX_FAULT_PAGES 16
#define ABI_MAX_POLL_NS 320000
#define ABI_RANDOM_BYTES 256
#define ABI_NOTE_NAME "Cutover"
#define ABI_PAUSE_SIGNAL SIGUSR1
// The runner unmaps each revoked page of the window, and then calls msync there.
#define ABI_REVOKE_SIGNAL SIGUSR2

// The runner's file descriptors.
enum {
  ABI_DOORBELL_FD,
  ABI_MEMORY_FD,
  ABI_CONTROL_FD,
  ABI_SOCKET_FD,
  // The daemon installs a granter's memory here when it approves an mmap in the window.
  ABI_GRANTER_FD = 15,
};

// The contents of the ELF note that marks an image.
struct abi_note {
  uint32_t version;
  // A system call that seccomp traps continues here, with its return address in rcx.
  uint32_t system_call_entry;
};

// Byte N of the output is at N % ABI_CONSOLE_BYTES. A write advances `reserved`, then `written`.
struct abi_console {
  uint64_t reserved;
  uint64_t written;
  uint8_t bytes[ABI_CONSOLE_BYTES];
};

enum abi_kind {
  ABI_FIND_VM,
  ABI_ALLOCATE_PORT,
  ABI_GRANT,
  ABI_REVOKE,
  // Its value is 1 if the port was masked before.
  ABI_MASK,
  // `target` is 1 for cutover_connect.
  ABI_BIND,
  ABI_REBIND,
  ABI_CLOSE,
  ABI_NOTIFY,
  ABI_MAP,
  ABI_UNMAP,
  ABI_WRITE,
  ABI_READ,
  // A payload for a benchmark's observer, which cutoverd discards. It has no completion.
  ABI_TRACE,
  // From the daemon: `target` is the value, `argument` the result code, and `remote` the id that
  // ABI_FIND_VM found or else the remote VM's epoch.
  ABI_COMPLETION,
  // From the daemon: `target` is the port, and `argument` counts its notifications.
  ABI_PENDING,
  // From the daemon: it has executed a call with `reports_start`. As ABI_COMPLETION, with the port
  // or handle that the call takes.
  ABI_STARTED,
  // From the daemon: `cookie` is a benchmark's signal.
  ABI_SIGNAL,
  // From the daemon: a peer has bound or closed the port `target`, or is gone.
  ABI_PORT_CHANGED,
  ABI_LISTEN,
  // Its completion has an abi_connection.
  ABI_ACCEPT,
  // Its value is an abi_port_state.
  ABI_GET_PORT_STATE,
};

// As cutover_port_state.
enum abi_port_state {
  ABI_PORT_FREE,
  ABI_PORT_LISTENING,
  ABI_PORT_UNBOUND,
  ABI_PORT_BOUND,
  ABI_PORT_CLOSED,
  ABI_PORT_REMOTE_GONE,
};

struct abi_connection {
  uint64_t remote;
  uint32_t port;
  uint32_t remote_port;
  char name[64];
};

// True for the calls that reach no other VM.
static inline int abi_is_local(uint8_t kind) {
  return kind < ABI_BIND || (kind >= ABI_LISTEN && kind <= ABI_GET_PORT_STATE);
}

static inline int abi_is_call(uint8_t kind) { return kind <= ABI_TRACE || abi_is_local(kind) != 0; }

// A call or an event. `payload_bytes`, at most a page, follow it in the queue.
struct abi_message {
  uint64_t cookie[2];
  uint64_t remote;
  uint32_t target;
  uint32_t argument;
  uint8_t kind;
  uint8_t reports_start;
  uint16_t read_bytes;
  uint32_t payload_bytes;
};

// True if the guest waits for the daemon itself to answer `call`.
static inline int abi_is_synchronous(const struct abi_message* call) {
  return abi_is_local(call->kind) != 0 || call->reports_start != 0;
}

// A ring of bytes with one producer and one consumer. The indexes wrap at 2^32.
struct abi_queue {
  uint32_t head __attribute__((aligned(64)));
  uint32_t tail __attribute__((aligned(64)));
  uint8_t bytes[ABI_QUEUE_BYTES] __attribute__((aligned(64)));
};

// The signal frame's contents, in a layout that is the same on every processor.
struct abi_registers {
  // In the order of ucontext_t, from r8 to the flags.
  uint64_t general[18];
  uint64_t fs_base;
  // XSTATE_BV: the components that are not in their initial state.
  uint64_t components;
  // The FXSAVE area up to xmm15.
  uint8_t legacy[416];
  // XSAVE components 2, 5, 6 and 7 (AVX and AVX-512).
  uint8_t extended[256 + 64 + 512 + 1024];
};
enum { ABI_STACK_POINTER = 15, ABI_INSTRUCTION_POINTER = 16, ABI_MXCSR_OFFSET = 24 };

// The other state that an unprivileged instruction can set. Version 0.5 does not move it. Every
// byte is 0 unless the guest has changed that state.
struct abi_extra_registers {
  uint64_t gs_base;
  uint16_t ds, es, fs, gs;
  // Each is XORed with its initial value.
  uint32_t cs, pkru;
  // XSAVE components 3, 4 and 19 (MPX and APX).
  uint8_t extended[64 + 64 + 128];
};

enum abi_window_state {
  ABI_WINDOW_CLOSED,
  ABI_WINDOW_OFFERED,
  ABI_WINDOW_MAPPED,
  ABI_WINDOW_REVOKED
};

struct abi_window_entry {
  uint16_t state;
  uint16_t is_writable;
  // Of the granted page, in the file of the granter's memory.
  uint64_t file_offset;
};

// The results of CPUID that list instruction set extensions, by leaf and register.
enum abi_cpuid_word {
  ABI_CPUID_1_ECX,
  ABI_CPUID_7_EBX,
  ABI_CPUID_7_ECX,
  ABI_CPUID_7_EDX,
  ABI_CPUID_7_1_EAX,
  ABI_CPUID_EXTENDED_ECX,
  ABI_CPUID_WORD_COUNT,
};

// Shared by the daemon and one runner. Only the registers and the queues migrate. Images contain
// the offsets of its fields, so a new field goes at the end.
struct abi_control {
  // Set before the runner starts.
  uint64_t memory_bytes;
  uint64_t memory_file_offset;
  uint64_t text_address;
  uint64_t text_bytes;
  uint64_t system_call_entry;
  int64_t daemon_pid;
  uint32_t hidden_cpuid_bits[ABI_CPUID_WORD_COUNT];

  // The guest's clock is CLOCK_MONOTONIC plus the offset. The generation changes with the host.
  int64_t clock_offset_ns;
  uint64_t clock_generation;
  // Likewise for the host's clock, on which a benchmark measures.
  int64_t host_clock_offset_ns;
  // The only timespec that clock_gettime may fill. The kernel cannot store to a protected page.
  int64_t clock_buffer[2];

  // A futex. The runner sets it once `registers` are saved, and loads them when it is cleared.
  uint32_t is_paused;
  struct abi_registers registers;

  // Set before a crashed runner exits. For SIGSYS, the detail is the system call's number.
  uint32_t crash_signal;
  uint64_t crash_detail;
  uint64_t crash_instruction;

  // Each side sets its flag before it sleeps. The other clears it and wakes that side.
  uint32_t is_guest_waiting __attribute__((aligned(64)));
  // How long the guest polls before it sleeps, at most ABI_MAX_POLL_NS.
  uint32_t poll_ns;
  uint32_t is_daemon_waiting __attribute__((aligned(64)));
  // The daemon has events that did not fit in the queue.
  uint32_t has_event_backlog;
  struct abi_queue calls;
  struct abi_queue events;
  // No page of the window is mapped at or above this handle.
  uint32_t window_limit;
  struct abi_window_entry window[ABI_WINDOW_PAGES];

  // While throttled, each write fault takes one unit of `fault_quota`, a futex.
  uint32_t is_throttled;
  uint32_t fault_quota;
  // A bit for each page that the runner has unprotected, and one for each nonzero word of those.
  uint64_t dirty_summary[ABI_DIRTY_WORDS / 64];
  uint64_t dirty_pages[ABI_DIRTY_WORDS];

  // The CPU time that the guest has used on earlier hosts. It is in the last page that version 0.5
  // maps, where it reads as 0.
  int64_t cpu_clock_offset_ns;
  // Set before the runner starts: Linux allows WRFSBASE and WRGSBASE.
  uint32_t has_fsgsbase;
  // The runner sets it before the guest's first instruction on this host.
  uint32_t has_resumed;
  struct abi_extra_registers extra_registers;
  // As `clock_buffer`, for getrandom.
  uint8_t random_buffer[ABI_RANDOM_BYTES];
};
