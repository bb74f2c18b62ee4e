#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "drain/report/drain_history.h"

namespace cutover {

// What a source does at one moment. If its attempts differ, the earliest in this list counts, but
// the three kinds of sending share the moment in proportion to their rates.
enum class Activity : uint8_t {
  kFirstCopy,
  kLaterRounds,
  kFailedAttempts,
  // The rest is waiting.
  kHandoff,
  kPeers,
  // Its attempts have sent no page yet.
  kAdmission,
  // It holds VMs and has no attempt: after its first one, and before.
  kPlacement,
  kStart,
  // It is empty.
  kOtherSources,
};
inline constexpr std::array<std::string_view, 9> kActivityNames = {
    "first_copy", "later_rounds", "failed_attempts", "handoff",      "peers",
    "admission",  "placement",    "start",           "other_sources"};

inline bool IsSending(Activity activity) { return activity <= Activity::kFailedAttempts; }

// One phase of an attempt. Its bytes are taken to leave at a constant rate.
struct AttemptSegment {
  const TimedAttempt* attempt = nullptr;
  Activity activity = Activity::kFirstCopy;
  double start = 0;
  double end = 0;
  double wire_bytes = 0;

  // The part of it, from 0 to 1, that has passed at `seconds`.
  double GetProgress(double seconds) const;
};

// The segments point into `source`.
std::vector<AttemptSegment> ListSegments(const SourceHistory& source);

struct SourceActivity {
  struct Transfer {
    double seconds = 0;
    double wire_bytes = 0;
  };

  // Indexed by Activity.
  std::array<double, kActivityNames.size()> seconds{};
  // These two divide the time of sending.
  std::array<double, v1::Bottleneck_ARRAYSIZE> bottleneck_seconds{};
  std::map<std::string, Transfer> destinations;
  // Copied by attempts that did not fail.
  double guest_bytes = 0;

  double GetSeconds(Activity activity) const { return seconds.at(static_cast<size_t>(activity)); }
};

// Divides the time from 0 to `end_seconds` among the activities.
SourceActivity MeasureActivity(const SourceHistory& source, double end_seconds);

}  // namespace cutover
