// The seccomp filters. Every system call that they do not list raises SIGSYS.

#include <asm/prctl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "runner.h"

#define NUMBER offsetof(struct seccomp_data, nr)
#define LOW_HALF(index) offsetof(struct seccomp_data, args[index])
#define HIGH_HALF(index) (LOW_HALF(index) + 4)
#define MAX_CONDITIONS 3

// It matches a call for which each of its words of seccomp_data has the given value.
struct rule {
  uint32_t condition_count;
  struct {
    uint32_t offset;
    uint32_t value;
  } conditions[MAX_CONDITIONS];
};

#define WINDOW_RULE(number)                                           \
  {                                                                   \
    2, { {NUMBER, number}, {HIGH_HALF(0), ABI_WINDOW_ADDRESS >> 32} } \
  }

static long install_filter(const struct rule* rules, size_t rule_count, uint32_t match_action,
                           uint32_t default_action, long flags) {
  static struct sock_filter code[128];
  struct sock_filter* next = code;
  const uint16_t load = BPF_LD | BPF_W | BPF_ABS;
  const uint16_t compare = BPF_JMP | BPF_JEQ | BPF_K;
  *next++ = (struct sock_filter)BPF_STMT(load, offsetof(struct seccomp_data, arch));
  *next++ = (struct sock_filter)BPF_JUMP(compare, AUDIT_ARCH_X86_64, 1, 0);
  *next++ = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS);
  for (const struct rule* rule = rules; rule < rules + rule_count; ++rule) {
    for (uint32_t index = 0; index < rule->condition_count; ++index) {
      const uint8_t skip_count = 2 * (rule->condition_count - index) - 1;
      *next++ = (struct sock_filter)BPF_STMT(load, rule->conditions[index].offset);
      *next++ = (struct sock_filter)BPF_JUMP(compare, rule->conditions[index].value, 0, skip_count);
    }
    *next++ = (struct sock_filter)BPF_STMT(BPF_RET, match_action);
  }
  *next++ = (struct sock_filter)BPF_STMT(BPF_RET, default_action);
  const struct sock_fprog program = {next - code, code};
  return require_success(
      call_kernel(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, (long)&program, 0),
      "install a seccomp filter");
}

int install_window_filter(void) {
  static const struct rule rules[] = {WINDOW_RULE(SYS_mmap), WINDOW_RULE(SYS_msync)};
  return install_filter(rules, sizeof(rules) / sizeof(*rules), SECCOMP_RET_USER_NOTIF,
                        SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_NEW_LISTENER);
}

void install_confinement_filter(int fault_descriptor) {
  const uint64_t clock_buffer = (uint64_t)CONTROL->clock_buffer;
  const uint64_t random_buffer = (uint64_t)CONTROL->random_buffer;
  const struct rule rules[] = {
      {1, {{NUMBER, SYS_rt_sigreturn}}},
      {3,
       {{NUMBER, SYS_ioctl}, {LOW_HALF(0), fault_descriptor}, {LOW_HALF(1), UFFDIO_WRITEPROTECT}}},
      {2, {{NUMBER, SYS_futex}, {LOW_HALF(1), FUTEX_WAIT}}},
      // Linux continues a timed wait with it, after the process was stopped or frozen.
      {1, {{NUMBER, SYS_restart_syscall}}},
      {2, {{NUMBER, SYS_write}, {LOW_HALF(0), ABI_DOORBELL_FD}}},
      {3,
       {{NUMBER, SYS_clock_gettime},
        {LOW_HALF(1), (uint32_t)clock_buffer},
        {HIGH_HALF(1), clock_buffer >> 32}}},
      {3,
       {{NUMBER, SYS_getrandom},
        {LOW_HALF(0), (uint32_t)random_buffer},
        {HIGH_HALF(0), random_buffer >> 32}}},
      {2, {{NUMBER, SYS_arch_prctl}, {LOW_HALF(0), ARCH_GET_FS}}},
      {2, {{NUMBER, SYS_arch_prctl}, {LOW_HALF(0), ARCH_SET_FS}}},
      {2, {{NUMBER, SYS_arch_prctl}, {LOW_HALF(0), ARCH_GET_GS}}},
      {2, {{NUMBER, SYS_arch_prctl}, {LOW_HALF(0), ARCH_SET_GS}}},
      {2, {{NUMBER, SYS_arch_prctl}, {LOW_HALF(0), ARCH_SET_CPUID}}},
      {2, {{NUMBER, SYS_close}, {LOW_HALF(0), ABI_SOCKET_FD}}},
      {1, {{NUMBER, SYS_exit_group}}},
      WINDOW_RULE(SYS_munmap),
      // The window filter still applies to these two.
      WINDOW_RULE(SYS_mmap),
      WINDOW_RULE(SYS_msync),
  };
  install_filter(rules, sizeof(rules) / sizeof(*rules), SECCOMP_RET_ALLOW, SECCOMP_RET_TRAP, 0);
}
