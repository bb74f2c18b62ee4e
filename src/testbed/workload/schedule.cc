#include "workload/schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "workload/initiator.h"
#include "workload/ring_frontend.h"

namespace cutover {
namespace {

// These keep a callback near 100 us.
constexpr size_t kMaxArrivalsPerCall = 256;
constexpr uint64_t kMaxStoresPerCall = 64;
// What the passes over this many arrivals prefetch stays in the first-level cache.
constexpr size_t kArrivalsPerPass = 32;
// This many stores take about as long as a TLB miss and a cache miss.
constexpr uint64_t kStorePrefetchDistance = 2;

// One notification in this many is stamped, which adds an 8-byte write to it.
constexpr uint64_t kStampInterval = 32;
// Stores that are due within this time of each other share a timer.
constexpr int64_t kMinStoreInterval = Duration(200us).count();
// A guest that did not run for longer does not make up for the stores that it missed.
constexpr double kMaxStoreLagSeconds = 0.25;

// The running sums of a VM's rates, per nanosecond.
struct ArrivalRates {
  double notify_limit;
  double write_limit;
  double rebind_limit;
  double total;
};

ArrivalRates GetArrivalRates(const ScenarioTraffic& traffic, const VmLayout& layout) {
  const double scale = layout.outbound_share * 1e-9;
  // The response to a ring request raises one of the notifications.
  const double notify_limit =
      std::max(traffic.notifications_per_host - traffic.ring_requests_per_host, 0.0) * scale;
  const double write_limit = notify_limit + (traffic.grant_writes_per_host * scale);
  const double rebind_limit = write_limit + (traffic.rebinds_per_host * scale);
  return {notify_limit, write_limit, rebind_limit,
          rebind_limit + (traffic.ring_requests_per_host * layout.inbound_share * 1e-9)};
}

// Arrivals have a constant rate on a scale that runs burst_factor times as fast in a burst. This
// maps that scale to time. A burst starts with the first step, and every period after it.
int64_t GetArrivalTime(const ScenarioTraffic& traffic, double arrival) {
  constexpr double kMaxTime = 1e18;
  const auto warmup = static_cast<double>(traffic.warmup.count());
  if (traffic.burst_factor == 1 || arrival < warmup) {
    return static_cast<int64_t>(std::min(arrival, kMaxTime));
  }
  const auto period = static_cast<double>(traffic.burst_period.count());
  const double burst = std::min(static_cast<double>(traffic.burst_duration.count()), period);
  const double scaled_burst = burst * traffic.burst_factor;
  const double scaled_period = scaled_burst + period - burst;
  if (scaled_period == 0) return static_cast<int64_t>(kMaxTime);
  const double period_count = std::floor((arrival - warmup) / scaled_period);
  const double rest = arrival - warmup - (period_count * scaled_period);
  const double offset = traffic.burst_factor > 0 && rest < scaled_burst
                            ? rest / traffic.burst_factor
                            : burst + rest - scaled_burst;
  return static_cast<int64_t>(std::min(warmup + (period_count * period) + offset, kMaxTime));
}

struct Arrival {
  int64_t time;
  // Uniform below ArrivalRates::total.
  double kind;
  // Of the inbound table for a ring request, and otherwise of the outbound table.
  uint32_t slot;
  // Picks between the slot and its alias.
  uint32_t alias_bits;
  bool is_stamped;

