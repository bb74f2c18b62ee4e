// Patches a simulated fleet, and prints a row of the table in journal/rollouts.md.
// Usage: rollout_benchmark HOST_COUNT [SPEEDUP]
//
// Hosts have 512 GiB and 25 Gbit/s, and are 86% full of idle, incompressible guests of 2 to
// 128 GiB. A patch takes 14 minutes, and 6% of the hosts may be out. Links have no queues, and
// uplinks no limit, since only a few hosts of a rack drain at once.
// Every size and every rate is divided by 2,048, which changes no time. SPEEDUP divides the sizes
// again, and the reboots and the soak. Times are printed multiplied by it, and so are the product's
// fixed delays, which makes the result worse than at full length.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdio>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "rollout_simulation/rollout_fleet.h"
#include "workload/content.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kScale = 2048;
constexpr uint32_t kHostsPerRack = 40;
constexpr uint64_t kHostBytes = 512 * kGiB;
constexpr uint64_t kHostRate = 25'000'000'000 / 8;
// What a bare paced copy reaches of the raw rate.
constexpr uint64_t kPageRate = kHostRate * 100 / 116;
constexpr Duration kRebootDuration = std::chrono::minutes(14);
constexpr Duration kPatchDuration = 60s;
// The default for canaries that take this long.
constexpr Duration kSoakDuration = std::chrono::minutes(10);
constexpr Duration kLogInterval = std::chrono::minutes(15);
// Each size in GiB, with the fraction of the guests that are at most that large.
constexpr std::array<std::pair<uint64_t, double>, 7> kGuestSizes = {
    {{2, 0.27}, {4, 0.54}, {8, 0.76}, {16, 0.9}, {32, 0.965}, {64, 0.99}, {128, 1}}};

// Returns the memory of all guests.
uint64_t CreateGuests(Testbed& testbed, uint64_t scale) {
  Random random(1);
  uint64_t total_bytes = 0;
  for (uint32_t index = 0; index < testbed.GetWorld().GetHostCount(); ++index) {
    auto left_bytes = static_cast<uint64_t>(kHostBytes * (0.80 + (0.125 * random.DrawFraction())));
    while (left_bytes >= kGuestSizes.front().first * kGiB) {
      const uint64_t size_bytes = std::ranges::upper_bound(kGuestSizes, random.DrawFraction(), {},
                                                           &std::pair<uint64_t, double>::second)
                                      ->first *
                                  kGiB;
      if (size_bytes > left_bytes) continue;
      left_bytes -= size_bytes;
      v1::VmSpec spec;
      spec.set_memory_bytes(size_bytes / scale);
      const auto image = std::make_shared<CompactMemory>(spec.memory_bytes());
      const uint64_t seed = 1 + (random.DrawBits() >> 8);
      for (uint64_t page = 0; page < spec.memory_bytes() / kPageSize; ++page)
        image->Fill(page * kPageSize, kPageSize, seed + (page * kImageSeedStride));
      testbed.CreateVm(index, spec, image);
      total_bytes += spec.memory_bytes();
    }
  }
  return total_bytes;
}

void PrintMemoryUse(World& world, uint64_t scale) {
  std::vector<double> fractions;
  for (uint32_t index = 0; index < world.GetHostCount(); ++index)
    fractions.push_back(100.0 * world.GetHost(index).GetCore().GetUsedBytes() * scale / kHostBytes);
  std::ranges::sort(fractions);
  fmt::print("memory in use: min {:.0f}%, p10 {:.0f}%, median {:.0f}%, max {:.0f}%\n",
             fractions.front(), fractions[fractions.size() / 10], fractions[fractions.size() / 2],
             fractions.back());
}

void PrintPhases(const v1::RolloutStatus& status, uint32_t speedup) {
  std::vector<int64_t> drain_ms;
  std::vector<int64_t> end_ms;
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    drain_ms.push_back(speedup * (host.times().ready_unix_ms() - host.times().draining_unix_ms()));
    end_ms.push_back(speedup * (host.times().end_unix_ms() - status.start_unix_ms()));
  }
  for (auto& [name, values] : {std::pair("drain", &drain_ms), std::pair("host's end", &end_ms)}) {
    std::ranges::sort(*values);
    fmt::print("{}: p50 {}, p90 {}, max {}\n", name,
               FormatDuration(values->at(values->size() / 2) * 1ms),
               FormatDuration(values->at(values->size() * 9 / 10) * 1ms),
               FormatDuration(values->back() * 1ms));
  }
}

