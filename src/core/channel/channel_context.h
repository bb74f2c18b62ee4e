#pragma once

#include "base/counters.h"
#include "base/histogram.h"
#include "base/memory_account.h"
#include "base/mutation.h"
#include "base/timer.h"
#include "channel/channel_options.h"

namespace cutover {

// What every channel object of one host shares. It outlives them.
struct ChannelContext {
  TimerQueue& timers;
  Counters& counters;
  // From a guest's call until the operation is acknowledged.
  Histogram& send_latency;
  ChannelOptions options;
  Mutation mutation = Mutation::kNone;
  // For the one-sided cut, whose destination has no record of what the source applied last.
  bool skips_missing_operations = false;
  MemoryAccount& memory = MemoryAccount::GetUnlimited();
  // For Mutation::kDropNotifications: those that have reached a migrating VM.
  mutable uint64_t mutated_notify_count = 0;
};

}  // namespace cutover
