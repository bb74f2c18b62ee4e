#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace cutover {

// Rates are raw, in bytes per second and for each direction; 0 is unknown, and bounds nothing.
struct FleetLinks {
  struct Host {
    std::string name;
    // Absent for a host that has no uplink between it and the spine.
    std::optional<uint32_t> rack;
    uint64_t link_rate = 0;
    // The non-zero guest bytes that must leave it.
    uint64_t outgoing_bytes = 0;
    // 0 unless it can be a destination.
    uint64_t free_bytes = 0;
  };

  std::vector<Host> hosts;
  // By rack.
  std::map<uint32_t, uint64_t> uplink_rates;
};

// Either may be 0.
inline uint64_t GetLowerRate(uint64_t first, uint64_t second) {
  return first == 0 || (second != 0 && second < first) ? second : first;
}

// The tightest cut of a drain's network.
struct DrainLimit {
  double seconds = 0;
  // The cut, in words.
  std::string method;
  // It carries what `sources` send to any host but `bypassed_destinations`.
  std::set<std::string> sources;
  std::set<std::string> bypassed_destinations;
  double bytes_per_second = 0;
};

// The least time in which any placement and schedule can move the outgoing bytes, if bytes may be
// split freely among destinations. Nullopt if no known rate bounds it, or if they do not fit.
std::optional<DrainLimit> ComputeDrainLimit(const FleetLinks& fleet);

}  // namespace cutover
