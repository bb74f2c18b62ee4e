// Emulates the system calls that a C library needs. Their state is in guest memory, so it migrates.
// A system call preserves the vector registers, and the first ones precede the C library's set-up,
// so this file uses neither.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/uio.h>
#include <time.h>

#include "machine.h"
#include "queues.h"

#define NANOSECONDS_PER_SECOND 1000000000L
#define STRINGIFY(value) #value
#define EXPAND_TO_STRING(value) STRINGIFY(value)

// In the order in which the entry pushes them.
struct system_call {
  long number;
  long arguments[6];
  long return_address;
};

// clang-format off
__asm__(
    ".pushsection .note.cutover, \"a\", @note\n"
    ".balign 4\n"
    ".globl cutover_image_note\n"
    "cutover_image_note:\n"
    "  .long 8, 8, 1\n"
    "  .asciz \"" ABI_NOTE_NAME "\"\n"
    "  .long " EXPAND_TO_STRING(ABI_VERSION) ", enter_system_call\n"
    ".popsection\n"
    ".pushsection .text\n"
    "enter_system_call:\n"
    "  lea -128(%rsp), %rsp\n"  // The caller's red zone.
    "  pushf; push %rbp\n"
    "  push %rcx; push %r9; push %r8; push %r10; push %rdx; push %rsi; push %rdi; push %rax\n"
    "  mov %rsp, %rbp\n"
    "  mov %rsp, %rdi\n"
    "  and $-16, %rsp\n"
    "  call emulate_system_call\n"
    "  lea 8(%rbp), %rsp\n"
    "  pop %rdi; pop %rsi; pop %rdx; pop %r10; pop %r8; pop %r9; pop %rcx\n"
    "  pop %rbp; popf\n"
    "  lea 128(%rsp), %rsp\n"
    "  jmp *%rcx\n"
    ".popsection\n");
// clang-format on

extern char _end[];

static int64_t read_offset_clock(long clock, const int64_t* offset_ns) {
  const bool is_real_time = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  for (;;) {
    const uint64_t generation = LOAD(CONTROL->clock_generation);
    call_kernel(SYS_clock_gettime, is_real_time ? CLOCK_REALTIME : CLOCK_MONOTONIC,
                (long)CONTROL->clock_buffer, 0, 0);
    const int64_t time = LOAD(CONTROL->clock_buffer[0]) * NANOSECONDS_PER_SECOND +
                         LOAD(CONTROL->clock_buffer[1]) + (is_real_time ? 0 : LOAD(*offset_ns));
    if (generation == LOAD(CONTROL->clock_generation)) return time;
  }
}

static int64_t read_clock(long clock) {
  return read_offset_clock(clock, &CONTROL->clock_offset_ns);
}

int64_t cutover_get_time(void) { return read_clock(CLOCK_MONOTONIC); }

int64_t cutover_get_host_time(void) {
  return read_offset_clock(CLOCK_MONOTONIC, &CONTROL->host_clock_offset_ns);
}

// `output` is a timespec or a timeval, whose second field counts units of `unit_ns`.
static long store_time(long clock, long* output, long unit_ns) {
  if (output == NULL) return 0;
  const int64_t time = read_clock(clock);
  output[0] = time / NANOSECONDS_PER_SECOND;
  output[1] = time % NANOSECONDS_PER_SECOND / unit_ns;
  return 0;
}

static long get_unix_seconds(long* output) {
  const long seconds = read_clock(CLOCK_REALTIME) / NANOSECONDS_PER_SECOND;
  if (output != NULL) *output = seconds;
  return seconds;
}

static long sleep_on_clock(long clock, long flags, const struct timespec* time) {
  const long max_seconds = INT64_MAX / NANOSECONDS_PER_SECOND / 2;
  int64_t deadline =
      (time->tv_sec < max_seconds ? time->tv_sec : max_seconds) * NANOSECONDS_PER_SECOND +
      time->tv_nsec;
  if ((flags & TIMER_ABSTIME) == 0) {
    clock = CLOCK_MONOTONIC;
    deadline += read_clock(clock);
  }
  for (int64_t remaining; (remaining = deadline - read_clock(clock)) > 0;) {
    STORE(CONTROL->is_guest_waiting, 1);
    wait_on_futex(&CONTROL->is_guest_waiting, 1, remaining);
  }
  return 0;
}

