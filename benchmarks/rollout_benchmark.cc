// Patches a simulated fleet, and prints a row of the table in journal/rollouts.md.
// Usage: rollout_benchmark HOST_COUNT [SPEEDUP [SEED]]
//
// Hosts have 512 GiB and 25 Gbit/s, and are 86% full of incompressible guests of 2 to 128 GiB.
// A rack of 40 has an uplink of 200 Gbit/s. A patch takes 14 minutes, and 6% of the hosts may be
// out. Every size and every rate is divided by 2,048, which changes no time. SPEEDUP divides the
// sizes again, and the reboots and the soak. Times are printed multiplied by it, and so are the
// product's fixed delays, which makes the result worse than at full length.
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
constexpr uint64_t kUplinkRate = 200'000'000'000 / 8;
constexpr uint64_t kUplinkQueueBytes = 4 * kMiB;
constexpr Duration kRebootDuration = std::chrono::minutes(14);
constexpr Duration kPatchDuration = 60s;
// The default for canaries that take this long.
constexpr Duration kSoakDuration = std::chrono::minutes(10);
constexpr Duration kLogInterval = std::chrono::minutes(5);
// Each size in GiB, with the fraction of the guests that are at most that large.
constexpr std::array<std::pair<uint64_t, double>, 7> kGuestSizes = {
    {{2, 0.27}, {4, 0.54}, {8, 0.76}, {16, 0.9}, {32, 0.965}, {64, 0.99}, {128, 1}}};

// Dirties an eighth of its memory in a cycle, and only during an attempt. The signal that starts it
// has its pages a second, in thousandths, and the size of that working set.
class DirtyingProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie value) override {
    std::ranges::copy(value, vcpu.GetRegisters().begin());
    ScheduleStore(vcpu);
  }
  void OnTimer(Vcpu& vcpu) override {
    if (!vcpu.IsMigrating()) return;
    VcpuRegisters& registers = vcpu.GetRegisters();
    if (!vcpu.IsThrottled()) {
      const uint64_t store_count = ++registers[kStoreCount];
      vcpu.Fill(store_count % registers[kPageCount] * kPageSize, kPageSize, store_count);
    }
    ScheduleStore(vcpu);
  }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> /*completions*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

  // Guests of under 32 GiB dirty up to 5 MiB/s. Of the others, 2% dirty 4 GiB/s, which is more than
  // a link carries, and the rest 100 to 600 MiB/s.
  static Cookie CreateSignal(const v1::VmSpec& spec, uint64_t scale) {
    Random random(spec.id());
    const double draw = random.DrawFraction();
    const double mebibytes_per_second = spec.memory_bytes() * scale < 32 * kGiB ? 5 * draw
                                        : random.DrawFraction() < 0.02          ? 4096
                                                                       : 100 + (500 * draw);
    return {1 + static_cast<uint64_t>(1000 * mebibytes_per_second * kMiB / kScale / kPageSize),
            std::max<uint64_t>(spec.memory_bytes() / kPageSize / 8, 1)};
  }

 private:
  enum Register : uint8_t { kRate, kPageCount, kStoreCount };

  static void ScheduleStore(Vcpu& vcpu) {
    vcpu.SetTimer(vcpu.GetTime() + FromSeconds(1000.0 / vcpu.GetRegisters()[kRate]));
  }
};

void AddUplinks(World& world) {
  DuplexLink* uplink = nullptr;
  for (uint32_t index = 0; index < world.GetHostCount(); ++index) {
    if (index % kHostsPerRack == 0) {
      uplink = &world.GetFabric().AddUplink();
      uplink->SetCapacity(kUplinkRate / kScale, kUplinkQueueBytes);
    }
    world.GetMachine(index).uplink = uplink;
  }
}

// Returns the memory of all guests.
uint64_t CreateGuests(Testbed& testbed, uint64_t scale, uint64_t random_seed) {
  Random random(random_seed);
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
      spec.set_has_program(true);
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

// Prints what each host waits for that has drained for longer than `duration`.
void PrintSlowDrains(RolloutFleet& fleet, Duration duration) {
  World& world = fleet.GetWorld();
  const int64_t now_unix_ms = world.GetOperatorEnvironment().get_unix_ms();
  for (uint32_t index = 0; index < world.GetHostCount(); ++index) {
    const records::RolloutMember member = fleet.ReadMember(index);
    if (member.state() != v1::ROLLOUT_HOST_STATE_DRAINING ||
        (now_unix_ms - member.times().draining_unix_ms()) * 1ms < duration) {
      continue;
    }
    const std::string key = GetReportKey(member.host());
    const KeyValue entry = world.GetDirectory().GetDatabase().Get(key).value();
    fmt::print(stderr, "slow drain of {}: {}\n", member.host(),
               ParseRecord<records::HostReport>(key, entry.value)->ShortDebugString());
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

int RunBenchmark(uint32_t host_count, uint32_t speedup, uint64_t seed) {
  const uint64_t scale = kScale * speedup;
  DirtyingProgram program;
  RolloutFleet fleet({.seed = seed,
                      .host_count = host_count,
                      .hosts_per_rack = kHostsPerRack,
                      .capacity_bytes = kHostBytes / scale,
                      .bandwidth_bytes_per_second = kPageRate / kScale,
                      .patch_duration = kPatchDuration / speedup,
                      .boot_duration = (kRebootDuration - kPatchDuration) / speedup,
                      .program = &program});
  World& world = fleet.GetWorld();
  const uint64_t total_bytes = CreateGuests(fleet.GetTestbed(), scale, seed);
  AddUplinks(world);
  fleet.GetTestbed().OnEveryPhase([&](const MigrationEvent& event) {
    if (event.phase != MigrationPhase::kStarted) return;
    world.FindHost(event.source.name)
        .GetCore()
        .SignalVm(VmId{event.spec.id()}, DirtyingProgram::CreateSignal(event.spec, scale));
  });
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
    PrintSlowDrains(fleet, kLogInterval / speedup);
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
  uint64_t seed = 1;
  if (argument_count < 2 || !absl::SimpleAtoi(arguments[1], &host_count) || host_count < 20 ||
      (argument_count > 2 && !absl::SimpleAtoi(arguments[2], &speedup)) ||
      (argument_count > 3 && !absl::SimpleAtoi(arguments[3], &seed)) ||
      !std::has_single_bit(speedup) || speedup > 64) {
    std::fputs(
        "usage: rollout_benchmark HOST_COUNT [SPEEDUP [SEED]]; at least 20 hosts, and a power of 2 "
        "up to "
        "64\n",
        stderr);
    return 2;
  }
  return cutover::simulator::RunBenchmark(host_count, speedup, seed);
}
