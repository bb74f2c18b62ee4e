#include "bench/demo_scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace cutover {
namespace {

constexpr uint32_t kGuestsPerHost = 40;
constexpr uint64_t kGuestBytes = 4 * kMiB;
// A source, its destination and a share of the backends, with a factor of safety.
constexpr uint64_t kBytesPerRackHost = 6 * kGuestsPerHost * kGuestBytes;
constexpr uint32_t kCoresPerRackHost = 5;
constexpr uint64_t kMinRackHosts = 2;
constexpr uint64_t kMaxRackHosts = 40;

}  // namespace

std::string CreateDemoScenario(uint32_t core_count, uint64_t available_bytes, bool is_native) {
  const uint64_t host_count = std::clamp(
      std::min<uint64_t>(core_count / kCoresPerRackHost, available_bytes / kBytesPerRackHost),
      kMinRackHosts, kMaxRackHosts);
  // A machine with too few cores for the smallest rack gets less traffic.
  const double load =
      std::min(1.0, static_cast<double>(core_count) / (host_count * kCoresPerRackHost));
  return fmt::format(R"(name = "demo"

[cluster]
racks = 2
hosts_per_rack = {host_count}
backend_hosts = {backend_count}
migration_bandwidth = "32MiB/s"

[backends]
count = {backend_count}
memory = "64MiB"
execution = "{execution}"

[[guests]]
name = "web"
per_host = {guests_per_host}
memory = {guest_bytes}
dirty_rate = "128KiB/s"
execution = "{execution}"

[traffic]
notifications_per_host = {notifications:.0f}
grant_writes_per_host = {writes:.0f}
ring_requests_per_host = {requests:.0f}
rebinds_per_host = 200

[[steps]]
action = "drain"
racks = [0]
max_in_flight_per_host = {guests_per_host}
)",
                     fmt::arg("host_count", host_count),
                     fmt::arg("execution", is_native ? "native" : "in-loop"),
                     fmt::arg("backend_count", std::max<uint64_t>(2, host_count * 2 / 3)),
                     fmt::arg("guests_per_host", kGuestsPerHost),
                     fmt::arg("guest_bytes", kGuestBytes), fmt::arg("notifications", 50000 * load),
                     fmt::arg("writes", 5000 * load), fmt::arg("requests", 2000 * load));
}

}  // namespace cutover
