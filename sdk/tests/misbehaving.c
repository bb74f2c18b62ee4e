// Usage: misbehaving MODE
//
// Breaks one rule of the guest ABI, after it has printed "ready".

#define _GNU_SOURCE
#include <signal.h>
#include <ucontext.h>

#include "machine.h"
#include "test_guest.h"

// seccomp traps rt_sigprocmask, but rt_sigreturn also sets the mask.
static void block_signals(void) {
  static ucontext_t context;
  sigaddset(&context.uc_sigmask, ABI_PAUSE_SIGNAL);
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

static void flood_calls(void) {
  const struct abi_message call = {.kind = ABI_NOTIFY, .payload_bytes = 64 - sizeof(call)};
  for (size_t offset = 0; offset < ABI_QUEUE_BYTES; offset += 64) {
    memcpy(CONTROL->calls.bytes + offset, &call, sizeof(call));
  }
  for (;; signal_doorbell())
    STORE(CONTROL->calls.tail, LOAD(CONTROL->calls.head) + ABI_QUEUE_BYTES);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  const char* mode = arguments[1];
  if (strncmp(mode, "block-signals", strlen("block-signals")) == 0) block_signals();
  puts("ready");
  if (is_equal(mode, "exit")) return 7;
  if (is_equal(mode, "abort")) abort();
  if (is_equal(mode, "write-text")) *(volatile char*)main = 0;
  if (is_equal(mode, "forbidden-call")) call_kernel(SYS_getppid, 0, 0, 0, 0);
  if (is_equal(mode, "block-signals-and-sleep")) sleep(1000000);
  if (is_equal(mode, "flood-calls")) flood_calls();
  if (is_equal(mode, "corrupt-queue")) {
    memset(&CONTROL->calls, 0xab, sizeof(CONTROL->calls));
    signal_doorbell();
  }
  while (is_equal(mode, "forge-dirty-log")) {
    memset(CONTROL->dirty_pages, 0xff, CONTROL->memory_bytes / ABI_PAGE_SIZE / 8);
    for (int index = 0; index < 64; ++index) STORE(CONTROL->dirty_summary[index], UINT64_MAX);
  }
  for (;;) continue;
}