void PrintFailures(const std::vector<v1::AttemptSummary>& attempts) {
  std::map<std::string, size_t> counts;
  for (const v1::AttemptSummary& attempt : attempts) {
    if (attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED) continue;
    std::string reason = attempt.reason();
    std::erase_if(reason, absl::ascii_isdigit);
    ++counts[reason];
  }
  for (const auto& [reason, count] : counts) fmt::print("{} attempts failed: {}\n", count, reason);
}

int RunBenchmark(uint32_t host_count, uint32_t speedup) {
  const uint64_t scale = kScale * speedup;
  RolloutFleet fleet({.host_count = host_count,
                      .hosts_per_rack = kHostsPerRack,
                      .capacity_bytes = kHostBytes / scale,
                      .bandwidth_bytes_per_second = kPageRate / kScale,
                      .patch_duration = kPatchDuration / speedup,
                      .boot_duration = (kRebootDuration - kPatchDuration) / speedup});
  World& world = fleet.GetWorld();
  const uint64_t total_bytes = CreateGuests(fleet.GetTestbed(), scale);
  world.RunFor(10s);
  PrintMemoryUse(world, scale);
  v1::StartRolloutRequest request;
  request.set_is_whole_fleet(true);
  const uint32_t budget = std::max(host_count * 6 / 100, 1U);
  request.mutable_settings()->set_max_unavailable(budget);
  request.mutable_settings()->set_soak_ms(kSoakDuration / speedup / 1ms);
  const TimePoint start_time = world.Now();
  CUTOVER_CHECK(fleet.Call(&RolloutClient::StartRollout, request).ok());
  uint32_t max_unavailable_count = 0;
  for (TimePoint log_time = start_time; !fleet.ReadRollout().is_idle();
       world.RunFor(Duration(5s) / speedup)) {
    max_unavailable_count = std::max(max_unavailable_count, fleet.CountUnavailableHosts());
    if (world.Now() < log_time + (kLogInterval / speedup)) continue;
    log_time = world.Now();
    fmt::print(stderr, "{}: {} attempts, {} hosts out\n",
               FormatDuration((log_time - start_time) * speedup),
               fleet.GetTestbed().GetAttempts().size(), fleet.CountUnavailableHosts());
  }
  const v1::RolloutReport report =
      fleet.Call(&RolloutClient::GetRolloutReport, v1::GetRolloutReportRequest()).value();
  const v1::RolloutStatus& status = report.status();
  // Each host holds its part of the budget for one copy of its guests and one reboot.
  const double limit_seconds = ((host_count * ToSeconds(kRebootDuration)) +
                                (static_cast<double>(total_bytes * scale) / kHostRate)) /
                               budget;
  const auto patched_count = std::ranges::count(status.hosts(), v1::ROLLOUT_HOST_STATE_PATCHED,
                                                &v1::RolloutHostStatus::state);
  const uint64_t vm_count = fleet.GetTestbed().GetVmCount();
  fmt::print(
      "{}/{} hosts patched in {:.2f} h (limit {:.2f} h), at most {}/{} out; {} VMs, {:.3f} moves "
      "each, "
      "{} failed attempts {}\n",
      patched_count, host_count, ToSeconds(world.Now() - start_time) * speedup / 3600,
      limit_seconds / 3600, max_unavailable_count, budget, vm_count,
      static_cast<double>(report.total().move_count()) / vm_count,
      report.total().failed_attempt_count(), status.detail());
  PrintPhases(status, speedup);
  PrintFailures(fleet.GetTestbed().GetAttempts());
  PrintMemoryUse(world, scale);
  const Violations& violations = fleet.GetTestbed().GetViolations();
  for (const std::string& message : violations.GetMessages())
    fmt::print("violation: {}\n", message);
  return violations.IsEmpty() && patched_count == host_count ? 0 : 1;
}

}  // namespace
}  // namespace cutover::simulator

int main(int argument_count, char** arguments) {
  uint32_t host_count = 0;
  uint32_t speedup = 1;
  if (argument_count < 2 || !absl::SimpleAtoi(arguments[1], &host_count) || host_count < 20 ||
      (argument_count > 2 && !absl::SimpleAtoi(arguments[2], &speedup)) ||
      !std::has_single_bit(speedup) || speedup > 64) {
    std::fputs(
        "usage: rollout_benchmark HOST_COUNT [SPEEDUP]; at least 20 hosts, and a power of 2 up to "
        "64\n",
        stderr);
    return 2;
  }
  return cutover::simulator::RunBenchmark(host_count, speedup);
}
