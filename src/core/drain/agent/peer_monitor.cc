#include "drain/agent/peer_monitor.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kMinSampleInterval = 200ms;
// Keeps the samples under a thousandth of the host loop's time.
constexpr Duration kSampleIntervalPerEntry = 100us;
// A change of weights alone is published no more often, so steady traffic causes few writes.
constexpr Duration kWeightInterval = 60s;
constexpr size_t kMaxEdgeCount = 2048;
// That of 2^32 operations. A mapped page is plain memory on one host, and a round trip between two.
constexpr uint32_t kMappingWeight = 8;

// One for each factor of 16, so that pairs with about the same traffic count the same.
uint32_t GetWeight(const LocalPeers& peers) {
  return 1 + (static_cast<uint32_t>(std::bit_width(peers.operation_count)) / 4) +
         (peers.has_mapping ? kMappingWeight : 0);
}

}  // namespace

PeerMonitor::PeerMonitor(TimerQueue& timers, const LocalVms& vms, std::function<void()> on_change)
    : timers_(timers), vms_(vms), on_change_(std::move(on_change)) {}

void PeerMonitor::SetVmCount(size_t vm_count) {
  vm_count_ = vm_count;
  if (vm_count > 1 && !timer_.IsActive()) timer_.StartAfter(kMinSampleInterval);
}

void PeerMonitor::TakeSample() {
  const LocalPeerList list = vms_.ListLocalPeers();
  if (vm_count_ > 1) {
    timer_.StartAfter(std::max<Duration>(
        kMinSampleInterval, static_cast<int64_t>(list.scanned_count) * kSampleIntervalPerEntry));
  }
  std::vector<Edge> edges;
  edges.reserve(list.pairs.size());
  for (const LocalPeers& peers : list.pairs)
    edges.push_back({peers.first, peers.second, GetWeight(peers)});
  const auto get_ids = [](const Edge& edge) { return std::pair(edge.first, edge.second); };
  if (edges.size() > kMaxEdgeCount) {
    std::ranges::stable_sort(edges, std::greater(), &Edge::weight);
    edges.resize(kMaxEdgeCount);
    std::ranges::sort(edges, {}, get_ids);
  }
  const bool is_weight_due = timers_.Now() >= change_time_ + kWeightInterval;
  if (is_weight_due ? edges == edges_ : std::ranges::equal(edges, edges_, {}, get_ids, get_ids))
    return;
  edges_ = std::move(edges);
  change_time_ = timers_.Now();
  on_change_();
}

void PeerMonitor::FillReport(records::HostReport& report) const {
  // The edges take the bytes that a transaction has for unlisted VMs.
  if (!report.unlisted_vms().empty()) return;
  for (v1::VmDrainStatus& vm : *report.mutable_vms()) {
    for (const Edge& edge : std::ranges::equal_range(edges_, VmId{vm.id()}, {}, &Edge::first)) {
      v1::VmDrainStatus::Peer& peer = *vm.add_peers();
      peer.set_id(static_cast<uint64_t>(edge.second));
      peer.set_weight(edge.weight);
    }
  }
}

}  // namespace cutover
