#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace cutover {

// Makes the system call `number` fail with `error_number` on this thread, for good. Returns false
// if the kernel has no seccomp filters.
inline bool FailSystemCall(uint32_t number, uint32_t error_number) {
  std::array<sock_filter, 4> instructions = {{
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = offsetof(seccomp_data, nr)},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jt = 0, .jf = 1, .k = number},
      {.code = BPF_RET | BPF_K, .k = SECCOMP_RET_ERRNO | error_number},
      {.code = BPF_RET | BPF_K, .k = SECCOMP_RET_ALLOW},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

}  // namespace cutover
