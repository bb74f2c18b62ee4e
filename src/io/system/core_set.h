#pragma once

#include <pthread.h>
#include <sched.h>

#include <cstdint>
#include <span>
#include <vector>

namespace cutover {

inline constexpr uint32_t kMaxCoreIndex = CPU_SETSIZE - 1;
// A lone host gives its loop a core if it has this many. Two others can encrypt 10 Gbit/s of pages
// (journal/loop-cores.md).
inline constexpr size_t kMinCoresForPinnedLoop = 3;

// A CPU affinity mask. A thread inherits its creator's, so a class whose threads the host loop may
// start reads the mask when it is constructed, and applies that to each thread.
class CoreSet {
 public:
  // No index in `cores` may exceed kMaxCoreIndex.
  explicit CoreSet(std::span<const uint32_t> cores = {});

  // The calling thread's. It is empty on a machine with more cores than a mask holds.
  static CoreSet GetCurrent();

  // In ascending order.
  std::vector<uint32_t> ListCores() const;
  CoreSet operator|(const CoreSet& other) const;
  CoreSet operator-(const CoreSet& other) const;

  // False, with no change, if the thread's cgroup allows none of the cores.
  bool ApplyToThread(pthread_t thread = pthread_self()) const;
  // To every thread that this process has now.
  void ApplyToProcess() const;

 private:
  cpu_set_t mask_{};
};

}  // namespace cutover
