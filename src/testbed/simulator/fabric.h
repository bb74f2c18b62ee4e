#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "hypervisor/guest_memory.h"
#include "simulator/link_queue.h"
#include "simulator/scheduler.h"

namespace cutover::simulator {

class VirtualNetwork;
class VirtualPageTransport;

// A machine's clock reads `offset + t * (1 + drift_ppm / 10^6)` at virtual time t.
struct ClockSkew {
  Duration offset{};
  int64_t drift_ppm = 0;
};

// One endpoint of the fabric: a host's machine, the directory, or the operator's machine.
struct Machine {
  std::string name;
  Scheduler& scheduler;
  Random random;
  ClockSkew skew;
  // Of the latest process, which may be dead. Null on a machine that runs no host.
  VirtualNetwork* network = nullptr;
  VirtualPageTransport* pages = nullptr;
  // Senders change the queues of other machines, so a world with shards may limit only egress.
  DuplexLink link;
  // That of its rack. Null for a machine on the spine.
  DuplexLink* uplink = nullptr;
  // Adds to LinkOptions::jitter for what this machine sends.
  Duration jitter{};
  std::optional<uint32_t> rack;
  // See HostNoise. No packet leaves before the one that was sent before it.
  Duration wandering_delay{};
  TimePoint last_departure_time{};
  // When it last returned from being descheduled.
  TimePoint reschedule_time{};
};

struct LinkOptions {
  // One way, and at least kMinLatency.
  Duration latency = kMinLatency;
  // The bound of a uniform extra delay, which reorders packets.
  Duration jitter{};
  double loss_probability = 0;
  double duplicate_probability = 0;
  // A straggler has a further delay of up to `straggler_delay`.
  double straggler_probability = 0;
  Duration straggler_delay{};
  // The batch fails, and may still be stored later.
  double batch_failure_probability = 0;
  // Whether a packet for a dead incarnation reaches its successor.
  bool delivers_to_successor = false;
  // A bottleneck for what each machine sends; 0 is unlimited. A packet is
  // dropped if more than `egress_queue_bytes` wait ahead of it.
  uint64_t egress_bytes_per_second = 0;
  uint64_t egress_queue_bytes = 0;
};

// Applies in one direction. A null machine matches every machine.
struct LinkFault {
  const Machine* from = nullptr;
  const Machine* to = nullptr;
  bool is_partitioned = true;
  Duration delay{};
  double loss_probability = 0;
  // If set, it does not apply between two machines of one rack.
  bool is_between_racks = false;
};

// A packet, or a batch of pages, as a test's filter sees it.
struct Transmission {
  const Machine& from;
  const Machine& to;
  ByteSpan packet;
  std::span<const PageIndex> pages;
};

enum class FilterAction : uint8_t { kDeliver, kDrop, kHold };

// The machines and the links between them. Only events of the main scheduler may change it.
class Fabric {
 public:
  using Filter = std::function<FilterAction(const Transmission&)>;
  using TraceSink = std::function<void(std::string_view line)>;

  Machine& AddMachine(const std::string& name, Scheduler& scheduler, uint64_t seed);
  Machine* FindMachine(HostId id) const;

  const LinkOptions& GetOptions() const { return options_; }
  void SetOptions(const LinkOptions& options) { options_ = options; }

  // Returns the id that RemoveFault takes.
  uint64_t AddFault(const LinkFault& fault);
  void RemoveFault(uint64_t id);
  void RemoveAllFaults() { faults_.clear(); }

  // The delay of one datagram, or nullopt if it is lost.
  std::optional<Duration> DrawDatagramDelay(Machine& from, const Machine& to) const;

  // The link stays valid, for Machine::uplink.
  DuplexLink& AddUplink() { return uplinks_.emplace_back(); }

  // True if any link between the two has a limited rate.
  bool HasBottleneck(Machine& from, Machine& to) const;
  // Adds a packet to the queues on its path. Returns its delay there, or nullopt if it is dropped.
  std::optional<Duration> EnqueuePacket(Machine& from, Machine& to, size_t size_bytes) const;

  // Runs `arrival` on the scheduler of `to`, as if carried by TCP: loss and partitions delay it.
  void SendReliably(Machine& from, Machine& to, Duration extra_delay, Action arrival);

  // Filters and held transmissions are for worlds without shards.
  void SetFilter(Filter filter) { filter_ = std::move(filter); }
  FilterAction ApplyFilter(const Transmission& transmission) const {
    return filter_ ? filter_(transmission) : FilterAction::kDeliver;
  }
  void Hold(Machine& to, Action arrival) { held_.emplace_back(&to, std::move(arrival)); }
  size_t GetHeldCount() const { return held_.size(); }
  // Delivers what was held, in order, after one latency.
  void ReleaseHeld();

  void SetTraceSink(TraceSink sink) { trace_sink_ = std::move(sink); }
  bool IsTracing() const { return static_cast<bool>(trace_sink_); }

  template <typename... Arguments>
  void Trace(const Machine& machine, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) const {
    if (IsTracing())
      WriteTrace(machine, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  absl::InlinedVector<LinkQueue*, 4> ListQueues(Machine& from, Machine& to) const;
  void WriteTrace(const Machine& machine, std::string_view text) const;

  std::deque<Machine> machines_;
  std::deque<DuplexLink> uplinks_;
  absl::flat_hash_map<HostId, Machine*> machines_by_id_;
  LinkOptions options_;
  std::vector<std::pair<uint64_t, LinkFault>> faults_;
  uint64_t next_fault_id_ = 1;
  Filter filter_;
  std::vector<std::pair<Machine*, Action>> held_;
  TraceSink trace_sink_;
};

// Uniform in [0, bound).
inline Duration DrawDuration(Random& random, Duration bound) {
  return Duration(random.DrawBelow(bound.count()));
}

// Draws nothing when `probability` is 0, which is the usual case on the packet path.
inline bool DrawEvent(Random& random, double probability) {
  return probability > 0 && random.DrawBool(probability);
}

}  // namespace cutover::simulator
