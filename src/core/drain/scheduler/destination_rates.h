#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "drain/agent/local_vms.h"
#include "drain/scheduler/candidate.h"

namespace cutover {

// One source's estimates of the page rate that each destination would give it, in bytes per second.
// They come from its own measurements and from those that destinations publish for other sources.
class DestinationRates {
 public:
  struct Path {
    // What this source's attempts have yet to copy.
    uint64_t queued_bytes = 0;
    // This source's latest measurement; 0 if there is none.
    double measured_rate = 0;
    // The sum over all sources, when it was last known.
    double total_rate = 0;
  };

  // `bandwidth_limit` is the source's cap; 0 means unlimited.
  explicit DestinationRates(uint64_t bandwidth_limit = 0) : bandwidth_limit_(bandwidth_limit) {}

  void Update(const std::vector<LocalVm>& vms, std::span<const Candidate> candidates);
  void AddQueuedBytes(const std::string& name, uint64_t size_bytes) {
    paths_[name].queued_bytes += size_bytes;
  }

  uint64_t GetBandwidthLimit() const { return bandwidth_limit_; }
  Path GetPath(const std::string& name) const;
  uint64_t GetTotalQueuedBytes() const;
  bool IsOnlyBusyPath(const std::string& name) const {
    return GetPath(name).queued_bytes == GetTotalQueuedBytes();
  }

  // 0 for a host that other sources use at a rate that is not yet known. An idle host with no
  // measurement is taken to be fast, so that it is tried.
  double EstimateRate(const Candidate& candidate) const;

  // What this source could expect: the best estimate, or what the median other source gets.
  double GetReferenceRate(std::span<const Candidate* const> candidates) const;

 private:
  double GetSourceLimit() const;

  uint64_t bandwidth_limit_;
  std::map<std::string, Path> paths_;
};

}  // namespace cutover
