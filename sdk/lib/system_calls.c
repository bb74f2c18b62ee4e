// Receives the system calls that seccomp traps, and emulates those that a C library needs. A system
// call preserves the vector registers, and the first ones precede the C library's set-up, so the
// emulation uses neither.

#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <signal.h>
#include <stdio.h>

#include "emulation.h"
#include "machine.h"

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

// Null if the program has its own allocator.
#pragma weak mallopt

static bool is_library_initialized;

static long get_fixed_result(const struct system_call* call) {
  switch (call->number) {
    case SYS_getpid:
    case SYS_gettid:
    case SYS_set_tid_address:
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return 1;
    case SYS_sched_yield:
      return 0;
    // A guest has no files.
    case SYS_access:
    case SYS_open:
    case SYS_openat:
    case SYS_readlink:
    case SYS_readlinkat:
    case SYS_stat:
      return -ENOENT;
    // The C library tries these and does without them.
    case SYS_fstat:
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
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

__attribute__((used)) static long emulate_system_call(const struct system_call* call) {
  const long* arguments = call->arguments;
  switch (call->number) {
    case SYS_read:
      return cutover_emulate_read(arguments[0]);
    case SYS_write:
      return cutover_emulate_write(arguments[0], (const void*)arguments[1], arguments[2]);
    case SYS_writev:
      return cutover_emulate_writev(arguments[0], (const void*)arguments[1], arguments[2]);
    case SYS_close:
      return cutover_emulate_close(arguments[0]);
    case SYS_dup:
      return cutover_emulate_fcntl(arguments[0], F_DUPFD, 0);
    case SYS_dup2:
      return cutover_emulate_dup2(arguments[0], arguments[1]);
    case SYS_fcntl:
      return cutover_emulate_fcntl(arguments[0], arguments[1], arguments[2]);
    case SYS_lseek:
      return cutover_reject_descriptor(arguments[0], ESPIPE);
    case SYS_ioctl:
      return cutover_reject_descriptor(arguments[0], ENOTTY);
    case SYS_fdatasync:
    case SYS_fsync:
      return cutover_reject_descriptor(arguments[0], EINVAL);
    case SYS_brk:
      return cutover_emulate_brk(arguments[0]);
    case SYS_mmap:
      return cutover_emulate_mmap(arguments[0], arguments[1], arguments[2], arguments[3],
                                  arguments[4]);
    case SYS_munmap:
      return cutover_emulate_munmap(arguments[0], arguments[1]);
    case SYS_mremap:
      return cutover_emulate_mremap(arguments[0], arguments[1], arguments[2], arguments[3]);
    case SYS_madvise:
      return cutover_emulate_madvise(arguments[0], arguments[1], arguments[2]);
    case SYS_getrandom:
      return cutover_emulate_getrandom((void*)arguments[0], arguments[1], arguments[2]);
    case SYS_clock_gettime:
      return cutover_emulate_clock_gettime(arguments[0], (void*)arguments[1]);
    case SYS_clock_getres:
      return cutover_emulate_clock_getres(arguments[0], (void*)arguments[1]);
    case SYS_gettimeofday:
      return cutover_emulate_gettimeofday((void*)arguments[0], (void*)arguments[1]);
    case SYS_time:
      return cutover_emulate_time((void*)arguments[0]);
    case SYS_nanosleep:
      return cutover_emulate_clock_nanosleep(CLOCK_MONOTONIC, 0, (const void*)arguments[0]);
    case SYS_clock_nanosleep:
      return cutover_emulate_clock_nanosleep(arguments[0], arguments[1], (const void*)arguments[2]);
    case SYS_futex:
      return cutover_emulate_futex((const void*)arguments[0], arguments[1], arguments[2],
                                   (const void*)arguments[3]);
    case SYS_rt_sigaction:
      return cutover_emulate_sigaction(arguments[0], (const void*)arguments[1],
                                       (void*)arguments[2]);
    case SYS_rt_sigprocmask:
      return cutover_emulate_sigprocmask(arguments[0], (const void*)arguments[1],
                                         (void*)arguments[2]);
    case SYS_tgkill:
      return cutover_emulate_tgkill(arguments[2], call->return_address);
    // The C library would not start if it could not protect its relocations.
    case SYS_mprotect:
      if (!is_library_initialized) return 0;
      return cutover_emulate_mprotect(arguments[0], arguments[1], arguments[2]);
    default:
      return get_fixed_result(call);
  }
}

__attribute__((constructor)) static void finish_initialization(void) {
  is_library_initialized = true;
  // Otherwise the C library would hold a guest's output until it has a whole buffer.
  setvbuf(stdout, NULL, _IOLBF, 0);
  // The heap can grow a large block in place, where mremap would copy it.
  if (mallopt != NULL) mallopt(M_MMAP_MAX, 0);
}
