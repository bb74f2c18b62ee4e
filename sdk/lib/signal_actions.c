// The guest's signal actions and mask. No signal reaches a guest from outside, and no handler runs.

#include <errno.h>
#include <signal.h>

#include "emulation.h"
#include "machine.h"

#define SIGNAL_COUNT 64
#define SIGNAL_BIT(number) (1UL << ((number) - 1))
#define UNCATCHABLE_SIGNALS (SIGNAL_BIT(SIGKILL) | SIGNAL_BIT(SIGSTOP))
// The runner ends the guest on these, whatever their actions.
#define FAULT_SIGNALS                                                                   \
  (SIGNAL_BIT(SIGSEGV) | SIGNAL_BIT(SIGBUS) | SIGNAL_BIT(SIGILL) | SIGNAL_BIT(SIGFPE) | \
   SIGNAL_BIT(SIGTRAP) | SIGNAL_BIT(SIGSYS))
#define DEFAULT_IGNORED_SIGNALS \
  (SIGNAL_BIT(SIGCHLD) | SIGNAL_BIT(SIGCONT) | SIGNAL_BIT(SIGURG) | SIGNAL_BIT(SIGWINCH))

static struct kernel_sigaction actions[SIGNAL_COUNT];
static uint64_t blocked_signals;

static bool has_handler(const struct kernel_sigaction* action) {
  return action->handler != (uint64_t)SIG_DFL && action->handler != (uint64_t)SIG_IGN;
}

long cutover_emulate_sigaction(unsigned number, const struct kernel_sigaction* action,
                               struct kernel_sigaction* old_action) {
  if (number - 1 >= SIGNAL_COUNT) return -EINVAL;
  const struct kernel_sigaction previous_action = actions[number - 1];
  if (action != NULL) {
    const uint64_t refused_signals =
        UNCATCHABLE_SIGNALS | (has_handler(action) ? FAULT_SIGNALS : 0);
    if ((refused_signals & SIGNAL_BIT(number)) != 0) return -EINVAL;
    actions[number - 1] = *action;
  }
  if (old_action != NULL) *old_action = previous_action;
  return 0;
}

long cutover_emulate_sigprocmask(int operation, const uint64_t* mask, uint64_t* old_mask) {
  const uint64_t previous_mask = blocked_signals;
  if (mask != NULL) {
    if (operation != SIG_BLOCK && operation != SIG_UNBLOCK && operation != SIG_SETMASK) {
      return -EINVAL;
    }
    const uint64_t kept_signals = operation == SIG_SETMASK ? 0 : previous_mask & ~*mask;
    blocked_signals = kept_signals | (operation == SIG_UNBLOCK ? 0 : *mask & ~UNCATCHABLE_SIGNALS);
  }
  if (old_mask != NULL) *old_mask = previous_mask;
  return 0;
}

long cutover_emulate_tgkill(unsigned number, uint64_t instruction) {
  if (number == 0) return 0;
  if (number > SIGNAL_COUNT) return -EINVAL;
  const struct kernel_sigaction* action = &actions[number - 1];
  if (has_handler(action) || (blocked_signals & SIGNAL_BIT(number)) != 0) return -ENOSYS;
  if (action->handler == (uint64_t)SIG_IGN || (DEFAULT_IGNORED_SIGNALS & SIGNAL_BIT(number)) != 0) {
    return 0;
  }
  report_crash(number, 0, instruction);
}
