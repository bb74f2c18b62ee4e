#include "simulator/load_sampler.h"

#include <algorithm>

namespace cutover::simulator {

LoadSampler::Load LoadSampler::MeasureHost(uint32_t index) {
  const VirtualHost& host = world_.GetHost(index);
  Totals previous = std::exchange(
      totals_[index],
      {&host,
       {0, host.GetNetwork().GetConnectCount(), host.GetStore().GetRequestCount(),
        host.GetStore().GetRecordCount(), host.GetCounters().Get(Counter::kPacketsSent)}});
  if (previous.incarnation != &host) previous = {};
  Load load{};
  std::ranges::transform(totals_[index].values, previous.values, load.begin(), std::minus());
  load[0] = host.IsReady() ? host.GetCore().GetLinkCount() : 0;
  return load;
}

std::string LoadSampler::TakeSample() {
  Load sums{};
  Load maxima{};
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const Load load = MeasureHost(index);
    std::ranges::transform(sums, load, sums.begin(), std::plus());
    std::ranges::transform(maxima, load, maxima.begin(), std::ranges::max);
  }
  std::string text = "per host (mean/max):";
  for (size_t index = 0; index < kQuantityNames.size(); ++index) {
    const double mean = static_cast<double>(sums[index]) / world_.GetHostCount();
    text += fmt::format(" {} {:.1f}/{}", kQuantityNames[index], mean, maxima[index]);
  }
  return text;
}

}  // namespace cutover::simulator
