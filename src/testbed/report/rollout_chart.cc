#include "report/rollout_chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "report/svg.h"

namespace cutover {
namespace {

constexpr double kWidth = 1080;
constexpr double kLeftMargin = 90;
constexpr double kMargin = 28;
// Thinner rows have no name beside them.
constexpr double kMinNamedRowHeight = 13;

}  // namespace

std::string DrawRolloutTimeline(const v1::RolloutStatus& status, int64_t now_unix_ms) {
  std::vector<const v1::RolloutHostStatus*> hosts;
  int64_t end_unix_ms = status.end_unix_ms() != 0 ? status.end_unix_ms() : now_unix_ms;
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    if (host.times().draining_unix_ms() != 0) hosts.push_back(&host);
    end_unix_ms = std::max(end_unix_ms, host.times().end_unix_ms());
  }
  if (hosts.empty()) return "";
  std::ranges::stable_sort(hosts, {},
                           [](const auto* host) { return host->times().draining_unix_ms(); });
  const double total_ms = std::max<double>(end_unix_ms - status.start_unix_ms(), 1);
  const bool uses_minutes = total_ms > 600'000;
  const double unit_ms = uses_minutes ? 60'000 : 1000;
  const Axis axis = {0, total_ms / unit_ms, kLeftMargin, kWidth - kMargin};
  const auto get_x = [&](int64_t unix_ms) {
    return axis.GetCoordinate((unix_ms - status.start_unix_ms()) / unit_ms);
  };
  const double row_height = std::min(900.0 / hosts.size(), 20.0);
  const bool has_names = row_height >= kMinNamedRowHeight;
  const double bottom = kMargin + (row_height * hosts.size());
  SvgImage image(kWidth, bottom + kMargin, "Each host's drain and patch over time");
  if (status.soak_end_unix_ms() > status.soak_start_unix_ms()) {
    image.AddRectangle("steps", {get_x(status.soak_start_unix_ms()), kMargin},
                       {get_x(status.soak_end_unix_ms()), bottom});
  }
  image.AddVerticalGrid(axis, kMargin, bottom, uses_minutes ? "min" : "s");
  double top = kMargin;
  for (const v1::RolloutHostStatus* host : hosts) {
    const v1::RolloutHostTimes& times = host->times();
    if (has_names) image.AddText("end", {kLeftMargin - 8, top + (row_height / 2)}, host->name());
    image.BeginGroup(host->detail().empty() ? host->name()
                                            : fmt::format("{}: {}", host->name(), host->detail()));
    // Each phase is drawn to the host's end, and the next one covers the rest of it.
    const double end_x = get_x(times.end_unix_ms() != 0 ? times.end_unix_ms() : end_unix_ms);
    const auto add_phase = [&](const char* style, int64_t start_unix_ms) {
      if (start_unix_ms == 0) return;
      image.AddRectangle(style, {get_x(start_unix_ms), top},
                         {end_x, top + (has_names ? row_height - 2 : std::max(row_height, 1.0))});
    };
    add_phase("copy", times.draining_unix_ms());
    add_phase("p50", times.ready_unix_ms());
    add_phase(host->state() == v1::ROLLOUT_HOST_STATE_FAILED ? "aborted" : "bin",
              times.patching_unix_ms());
    image.EndGroup();
    top += row_height;
  }
  return image.Finish();
}

}  // namespace cutover
