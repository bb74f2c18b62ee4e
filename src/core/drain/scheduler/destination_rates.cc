#include "drain/scheduler/destination_rates.h"

#include <algorithm>
#include <limits>

namespace cutover {
namespace {

// About what pages get of 10 Gbit/s.
constexpr uint64_t kUnmeasuredBytesPerSecond = 1'000'000'000;
// If this many destinations are no faster, the limit is on the source's side.
constexpr size_t kSourceLimitPathCount = 3;

}  // namespace

void DestinationRates::Update(const std::vector<LocalVm>& vms,
                              std::span<const Candidate> candidates) {
  for (auto& [name, path] : paths_) path.queued_bytes = 0;
  std::map<std::string, double> current_rates;
  for (const LocalVm& vm : vms) {
    if (vm.residency != Residency::kOutgoing) continue;
    Path& path = paths_[vm.destination];
    path.queued_bytes += vm.remaining_bytes;
    if (vm.page_bytes_per_second == 0) continue;
    path.total_rate = path.measured_rate = static_cast<double>(vm.page_bytes_per_second);
    current_rates[vm.destination] = path.measured_rate;
  }
  for (const Candidate& candidate : candidates) {
    Path& path = paths_[candidate.host.name];
    path.total_rate = std::max(
        path.total_rate, current_rates[candidate.host.name] + candidate.other_bytes_per_second);
  }
}

DestinationRates::Path DestinationRates::GetPath(const std::string& name) const {
  const auto found = paths_.find(name);
  return found == paths_.end() ? Path() : found->second;
}

uint64_t DestinationRates::GetTotalQueuedBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [name, path] : paths_) size_bytes += path.queued_bytes;
  return size_bytes;
}

double DestinationRates::EstimateRate(const Candidate& candidate) const {
  const Path path = GetPath(candidate.host.name);
  if (path.queued_bytes > 0 && path.measured_rate > 0) return path.measured_rate;
  const bool is_untried = path.total_rate == 0 && candidate.other_source_count == 0;
  const double rate = is_untried
                          ? static_cast<double>(GetLowerLimit(kUnmeasuredBytesPerSecond,
                                                              candidate.bandwidth_bytes_per_second))
                          : path.total_rate / (candidate.other_source_count + 1);
  return std::min(rate, GetSourceLimit());
}

double DestinationRates::GetReferenceRate(std::span<const Candidate* const> candidates) const {
  double best_rate = 0;
  std::vector<double> other_rates;
  for (const Candidate* candidate : candidates) {
    best_rate = std::max(best_rate, EstimateRate(*candidate));
    if (candidate->other_bytes_per_second > 0) {
      other_rates.push_back(candidate->other_bytes_per_second / candidate->other_source_count);
    }
  }
  if (other_rates.empty()) return best_rate;
  std::ranges::sort(other_rates);
  return std::max(best_rate, std::min(other_rates[other_rates.size() / 2], GetSourceLimit()));
}

double DestinationRates::GetSourceLimit() const {
  size_t measured_count = 0;
  double best_rate = 0;
  for (const auto& [name, path] : paths_) {
    if (path.measured_rate > 0) ++measured_count;
    best_rate = std::max(best_rate, path.measured_rate);
  }
  if (measured_count >= kSourceLimitPathCount) return best_rate;
  return bandwidth_limit_ == 0 ? std::numeric_limits<double>::infinity()
                               : static_cast<double>(bandwidth_limit_);
}

}  // namespace cutover
