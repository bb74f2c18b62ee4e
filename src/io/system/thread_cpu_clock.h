#pragma once

#include <pthread.h>

#include <ctime>

#include "base/clock.h"

namespace cutover {

// The CPU time of the thread that created it. Any thread may read it while that one lives.
class ThreadCpuClock final : public Clock {
 public:
  ThreadCpuClock() { pthread_getcpuclockid(pthread_self(), &id_); }

  TimePoint Now() const override {
    timespec time{};
    clock_gettime(id_, &time);
    return TimePoint((time.tv_sec * 1s) + Duration(time.tv_nsec));
  }

 private:
  clockid_t id_{};
};

}  // namespace cutover
