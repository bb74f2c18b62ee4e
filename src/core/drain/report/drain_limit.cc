#include "drain/report/drain_limit.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/units.h"

// The network is a tree, so a time is feasible exactly if three kinds of cut allow it: each
// source's link, each rack's uplink, and the destinations' links and downlinks together.

namespace cutover {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMinSeconds = 1e-6;
constexpr double kMaxSeconds = 1e9;
// Cuts whose times differ by less are equally tight.
constexpr double kTieFactor = 1.001;

double GetCapacity(uint64_t rate, double seconds) {
  return rate == 0 ? kInfinity : static_cast<double>(rate) * seconds;
}

struct Rack {
  std::vector<const FleetLinks::Host*> hosts;
  uint64_t uplink_rate = 0;
  double outgoing_bytes = 0;

  // What its hosts can receive in `seconds` beyond its own sources' bytes. It may be negative.
  double GetSpareBytes(double seconds) const {
    double size_bytes = -outgoing_bytes;
    for (const FleetLinks::Host* host : hosts) {
      size_bytes +=
          std::min(static_cast<double>(host->free_bytes), GetCapacity(host->link_rate, seconds));
    }
    return size_bytes;
  }
};

using Racks = std::map<std::optional<uint32_t>, Rack>;

// `is_feasible` is monotonic. Returns 0 if it always holds, and infinity if it never does.
double FindLeastSeconds(absl::FunctionRef<bool(double)> is_feasible) {
  if (is_feasible(kMinSeconds)) return 0;
  if (!is_feasible(kMaxSeconds)) return kInfinity;
  double low = kMinSeconds;
  double high = kMaxSeconds;
  while (high > low * (1 + 1e-9)) {
    const double middle = std::sqrt(low * high);
    (is_feasible(middle) ? high : low) = middle;
  }
  return high;
}

// The tightest of several parallel cuts, united with those that tie with it.
DrainLimit MergeTightest(const std::vector<DrainLimit>& cuts) {
  if (cuts.empty()) return {};
  DrainLimit merged = std::ranges::max(cuts, {}, &DrainLimit::seconds);
  merged.bytes_per_second = 0;
  size_t count = 0;
  for (const DrainLimit& cut : cuts) {
    if (cut.seconds * kTieFactor < merged.seconds) continue;
    ++count;
    merged.bytes_per_second += cut.bytes_per_second;
    merged.sources.insert(cut.sources.begin(), cut.sources.end());
    merged.bypassed_destinations.insert(cut.bypassed_destinations.begin(),
                                        cut.bypassed_destinations.end());
  }
  if (count > 1) merged.method += fmt::format(", and {} more like it", count - 1);
  return merged;
}

std::string DescribeCut(const DrainLimit& cut, std::string_view links) {
  return fmt::format("{} over {} at {}",
                     FormatSize(std::llround(cut.seconds * cut.bytes_per_second)), links,
                     FormatRate(std::llround(cut.bytes_per_second)));
}

DrainLimit FindSourceCut(const FleetLinks& fleet) {
  std::vector<DrainLimit> cuts;
  for (const FleetLinks::Host& host : fleet.hosts) {
    if (host.outgoing_bytes == 0 || host.link_rate == 0) continue;
    DrainLimit& cut = cuts.emplace_back();
    cut.bytes_per_second = static_cast<double>(host.link_rate);
    cut.seconds = static_cast<double>(host.outgoing_bytes) / cut.bytes_per_second;
    cut.sources = {host.name};
    cut.method = DescribeCut(cut, "the link of source " + host.name);
  }
  return MergeTightest(cuts);
}

DrainLimit FindUplinkCut(const Racks& racks) {
  std::vector<DrainLimit> cuts;
  for (const auto& [number, rack] : racks) {
    if (!number.has_value() || rack.outgoing_bytes == 0 || rack.uplink_rate == 0) continue;
    DrainLimit& cut = cuts.emplace_back();
    cut.bytes_per_second = static_cast<double>(rack.uplink_rate);
    cut.seconds = FindLeastSeconds([&](double seconds) {
      return rack.GetSpareBytes(seconds) + GetCapacity(rack.uplink_rate, seconds) >= 0;
    });
    if (cut.seconds == kInfinity) return cut;
    for (const FleetLinks::Host* host : rack.hosts) {
      (host->outgoing_bytes > 0 ? cut.sources : cut.bypassed_destinations).insert(host->name);
    }
    cut.method = DescribeCut(cut, fmt::format("the uplink of rack {}", *number));
  }
  return MergeTightest(cuts);
}

std::string CountLinks(size_t count, std::string_view link, std::string_view owner) {
  return fmt::format("the {0}{1} of {2} {3}{1}", link, count == 1 ? "" : "s", count, owner);
}

DrainLimit FindDestinationCut(const Racks& racks) {
  DrainLimit cut;
  cut.seconds = FindLeastSeconds([&](double seconds) {
    double spare_bytes = 0;
    for (const auto& [number, rack] : racks) {
      spare_bytes += std::min(rack.GetSpareBytes(seconds), GetCapacity(rack.uplink_rate, seconds));
    }
    return spare_bytes >= 0;
  });
  if (cut.seconds == 0 || cut.seconds == kInfinity) return cut;
  size_t downlink_count = 0;
  size_t link_count = 0;
  size_t full_count = 0;
  for (const auto& [number, rack] : racks) {
    cut.bytes_per_second += rack.outgoing_bytes / cut.seconds;
    const bool is_downlink_full =
        rack.GetSpareBytes(cut.seconds) >= GetCapacity(rack.uplink_rate, cut.seconds);
    downlink_count += is_downlink_full ? 1 : 0;
    for (const FleetLinks::Host* host : rack.hosts) {
      if (host->outgoing_bytes > 0) cut.sources.insert(host->name);
      if (host->free_bytes == 0 || is_downlink_full) continue;
      const bool is_link_full = static_cast<double>(host->free_bytes) * kTieFactor >=
                                GetCapacity(host->link_rate, cut.seconds);
      ++(is_link_full ? link_count : full_count);
    }
  }
  std::string links = downlink_count > 0 ? CountLinks(downlink_count, "downlink", "rack") : "";
  if (link_count > 0) {
    links += (links.empty() ? "" : " and ") + CountLinks(link_count, "link", "destination");
  }
  if (full_count > 0)
    links += fmt::format(", and into {} destinations until they are full,", full_count);
  cut.method = DescribeCut(cut, links);
  return cut;
}

}  // namespace

std::optional<DrainLimit> ComputeDrainLimit(const FleetLinks& fleet) {
  Racks racks;
  for (const FleetLinks::Host& host : fleet.hosts) {
    racks[host.rack].hosts.push_back(&host);
    racks[host.rack].outgoing_bytes += static_cast<double>(host.outgoing_bytes);
  }
  for (const auto& [number, rate] : fleet.uplink_rates) racks[number].uplink_rate = rate;
  DrainLimit tightest;
  for (const DrainLimit& cut :
       {FindSourceCut(fleet), FindUplinkCut(racks), FindDestinationCut(racks)}) {
    if (cut.seconds > tightest.seconds * kTieFactor) tightest = cut;
  }
  if (tightest.seconds == 0 || tightest.seconds == kInfinity) return std::nullopt;
  return tightest;
}

}  // namespace cutover
