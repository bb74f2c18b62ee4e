// Primitives for code that runs without the C library: the runner, and the SDK's system calls.
#pragma once

#include <linux/futex.h>
#include <stddef.h>
#include <sys/syscall.h>

#include "abi.h"

#define CONTROL ((struct abi_control*)ABI_CONTROL_ADDRESS)
#define LOAD(variable) __atomic_load_n(&(variable), __ATOMIC_SEQ_CST)
#define STORE(variable, value) __atomic_store_n(&(variable), value, __ATOMIC_SEQ_CST)

static inline long call_kernel6(long number, long first, long second, long third, long fourth,
                                long fifth, long sixth) {
  register long r10 __asm__("r10") = fourth;
  register long r8 __asm__("r8") = fifth;
  register long r9 __asm__("r9") = sixth;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  return number;
}

static inline long call_kernel(long number, long first, long second, long third, long fourth) {
  return call_kernel6(number, first, second, third, fourth, 0, 0);
}

static inline void copy_bytes(void* destination, const void* source, size_t size) {
  __asm__ volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(size) : : "memory");
}

static inline void clear_bytes(void* destination, size_t size) {
  __asm__ volatile("rep stosb" : "+D"(destination), "+c"(size) : "a"(0) : "memory");
}

// Sleeps while `word` equals `value`, for at most `timeout_ns`. INT64_MAX means no timeout.
static inline void wait_on_futex(uint32_t* word, uint32_t value, int64_t timeout_ns) {
  if (timeout_ns <= 0) return;
  const int64_t timeout[2] = {timeout_ns / 1000000000, timeout_ns % 1000000000};
  call_kernel(SYS_futex, (long)word, FUTEX_WAIT, value,
              timeout_ns == INT64_MAX ? 0 : (long)timeout);
}

static inline void signal_doorbell(void) {
  static const uint64_t increment = 1;
  call_kernel(SYS_write, ABI_DOORBELL_FD, (long)&increment, sizeof(increment), 0);
}

_Noreturn static inline void report_crash(int signal_number, uint64_t detail,
                                          uint64_t instruction) {
  CONTROL->crash_signal = signal_number;
  CONTROL->crash_detail = detail;
  CONTROL->crash_instruction = instruction;
  for (;;) call_kernel(SYS_exit_group, 128 + signal_number, 0, 0, 0);
}