  uint32_t GetChannel(const AliasEntry& entry) const {
    return alias_bits > entry.threshold ? entry.alias : slot;
  }
};

Arrival DrawArrival(const Guest& guest, const ArrivalRates& rates, Random& random, int64_t time) {
  const VmLayout& layout = guest.layout;
  const uint64_t kind_bits = random.DrawBits();
  const double kind = static_cast<double>(kind_bits >> 11) * 0x1p-53 * rates.total;
  const bool is_request = kind >= rates.rebind_limit;
  const uint64_t bits = random.DrawBits();
  const uint64_t count = is_request ? layout.inbound.regular_count : layout.regular_outbound_count;
  const auto slot = static_cast<uint32_t>(((bits >> 32) * count) >> 32);
  guest.Prefetch(is_request ? VmLayout::GetInboundAddress(slot) : layout.GetOutboundAddress(slot));
  return {time, kind, slot, static_cast<uint32_t>(bits), kind_bits % kStampInterval == 0};
}

// Replaces the slot with the channel, and prefetches what the operation will read.
void ResolveAlias(const Guest& guest, const ArrivalRates& rates, Arrival& arrival) {
  const VmLayout& layout = guest.layout;
  if (arrival.kind >= rates.rebind_limit) {
    arrival.slot = arrival.GetChannel(guest.LoadInbound(arrival.slot).draw);
    guest.Prefetch(layout.GetRingAddress(arrival.slot) + offsetof(SharedRing, header));
    return;
  }
  arrival.slot =
      arrival.GetChannel(guest.Load<AliasEntry>(layout.GetOutboundAddress(arrival.slot)));
  guest.Prefetch(layout.GetOutboundAddress(arrival.slot));
  if (arrival.kind >= rates.notify_limit || arrival.is_stamped) {
    guest.Prefetch(layout.GetProgressAddress(arrival.slot));
  }
}

// Prefetches what the hypercall and its claim will touch.
void PrefetchCall(const Guest& guest, const ArrivalRates& rates, const Arrival& arrival) {
  if (arrival.kind >= rates.rebind_limit) return;
  const OutboundChannel channel = guest.LoadOutbound(arrival.slot);
  if (arrival.kind < rates.notify_limit) {
    guest.vcpu.PrefetchPort(channel.port);
    if (arrival.is_stamped) guest.vcpu.PrefetchMapping(channel.first_handle);
  } else {
    guest.vcpu.PrefetchMapping(channel.first_handle + 1);
    Prefetch(&guest.GetClaim(arrival.slot));
  }
}

void RunArrival(Guest& guest, const ArrivalRates& rates, const Arrival& arrival) {
  if (arrival.kind >= rates.rebind_limit) {
    SendRingRequest(guest, arrival.slot, arrival.time);
    return;
  }
  const Outbound outbound = Outbound::Load(guest, arrival.slot);
  if (arrival.kind >= rates.write_limit) {
    SendRebind(guest, outbound, arrival.time);
  } else if (arrival.kind >= rates.notify_limit) {
    SendWrite(guest, outbound, arrival.time);
  } else if (arrival.is_stamped) {
    SendStampedNotification(guest, outbound, arrival.time);
  } else {
    SendNotification(guest, outbound, arrival.time);
  }
}

uint64_t GetAddress(const PatternWrite& store) {
  return (uint64_t{store.page} * kPageSize) + store.offset;
}

// A store would hide a stale page from the final check, so it first checks what it overwrites.
void MakeStore(Guest& guest, uint64_t store_seed) {
  const VmLayout& layout = guest.layout;
  const uint64_t store_index = guest.registers.done_store_count++;
  const PatternWrite store = GetStore(layout, store_seed, store_index);
  const uint64_t address = GetAddress(store);
  if (store_index >= layout.working_set_page_count) {
    const size_t length = std::min<size_t>(store.length, sizeof(uint64_t));
    uint64_t expected = 0;
    uint64_t actual = 0;
    GeneratePattern(store.seed - layout.working_set_page_count,
                    ViewMutableBytes(expected).first(length));
    guest.vcpu.Load(address, ViewMutableBytes(actual).first(length));
    if (actual != expected) {
      guest.RecordViolation(ViolationKind::kMemoryMismatch,
                            fmt::format("page {} lacks the guest's last store to it", store.page));
    }
  }
  // A store to a whole page bypasses the cache, so only its check reads memory.
  const uint32_t prefetch_bytes = store.length == kPageSize ? 1 : store.length;
  const uint64_t later_address =
      GetAddress(GetStore(layout, store_seed, store_index + kStorePrefetchDistance));
  for (uint32_t offset = 0; offset < prefetch_bytes; offset += 64)
    guest.Prefetch(later_address + offset);
  guest.vcpu.Fill(address, store.length, store.seed);
}

}  // namespace

void StartSchedule(Guest& guest, TimePoint origin) {
  GuestRegisters& registers = guest.registers;
  registers.stage = WorkloadStage::kRunning;
  registers.origin = origin.time_since_epoch().count();
  registers.stop_time = kNoDeadline;
  guest.host.totals.origin = registers.origin;
  Random random(DeriveSeed(guest.host.scenario.seed, SeedUse::kArrivals, guest.layout.vm));
  const double rate = GetArrivalRates(guest.host.scenario.traffic, guest.layout).total;
  if (rate > 0) registers.next_arrival = random.DrawExponential(1 / rate);
  registers.random_state = random.GetState();
  guest.SetTimer(0);
}

int64_t RunArrivals(Guest& guest) {
  const ScenarioTraffic& traffic = guest.host.scenario.traffic;
  const ArrivalRates rates = GetArrivalRates(traffic, guest.layout);
  if (rates.total == 0) return kNoDeadline;
  GuestRegisters& registers = guest.registers;
  const int64_t limit = std::min(guest.GetTime(), registers.stop_time);
  const double mean_interval = 1 / rates.total;
  Random random(registers.random_state);
  int64_t time = GetArrivalTime(traffic, registers.next_arrival);
  // Separate passes let the cache misses of the channel tables overlap.
  std::array<Arrival, kArrivalsPerPass> arrivals;
  for (size_t done_count = 0; done_count < kMaxArrivalsPerCall && time <= limit;
       done_count += kArrivalsPerPass) {
    size_t count = 0;
    while (count < arrivals.size() && time <= limit) {
      arrivals[count++] = DrawArrival(guest, rates, random, time);
      registers.next_arrival += random.DrawExponential(mean_interval);
      time = GetArrivalTime(traffic, registers.next_arrival);
    }
    const std::span<Arrival> due = std::span(arrivals).first(count);
    for (Arrival& arrival : due) ResolveAlias(guest, rates, arrival);
    for (const Arrival& arrival : due) PrefetchCall(guest, rates, arrival);
    for (const Arrival& arrival : due) RunArrival(guest, rates, arrival);
  }
  registers.random_state = random.GetState();
  return time <= registers.stop_time ? time : kNoDeadline;
}

int64_t RunStores(Guest& guest) {
  const VmLayout& layout = guest.layout;
  GuestRegisters& registers = guest.registers;
  const int64_t now = guest.GetTime();
  if (layout.stores_per_second == 0 || now > registers.stop_time) return kNoDeadline;

  // The phase keeps the guests of a host from storing at the same moments.
  const double phase = static_cast<double>((layout.vm * kGoldenRatio) >> 11) * 0x1p-53;
  const double rate = layout.stores_per_second * 1e-9;
  const auto due_count = static_cast<uint64_t>((static_cast<double>(now) * rate) + phase);
  if (due_count > registers.due_store_count) {
    const uint64_t first_due = registers.due_store_count;
    const uint64_t first_done = registers.done_store_count;
    const auto max_lag = 1 + static_cast<uint64_t>(layout.stores_per_second * kMaxStoreLagSeconds);
    if (due_count - first_due > max_lag) registers.due_store_count = due_count - max_lag;
    const uint64_t seed = DeriveSeed(guest.host.scenario.seed, SeedUse::kStores, layout.vm);
    while (registers.due_store_count < due_count &&
           registers.done_store_count - first_done < kMaxStoresPerCall) {
      if (guest.vcpu.IsThrottled()) {
        registers.due_store_count = due_count;
      } else {
        ++registers.due_store_count;
        MakeStore(guest, seed);
      }
    }
    if (guest.vcpu.IsMigrating()) {
      guest.GetExecution().due_store_count += registers.due_store_count - first_due;
      guest.GetExecution().done_store_count += registers.done_store_count - first_done;
    }
    if (registers.due_store_count < due_count) return now;
  }
  const double next_time = (static_cast<double>(registers.due_store_count + 1) - phase) / rate;
  return std::max(static_cast<int64_t>(next_time) + 1, now + kMinStoreInterval);
}

}  // namespace cutover
