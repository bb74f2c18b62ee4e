#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "directory/store/request_handle.h"
#include "event_loop/loop_thread.h"
#include "native_guest/queue_poller.h"
#include "vm/hypervisor.h"

namespace cutover {

class GrantWindow;

// Looks up a VM's name in the directory. NotFound if no VM has it.
using NameResolver = std::function<RequestHandle(
    const std::string& name, std::function<void(const absl::StatusOr<VmId>&)> done)>;

// How far the loop's clock is ahead of CLOCK_MONOTONIC. A delay between the two readings lowers a
// sample, so the highest is the best.
inline Duration MeasureClockOffset(const EventLoop& loop) {
  constexpr int kSampleCount = 32;
  Duration offset = Duration::min();
  for (int count = 0; count < kSampleCount; ++count) {
    const TimePoint loop_time = loop.Now();
    offset = std::max(offset, loop_time - std::chrono::steady_clock::now());
  }
  return offset;
}

// What the native guests of one host share. It outlives them.
struct NativeContext {
  EventLoop& loop;
  NameResolver resolve_name;
  // Receives each ABI_TRACE once, on the host that owns the VM. Only benchmarks set it.
  TraceObserver trace_observer;
  Duration clock_offset = MeasureClockOffset(loop);
  QueuePoller poller{loop};
  std::map<const Domain*, GrantWindow*> windows;
  std::shared_ptr<LoopThread> reclaim_thread =
      std::make_shared<LoopThread>("runner-reclaim", ThreadPriority::kBackground);
  // Makes the system calls that wait for a runner. It is the parent of each, and gives them its
  // cores.
  LoopThread runner_thread{"runners", ThreadPriority::kNormal};
  LoopThread prefault_thread{"prefault", ThreadPriority::kBackground};
};

}  // namespace cutover
