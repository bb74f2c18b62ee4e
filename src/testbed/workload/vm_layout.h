#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "hypervisor/vcpu.h"

// The state of a guest program, as it lies in the VM's memory and registers.
//
//   tables    VmLayout, InboundChannel[], OutboundChannel[], port map, ChannelProgress[], Backlog[]
//   channels  for each inbound channel, its ring page and then its granted data pages
//   bulk      the rest, with the working set at the end
//
// A channel end is numbered by its inbound index, or by inbound_count plus its outbound index.

namespace cutover {

using VmIndex = uint32_t;

// A cookie has 22 bits for a VM's index.
inline constexpr uint32_t kMaxVmCount = 1U << 22;

// Probe channel 0 carries only ring requests. The others share the phases of a migration.
inline constexpr uint32_t kMaxProbeCount = 8;
inline constexpr uint32_t kMaskedProbeIndex = 2;
inline constexpr uint32_t kPagesPerProbe = 2;

// A VM's inbound channels. Channel `index` has port `index + 1`, and the grant of a page is one
// more than its distance from the first channel page.
struct InboundLayout {
  uint32_t regular_count = 0;
  uint32_t probe_count = 0;
  // Of each regular channel.
  uint32_t data_page_count = 0;

  uint32_t GetCount() const { return regular_count + probe_count; }
  bool IsProbe(uint32_t index) const { return index >= regular_count; }

  uint32_t GetDataPageCount(uint32_t index) const {
    return IsProbe(index) ? kPagesPerProbe - 1 : data_page_count;
  }

  // The distance of a channel's ring page from the first channel page.
  uint64_t GetPageOffset(uint32_t index) const {
    if (!IsProbe(index)) return uint64_t{index} * (1 + data_page_count);
    return (uint64_t{regular_count} * (1 + data_page_count)) +
           (uint64_t{index - regular_count} * kPagesPerProbe);
  }
};

// Vose's alias method: a uniform draw of an entry and a second draw pick a channel by its weight.
struct AliasEntry {
  uint32_t threshold = 0;
  uint32_t alias = 0;
};

struct InboundChannel {
  AliasEntry draw;
  VmIndex initiator = 0;
  uint32_t padding = 0;
};

// Only a close or a bind changes it, so that a notification dirties no page.
struct OutboundChannel {
  AliasEntry draw;
  VmIndex target = 0;
  // 0 while the channel is closed.
  PortNumber port = 0;
  PortNumber remote_port = 0;
  // Of the ring page; those of the data pages follow.
  MappingHandle first_handle = 0;
  GrantRef first_grant = 0;
  uint16_t data_page_count = 0;
  uint8_t is_probe = 0;
  uint8_t probe_index = 0;
};

// What an initiator changes often. Entries are small and the busiest are adjacent, since every page
// that is dirtied just before a pause lengthens the blackout.
struct ChannelProgress {
  uint32_t write_count = 0;
  uint32_t stamp_count = 0;
  uint32_t request_consumer = 0;
  // Responses that were written and for which the target's event index has not yet been read.
  uint8_t unannounced_count = 0;
  uint8_t is_reading = 0;
  uint8_t was_kicked_while_reading = 0;
  uint8_t has_unseen_probe = 0;
};

// The operations of one channel end that wait for room, and its rarely used state.
struct Backlog {
  static constexpr uint32_t kIsQueued = 1;
  static constexpr uint32_t kNeedsRead = 2;
  static constexpr uint32_t kNeedsBind = 4;
  static constexpr uint32_t kIsBroken = 8;

  // The earliest scheduled time of what waits, in nanoseconds since the traffic started.
  int64_t oldest_time = 0;
  // The next end in the retry queue.
  uint32_t next = 0;
  uint32_t notify_count = 0;
  // Grant writes of an initiator, or ring requests of a target.
  uint32_t request_count = 0;
  uint32_t rebind_count = 0;
  uint32_t issued_rebind_count : 28 = 0;
  uint32_t flags : 4 = 0;
  // This end's share of GuestRegisters::taken_notify_count.
  uint32_t taken_notify_count = 0;

  bool Has(uint32_t flag) const { return (flags & flag) != 0; }

  uint64_t CountWaiting() const {
    return uint64_t{notify_count} + request_count + rebind_count + (Has(kNeedsRead) ? 1 : 0) +
           (Has(kNeedsBind) ? 1 : 0);
  }
};

// Where a RingArea starts in its page. It varies with the port, so that the headers of a VM's rings
// fall into different cache sets.
inline uint32_t GetRingOffset(PortNumber target_port) { return target_port % 32 * 64; }

// At address 0, and constant.
struct VmLayout {
  VmIndex vm = 0;
  InboundLayout inbound;
  uint32_t regular_outbound_count = 0;
  uint32_t outbound_count = 0;
  PageIndex page_count = 0;
  PageIndex first_channel_page = 0;
  PageIndex first_resident_page = 0;
  uint32_t working_set_page_count = 0;
  // Coprime to working_set_page_count.
  uint32_t store_stride = 1;
  uint32_t store_bytes = 0;
  double stores_per_second = 0;
  // The sums of its channels' traffic shares.
  double inbound_share = 0;
  double outbound_share = 0;

