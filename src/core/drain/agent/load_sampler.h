#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/timer.h"
#include "cutover/internal/scheduler.pb.h"
#include "drain/agent/local_vms.h"
#include "drain/drain_environment.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// Tells a dry run what a drain of a host would send. The host hashes a sample of its guests' pages
// twice, which needs no dirty log and so slows no guest. It belongs to the host's thread.
class LoadSampler {
 public:
  LoadSampler(TimerQueue& timers, LocalVms& vms);

  // As DrainEnvironment::query_load.
  void QueryLoad(const HostRef& host, LoadCallback done);
  void OnLoad(const HostRef& sender, const records::HostLoad& load);

  void OnQuery(const HostRef& sender, const records::LoadQuery& query);

 private:
  // A page is sent again by blocks of this size.
  static constexpr size_t kBlockBytes = 256;
  using BlockHashes = std::array<uint32_t, kPageSize / kBlockBytes>;

  struct Query {
    HostRef host;
    LoadCallback done;
    TimePoint end_time;
  };

  struct Sample {
    uint64_t vm_id = 0;
    PageIndex page = 0;
    // The memory that it stands for.
    uint64_t weight_bytes = 0;
    // Of its first reading. A block of zeroes has a hash of 0.
    BlockHashes hashes{};
    TimePoint time = kNever;
    // The share of the page that changes in one second.
    double change_rate = 0;
  };

  static BlockHashes HashBlocks(const GuestMemory& memory, PageIndex page);

  void RepeatQueries();
  void SelectSamples();
  void ReadSamples();
  void SendLoad();

  TimerQueue& timers_;
  LocalVms& vms_;

  std::map<uint64_t, Query> queries_;
  uint64_t last_query_id_ = 0;
  Timer query_timer_;

  // The hosts that wait for the running measurement, by their ids and those of their queries.
  std::map<std::pair<HostId, uint64_t>, HostRef> askers_;
  records::HostLoad load_;
  std::vector<Sample> samples_;
  // Counts through both readings.
  size_t read_count_ = 0;
  Timer read_timer_;
};

}  // namespace cutover
