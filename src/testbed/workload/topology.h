#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cutover/v1/types.pb.h"
#include "scenario/scenario.h"
#include "workload/vm_layout.h"

namespace cutover {

class MemoryCorpus;

// The index of a host in GetHostNames.
using HostIndex = uint32_t;

// The pool of backends and of backend hosts.
inline constexpr std::string_view kBackendPool = "backend";

struct HostPlan {
  std::string name;
  // Absent for a backend host.
  std::optional<uint32_t> rack;
  std::string pool;
  // The VMs that start here.
  std::vector<VmIndex> vms;
};

// One channel. Its initiator binds, notifies, writes and serves the ring; its target owns the
// pages and makes the ring's requests.
struct ChannelPlan {
  VmIndex initiator = 0;
  VmIndex target = 0;
  // Among the target's inbound channels.
  uint32_t inbound_index = 0;
  // The share of one host's traffic rates that the channel carries; 0 for a probe channel.
  double traffic_share = 0;
};

// The hosts, VMs and channels of a scenario, fixed by its seed. It takes memory in proportion to
// the VMs and computes channels on request. Immutable, so any thread may use it.
class Topology {
 public:
  // InvalidArgument if the scenario is impossible, such as channels that do not fit a VM's memory.
  static absl::StatusOr<Topology> Create(Scenario scenario);

  const Scenario& GetScenario() const { return scenario_; }
  const std::vector<HostPlan>& GetHosts() const { return hosts_; }
  std::optional<HostIndex> FindHost(std::string_view name) const;

  // Backends come first, then each group of guests.
  uint32_t GetVmCount() const { return static_cast<uint32_t>(vms_.size()); }
  static VmId GetVmId(VmIndex vm) { return VmId{uint64_t{vm} + 1}; }
  std::optional<VmIndex> FindVm(VmId id) const;
  std::string GetVmName(VmIndex vm) const;
  v1::VmSpec GetVmSpec(VmIndex vm) const;
  HostIndex GetStartHost(VmIndex vm) const { return vms_[vm].start_host; }
  uint64_t GetMemoryBytes(VmIndex vm) const;
  uint64_t GetResidentBytes(VmIndex vm) const;
  // Null if the VM's image holds random bytes.
  const MemoryCorpus* GetCorpus(VmIndex vm) const {
    return IsBackend(vm) ? nullptr : corpora_[vms_[vm].group].get();
  }
  bool IsNative(VmIndex vm) const;
  bool IsBackend(VmIndex vm) const { return vm < scenario_.backends.count; }

  // The VMs that a "migrate" step moves, spread over their start hosts.
  std::vector<VmIndex> SelectVms(std::string_view group, uint32_t count) const;

  // Whether any step can move the VM. Only such VMs have probe channels and stall records.
  bool MayMigrate(VmIndex vm) const { return vms_[vm].may_migrate; }

  // The VMs that share a channel with `vm`, or with any VM that starts on `host`, in ascending
  // order. A host needs a route hint for each of its peers before its VMs connect.
  std::vector<VmIndex> ListPeers(VmIndex vm) const;
  std::vector<VmIndex> ListHostPeers(HostIndex host) const;

  // Regular channels, then probe channels. Inbound channels are in the order of their index, and
  // regular outbound channels in descending order of traffic.
  std::vector<ChannelPlan> ListInboundChannels(VmIndex vm) const;
  std::vector<ChannelPlan> ListOutboundChannels(VmIndex vm) const;

  // The guests that use a backend, and how many regular channels it has to one of them.
  const std::vector<VmIndex>& GetBackendGuests(VmIndex backend) const;
  uint32_t CountBackendChannels(VmIndex backend, VmIndex guest) const;

  uint32_t GetProbeCount(VmIndex vm) const { return vms_[vm].probe_count; }
  VmIndex GetProber(VmIndex vm, uint32_t probe_index) const;

  // Where the VM's inbound channels are. It takes constant time.
  InboundLayout GetInboundLayout(VmIndex vm) const;
  // It takes time in proportion to the VM's channels.
  VmLayout GetLayout(VmIndex vm) const;

 private:
  // Guests that are each other's siblings: a range of `sibling_order_`, used as a circle.
  struct SiblingCircle {
    VmIndex first = 0;
    uint32_t size = 0;
  };

  struct VmPlan {
    HostIndex start_host = 0;
    // The index in Scenario::guests; unused for a backend.
    uint32_t group = 0;
    SiblingCircle circle;
    uint32_t circle_position = 0;
    VmIndex first_backend = 0;
    // The position of its first inbound channel among those of its start host.
    uint32_t first_host_channel = 0;
    // An upper bound of its outbound channels, which sizes its tables.
    uint32_t outbound_capacity = 0;
    uint8_t probe_count = 0;
    bool may_migrate = false;
  };

  // Maps the positions of a host's inbound channels to Zipf ranks.
  struct HostRanking {
    uint64_t channel_count = 0;
    uint64_t stride = 1;
    uint64_t offset = 0;
    double total_weight = 0;
  };

  explicit Topology(Scenario scenario) : scenario_(std::move(scenario)) {}

  // A guest's position in its group when the group is dealt out one guest per host at a time.
  uint32_t GetStripedPosition(VmIndex guest) const;
  // Has only what decides where the pages are, with outbound_count at its upper bound.
  VmLayout GetPageLayout(VmIndex vm) const;

  // topology_builder.cc
  void AddHosts();
  void AddBackends();
  absl::Status AddGuests(uint32_t group_index);
  absl::Status OpenCorpora();
  void FormSiblingCircles(uint32_t group_index);
  void AssignBackends();
  void RankChannels();
  void MarkMigratingVms();
  absl::Status SizeOutboundTables();
  absl::Status FitVm(VmIndex vm);
  absl::Status CheckHostCapacity() const;

  // topology_channels.cc
  const GuestGroup& GetGroup(VmIndex vm) const { return scenario_.guests[vms_[vm].group]; }
  uint32_t GetBackendFanout(VmIndex guest) const;
  VmIndex GetBackend(VmIndex guest, uint32_t slot) const;
  uint32_t CountBackendInbound(VmIndex vm) const;
  uint32_t CountRegularInbound(VmIndex vm) const;
  uint32_t CountSiblingOutbound(VmIndex guest) const;
  VmIndex GetSibling(VmIndex guest, uint32_t sibling_index, bool is_outbound) const;
  VmIndex GetInitiator(VmIndex target, uint32_t inbound_index) const;
  double GetTrafficShare(VmIndex target, uint32_t inbound_index) const;
  std::vector<ChannelPlan> ListRegularOutbound(VmIndex vm) const;
  bool HasProbers(VmIndex vm) const;

  Scenario scenario_;
  std::vector<HostPlan> hosts_;
  absl::flat_hash_map<std::string, HostIndex> host_indexes_;
  std::vector<HostRanking> rankings_;
  std::vector<VmPlan> vms_;
  // The first VM of each group, and then the VM count.
  std::vector<VmIndex> group_starts_;
  // By group.
  std::vector<std::shared_ptr<const MemoryCorpus>> corpora_;
  std::vector<VmIndex> sibling_order_;
  std::vector<std::vector<VmIndex>> backend_guests_;
};

}  // namespace cutover
