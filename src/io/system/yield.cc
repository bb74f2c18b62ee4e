#include "system/yield.h"

#include <atomic>
#include <cstdint>
#include <thread>

namespace cutover {
namespace {

std::atomic<uint32_t> idle_work_count = 0;

}  // namespace

void BeginIdleWork() { ++idle_work_count; }

void EndIdleWork() { --idle_work_count; }

bool TryYieldCore() {
  if (idle_work_count > 0) return false;
  std::this_thread::yield();
  return true;
}

}  // namespace cutover
