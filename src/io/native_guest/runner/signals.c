// The signal handlers. They run on their own stack with every signal blocked, so a pause always
// finds the guest's registers, and never a handler's.

#define _GNU_SOURCE
#include <linux/userfaultfd.h>
#include <signal.h>
#include <stdbool.h>
#include <sys/ioctl.h>
#include <ucontext.h>

#include "runner.h"

#define SA_RESTORER 0x04000000

static int userfault_descriptor;

static void pause_guest(ucontext_t* context) {
  save_registers(context);
  STORE(CONTROL->is_paused, 1);
  signal_doorbell();
  while (LOAD(CONTROL->is_paused) == 1) wait_on_futex(&CONTROL->is_paused, 1, INT64_MAX);
  STORE(CONTROL->has_resumed, 1);
  restore_registers(context);
}

static void unmap_revoked_pages(void) {
  const uint32_t limit = LOAD(CONTROL->window_limit);
  for (uint64_t handle = 0; handle < limit; ++handle) {
    if (LOAD(CONTROL->window[handle].state) != ABI_WINDOW_REVOKED) continue;
    call_kernel(SYS_munmap, ABI_WINDOW_ADDRESS + handle * ABI_PAGE_SIZE, ABI_PAGE_SIZE, 0, 0);
  }
  call_kernel(SYS_msync, ABI_WINDOW_ADDRESS, ABI_PAGE_SIZE, 0, 0);
}

// Sequential stores unprotect a growing run of pages with each fault. A run stays in one word of
// the log.
static uint64_t count_fault_pages(uint64_t page) {
  static uint64_t run_start, run_end;
  if (page != run_end) run_start = page;
  const uint64_t limit = ABI_MAX_FAULT_PAGES - page % ABI_MAX_FAULT_PAGES;
  const uint64_t count = (page - run_start) / 4 + 1;
  run_end = page + (count < limit ? count : limit);
  return run_end - page;
}

static bool unprotect_pages(uint64_t page, uint64_t page_count) {
  struct uffdio_writeprotect request = {
      .range = {ABI_MEMORY_ADDRESS + page * ABI_PAGE_SIZE, page_count * ABI_PAGE_SIZE},
      .mode = UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  return call_kernel(SYS_ioctl, userfault_descriptor, UFFDIO_WRITEPROTECT, (long)&request, 0) == 0;
}

// Returns false if none is left. The daemon may set the quota to 0 at any time.
static bool take_fault_quota(void) {
  uint32_t quota = LOAD(CONTROL->fault_quota);
  while (quota != 0 && !__atomic_compare_exchange_n(&CONTROL->fault_quota, &quota, quota - 1, false,
                                                    __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
  }
  return quota != 0;
}

// The page is unprotected before it is logged. In the other order, the daemon could take the bit
// and protect the page in between, and later stores would go unseen.
static bool log_write_fault(uint64_t page) {
  uint64_t page_count = count_fault_pages(page);
  if (LOAD(CONTROL->is_throttled) != 0) {
    if (!take_fault_quota()) {
      // The store faults again, after any pending pause.
      wait_on_futex(&CONTROL->fault_quota, 0, INT64_MAX);
      return true;
    }
    page_count = 1;
  }
  // Before Linux 6.4, a run that leaves its mapping fails.
  while (!unprotect_pages(page, page_count)) {
    if (page_count == 1) return false;
    page_count = 1;
  }
  __atomic_fetch_or(&CONTROL->dirty_pages[page / 64], ((1UL << page_count) - 1) << page % 64,
                    __ATOMIC_SEQ_CST);
  __atomic_fetch_or(&CONTROL->dirty_summary[page / 4096], 1UL << page / 64 % 64, __ATOMIC_SEQ_CST);
  return true;
}

static void handle_signal(int number, siginfo_t* information, ucontext_t* context) {
  greg_t* registers = context->uc_mcontext.gregs;
  const uint64_t address = (uint64_t)information->si_addr;
  const uint64_t offset = address - ABI_MEMORY_ADDRESS;
  if (number == SIGSEGV && information->si_code == SI_KERNEL && emulate_cpuid(registers)) return;
  if (number == ABI_PAUSE_SIGNAL) {
    pause_guest(context);
  } else if (number == ABI_REVOKE_SIGNAL) {
    unmap_revoked_pages();
  } else if (number == SIGSYS) {
    registers[REG_RCX] = registers[REG_RIP];
    registers[REG_RIP] = CONTROL->system_call_entry;
  } else if (address - ABI_WINDOW_ADDRESS < ABI_WINDOW_PAGES * ABI_PAGE_SIZE &&
             (uint64_t)(registers[REG_R11] - registers[REG_RIP] - 1) < ABI_MAX_RECOVERY_DISTANCE) {
    registers[REG_RIP] = registers[REG_R11];
  } else if (number != SIGBUS || information->si_code != BUS_ADRERR ||
             offset >= CONTROL->memory_bytes || !log_write_fault(offset / ABI_PAGE_SIZE)) {
    report_crash(number, address, registers[REG_RIP]);
  }
}

__attribute__((naked)) static void return_from_signal(void) { __asm__("mov $15, %eax; syscall"); }

void install_signal_handlers(int fault_descriptor) {
  userfault_descriptor = fault_descriptor;
  find_xsave_components();
  static uint8_t stack_bytes[64 << 10];
  const stack_t stack = {.ss_sp = stack_bytes, .ss_size = sizeof(stack_bytes)};
  require_success(call_kernel(SYS_sigaltstack, (long)&stack, 0, 0, 0), "set the signal stack");
  // The kernel's struct sigaction: the handler, flags, restorer and mask.
  const uint64_t action[] = {(uint64_t)handle_signal,
                             SA_SIGINFO | SA_ONSTACK | SA_RESTART | SA_RESTORER,
                             (uint64_t)return_from_signal, UINT64_MAX};
  static const int numbers[] = {
      ABI_PAUSE_SIGNAL, ABI_REVOKE_SIGNAL, SIGSYS, SIGBUS, SIGSEGV, SIGILL, SIGFPE, SIGTRAP};
  // The others stay blocked, so that a SIGTERM to every process lets the daemon drain its guests.
  uint64_t mask = UINT64_MAX;
  for (size_t index = 0; index < sizeof(numbers) / sizeof(*numbers); ++index) {
    require_success(call_kernel(SYS_rt_sigaction, numbers[index], (long)action, 0, sizeof(mask)),
                    "install a signal handler");
    mask &= ~(1UL << (numbers[index] - 1));
  }
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&mask, 0, sizeof(mask));
}