static long write_console(long descriptor, const uint8_t* bytes, size_t size) {
  if (descriptor != 1 && descriptor != 2) return -EBADF;
  struct abi_console* console = (struct abi_console*)ABI_CONSOLE_ADDRESS;
  for (size_t remaining = size; remaining > 0;) {
    const size_t offset = console->written % ABI_CONSOLE_BYTES;
    const size_t available = ABI_CONSOLE_BYTES - offset;
    const size_t count = remaining < available ? remaining : available;
    STORE(console->reserved, console->written + count);
    copy_bytes(console->bytes + offset, bytes + size - remaining, count);
    STORE(console->written, console->reserved);
    remaining -= count;
  }
  return size;
}

static long write_console_vector(long descriptor, const struct iovec* parts, long part_count) {
  long total = 0;
  for (long index = 0; index < part_count; ++index) {
    const long result = write_console(descriptor, parts[index].iov_base, parts[index].iov_len);
    if (result < 0) return result;
    total += result;
  }
  return total;
}

static long set_heap_end(uint64_t address) {
  static uint64_t heap_end = (uint64_t)_end;
  if (address < (uint64_t)_end || address > ABI_MEMORY_ADDRESS + CONTROL->memory_bytes) {
    return heap_end;
  }
  // calloc expects memory that the heap gains to be zero.
  if (address < heap_end) clear_bytes((void*)address, heap_end - address);
  return heap_end = address;
}

__attribute__((used)) static long emulate_system_call(const struct system_call* call) {
  const long* arguments = call->arguments;
  switch (call->number) {
    case SYS_write:
      return write_console(arguments[0], (const uint8_t*)arguments[1], arguments[2]);
    case SYS_writev:
      return write_console_vector(arguments[0], (const struct iovec*)arguments[1], arguments[2]);
    case SYS_read:
      return arguments[0] == 0 ? 0 : -EBADF;
    case SYS_brk:
      return set_heap_end(arguments[0]);
    case SYS_clock_gettime:
      return store_time(arguments[0], (long*)arguments[1], 1);
    case SYS_gettimeofday:
      return store_time(CLOCK_REALTIME, (long*)arguments[0], 1000);
    case SYS_time:
      return get_unix_seconds((long*)arguments[0]);
    case SYS_nanosleep:
      return sleep_on_clock(CLOCK_MONOTONIC, 0, (const struct timespec*)arguments[0]);
    case SYS_clock_nanosleep:
      return sleep_on_clock(arguments[0], arguments[1], (const struct timespec*)arguments[2]);
    case SYS_tgkill:
      report_crash(arguments[2], 0, call->return_address);
    case SYS_getpid:
    case SYS_gettid:
    case SYS_set_tid_address:
    case SYS_getuid:
    case SYS_geteuid:
      return 1;
    case SYS_futex:
    case SYS_mprotect:
    case SYS_rt_sigaction:
    case SYS_rt_sigprocmask:
    case SYS_sched_yield:
      return 0;
    // malloc then uses brk.
    case SYS_mmap:
      return -ENOMEM;
    // A guest has no files.
    case SYS_access:
    case SYS_open:
    case SYS_openat:
    case SYS_readlink:
    case SYS_readlinkat:
    case SYS_stat:
      return -ENOENT;
    // The C library tries these and does without them.
    case SYS_close:
    case SYS_fstat:
    case SYS_getrandom:
    case SYS_ioctl:
    case SYS_lseek:
    case SYS_madvise:
    case SYS_newfstatat:
    case SYS_arch_prctl:
    case SYS_prlimit64:
    case SYS_rseq:
    case SYS_sched_getaffinity:
    case SYS_set_robust_list:
    case SYS_sysinfo:
    case SYS_uname:
      return -ENOSYS;
    default:
      report_crash(SIGSYS, call->number, call->return_address);
  }
}

// Otherwise the C library would hold a guest's output until it has a whole buffer.
__attribute__((constructor)) static void configure_standard_output(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
}
