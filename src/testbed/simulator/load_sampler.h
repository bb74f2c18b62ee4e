#pragma once

#include <array>
#include <string>
#include <vector>

#include "simulator/world.h"

namespace cutover::simulator {

// Measures what each host pays for being in the fleet.
class LoadSampler {
 public:
  explicit LoadSampler(World& world) : world_(world), totals_(world.GetHostCount()) {}

  // The mean and the maximum over hosts of: the links now, and the connections, directory requests,
  // records read and packets since the previous sample.
  std::string TakeSample();

 private:
  static constexpr std::array kQuantityNames = {"links", "connects", "directory_requests",
                                                "records", "packets"};
  using Load = std::array<uint64_t, kQuantityNames.size()>;

  struct Totals {
    const VirtualHost* incarnation = nullptr;
    Load values{};
  };

  Load MeasureHost(uint32_t index);

  World& world_;
  std::vector<Totals> totals_;
};

}  // namespace cutover::simulator
