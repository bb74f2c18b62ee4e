#include "system/thread_priority.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <tuple>

#include "base/clock.h"

namespace cutover {
namespace {

// At 10, a migration starves beside busy threads (journal/page-transfer.md).
constexpr int kBackgroundNiceIncrement = 5;
// Less than Linux's default on two or more cores, and more than a busy host's batch takes. With
// 0.1 ms, host loops preempt each other in mid-batch.
constexpr Duration kPromptSlice = 700us;

// sched_setattr(2)'s structure. glibc 2.36 lacks it, and Linux's header conflicts with <sched.h>.
struct SchedulerAttributes {
  uint32_t size = sizeof(SchedulerAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_nanoseconds = 0;
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

constexpr uint64_t kResetOnForkFlag = 1;

void ShortenSlice() {
  SchedulerAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  // An operator's choice stays: the flag would also reset a negative nice level or a policy.
  if (attributes.policy != SCHED_OTHER || attributes.nice < 0) return;
  attributes.flags |= kResetOnForkFlag;
  attributes.runtime_nanoseconds = kPromptSlice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// On Linux, both calls affect only the calling thread.
void LowerPriority() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = nice(kBackgroundNiceIncrement);
}

}  // namespace

void SetThreadPriority(ThreadPriority priority) {
  if (priority == ThreadPriority::kPrompt) ShortenSlice();
  if (priority == ThreadPriority::kBackground) LowerPriority();
  if (priority == ThreadPriority::kIdle) {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_IDLE, &parameters);
  }
}

// Under SCHED_BATCH, a loop beside busy programs would wait for a tick at each wake-up, and that
// wait would keep it suspended (journal/scheduling.md).
void SetPromptnessSuspended(bool is_suspended) {
  SchedulerAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  if ((attributes.flags & kResetOnForkFlag) == 0 || attributes.nice < 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  attributes.runtime_nanoseconds = is_suspended ? 0 : kPromptSlice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace cutover