  uint32_t GetEndCount() const { return inbound.GetCount() + outbound_count; }

  static uint64_t GetInboundAddress(uint32_t index) {
    return 128 + (uint64_t{index} * sizeof(InboundChannel));
  }

  uint64_t GetOutboundAddress(uint32_t index) const {
    return AlignToLine(GetInboundAddress(inbound.GetCount())) +
           (uint64_t{index} * sizeof(OutboundChannel));
  }

  // The outbound index of each port that is not an inbound channel's.
  uint64_t GetPortMapAddress(PortNumber port) const {
    return GetOutboundAddress(outbound_count) + (uint64_t{port - inbound.GetCount() - 1} * 4);
  }

  uint64_t GetProgressAddress(uint32_t index) const {
    return AlignToLine(GetPortMapAddress(GetEndCount() + 1)) +
           (uint64_t{index} * sizeof(ChannelProgress));
  }

  uint64_t GetBacklogAddress(uint32_t end) const {
    return GetProgressAddress(outbound_count) + (uint64_t{end} * sizeof(Backlog));
  }

  uint64_t GetTableBytes() const { return GetBacklogAddress(GetEndCount()); }

  PageIndex GetRingPage(uint32_t index) const {
    return first_channel_page + static_cast<PageIndex>(inbound.GetPageOffset(index));
  }

  uint64_t GetRingAddress(uint32_t index) const {
    return (uint64_t{GetRingPage(index)} * kPageSize) + GetRingOffset(index + 1);
  }

  PageIndex GetFirstBulkPage() const { return GetRingPage(inbound.GetCount()); }

  static uint64_t AlignToLine(uint64_t address) { return (address + 63) / 64 * 64; }
};

static_assert(sizeof(VmLayout) <= 128);

inline constexpr uint32_t kRingSlotCount = 32;
inline constexpr uint32_t kStampSlotCount = 4;

// The indexes of a ring, in one cache line. As in Xen's ring.h, a producer notifies only if it
// passes the other side's event index. An event index is stored less 1, so that zeroes are a ring's
// initial state.
struct RingHeader {
  // The initiator writes these.
  uint32_t response_producer = 0;
  uint32_t request_event = 0;
  // Each holds the number and the time of a sampled notification, and is written just before it.
  std::array<uint64_t, kStampSlotCount> stamps{};
  // The target writes these.
  uint32_t request_producer = 0;
  uint32_t response_event = 0;
  uint32_t response_consumer = 0;
  uint32_t seen_stamp = 0;
  uint64_t padding = 0;
};

// The part of a ring page that both sides use.
struct SharedRing {
  std::array<uint32_t, kRingSlotCount> responses{};
  RingHeader header;
  std::array<uint32_t, kRingSlotCount> requests{};
};

struct RingArea {
  SharedRing shared;
  // The target's own: when each outstanding request was scheduled, and otherwise 0.
  std::array<int64_t, kRingSlotCount> request_times{};
};

// ring.h's test: whether a producer that moved from `before` to `after` passed the event index.
inline bool HasPassedEvent(uint32_t event, uint32_t before, uint32_t after) {
  return event - before < after - before;
}

// In order. A VM reaches a stage some time after Workload::RequestStage asks for it.
enum class WorkloadStage : uint8_t {
  kCreated,
  // Its ports are offered and its pages granted.
  kAllocated,
  // Its channels are bound and its peers' pages mapped. Every peer must be kAllocated first.
  kConnected,
  // It generates traffic. Every peer must be kConnected first.
  kRunning,
  // It schedules nothing more, and still finishes its backlog and serves its rings.
  kStopped,
};

// The vCPU's registers. Times are in nanoseconds.
struct GuestRegisters {
  // Counts the program's callbacks, which orders the stretches of its execution without a clock.
  uint64_t step = 0;
  uint64_t outstanding_call_count = 0;
  WorkloadStage stage = WorkloadStage::kCreated;
  uint8_t is_connecting = 0;
  uint8_t is_probe_masked = 0;
  uint8_t padding = 0;
  // The retry queue: its first and last end, and how many more to try before the next wait.
  uint32_t queue_head = 0;
  uint32_t queue_tail = 0;
  uint32_t queue_length = 0;
  uint64_t retry_count = 0;
  // The next outbound channel to connect, and its next call.
  uint32_t connect_channel = 0;
  uint32_t connect_call = 0;
  // When the traffic started, on the hosts' clock. The other times count from it.
  int64_t origin = 0;
  int64_t stop_time = 0;
  uint64_t random_state = 0;
  // On a scale that runs burst_factor times as fast during a burst.
  double next_arrival = 0;
  uint64_t due_store_count = 0;
  uint64_t done_store_count = 0;
  // The sum of GetChecksum over the tables, less its value in the image.
  uint64_t table_checksum = 0;
  uint64_t scheduled_count = 0;
  uint64_t answered_request_count = 0;
  // The notifications that it took, or discarded by closing their port.
  uint64_t taken_notify_count = 0;
};

static_assert(sizeof(GuestRegisters) == sizeof(VcpuRegisters));

}  // namespace cutover
