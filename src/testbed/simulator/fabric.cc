#include "simulator/fabric.h"

#include <algorithm>

#include "base/check.h"

namespace cutover::simulator {
namespace {

constexpr Duration kRetransmitInterval = 10ms;
// The headers of Ethernet, IP, UDP, the transport and DTLS.
constexpr uint64_t kPacketOverheadBytes = 100;

}  // namespace

Machine& Fabric::AddMachine(const std::string& name, Scheduler& scheduler, uint64_t seed) {
  const HostId id = GetHostId(name);
  machines_.push_back({name, scheduler, Random(CombineSeeds(seed, static_cast<uint64_t>(id)))});
  CUTOVER_CHECK(machines_by_id_.emplace(id, &machines_.back()).second);
  return machines_.back();
}

Machine* Fabric::FindMachine(HostId id) const {
  const auto entry = machines_by_id_.find(id);
  return entry == machines_by_id_.end() ? nullptr : entry->second;
}

uint64_t Fabric::AddFault(const LinkFault& fault) {
  faults_.emplace_back(next_fault_id_, fault);
  return next_fault_id_++;
}

void Fabric::RemoveFault(uint64_t id) {
  std::erase_if(faults_, [id](const auto& entry) { return entry.first == id; });
}

std::optional<Duration> Fabric::DrawDatagramDelay(Machine& from, const Machine& to) const {
  Duration delay = options_.latency;
  for (const auto& [id, fault] : faults_) {
    if (fault.from != nullptr && fault.from != &from) continue;
    if (fault.to != nullptr && fault.to != &to) continue;
    if (fault.is_between_racks && from.rack == to.rack) continue;
    if (fault.is_partitioned || DrawEvent(from.random, fault.loss_probability)) return std::nullopt;
    delay += fault.delay;
  }
  if (DrawEvent(from.random, options_.loss_probability)) return std::nullopt;
  if (DrawEvent(from.random, options_.straggler_probability)) {
    delay += DrawDuration(from.random, options_.straggler_delay);
  }
  const TimePoint now = from.scheduler.Now();
  from.last_departure_time = std::max(from.last_departure_time, now + from.wandering_delay);
  delay += from.last_departure_time - now;
  return delay + DrawDuration(from.random, options_.jitter + from.jitter);
}

absl::InlinedVector<LinkQueue*, 4> Fabric::ListQueues(Machine& from, Machine& to) const {
  absl::InlinedVector<LinkQueue*, 4> queues;
  const auto add_queue = [&queues](LinkQueue& queue) {
    if (queue.bytes_per_second > 0) queues.push_back(&queue);
  };
  if (from.link.ingress.bytes_per_second == 0) {
    from.link.egress.bytes_per_second = options_.egress_bytes_per_second;
    from.link.egress.limit_bytes = options_.egress_queue_bytes;
  }
  add_queue(from.link.egress);
  if (from.uplink != to.uplink && from.uplink != nullptr) add_queue(from.uplink->egress);
  if (from.uplink != to.uplink && to.uplink != nullptr) add_queue(to.uplink->ingress);
  add_queue(to.link.ingress);
  return queues;
}

// Every queue takes the packet at once, as if the earlier ones had not delayed it. So the longest
// delay counts, and not their sum.
std::optional<Duration> Fabric::EnqueuePacket(Machine& from, Machine& to, size_t size_bytes) const {
  const TimePoint now = from.scheduler.Now();
  Duration delay{};
  for (LinkQueue* queue : ListQueues(from, to)) {
    if (queue->IsFull(now)) return std::nullopt;
    delay = std::max(delay, queue->AddPacket(now, kPacketOverheadBytes + size_bytes));
  }
  return delay;
}

bool Fabric::HasBottleneck(Machine& from, Machine& to) const {
  return !ListQueues(from, to).empty();
}

void Fabric::SendReliably(Machine& from, Machine& to, Duration extra_delay, Action arrival) {
  if (const std::optional<Duration> delay = DrawDatagramDelay(from, to)) {
    from.scheduler.ScheduleOn(to.scheduler, *delay + extra_delay, std::move(arrival));
    return;
  }
  from.scheduler.ScheduleAfter(
      kRetransmitInterval, [this, &from, &to, extra_delay, arrival = std::move(arrival)]() mutable {
        SendReliably(from, to, extra_delay, std::move(arrival));
      });
}

void Fabric::ReleaseHeld() {
  for (auto& [to, arrival] : std::exchange(held_, {})) {
    to->scheduler.ScheduleAfter(options_.latency, std::move(arrival));
  }
}

void Fabric::WriteTrace(const Machine& machine, std::string_view text) const {
  trace_sink_(fmt::format("{:10.6f} {:9} {}", ToSeconds(machine.scheduler.Now() - kStartTime),
                          machine.name, text));
}

}  // namespace cutover::simulator
