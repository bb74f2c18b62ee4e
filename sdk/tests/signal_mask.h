#pragma once

#include <signal.h>
#include <ucontext.h>

// seccomp traps rt_sigprocmask, but rt_sigreturn also sets the mask.
static inline void block_signal(int number) {
  static ucontext_t context;
  sigaddset(&context.uc_sigmask, number);
  context.uc_stack.ss_flags = SS_DISABLE;
  greg_t* registers = context.uc_mcontext.gregs;
  registers[REG_CSGSFS] = 0x002b000000000033;
  __asm__ volatile(
      "lea 1f(%%rip), %%rax; mov %%rax, %0; mov %%rsp, %1; mov %%rbp, %2\n"
      "lea %3, %%rsp; mov $15, %%eax; syscall; 1:"
      : "=m"(registers[REG_RIP]), "=m"(registers[REG_RSP]), "=m"(registers[REG_RBP])
      : "m"(context)
      : "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "r12", "r13", "r14",
        "r15", "memory");
}
