#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cutover/internal/records.pb.h"
#include "drain/snapshot_io.h"

namespace cutover {

// Keeps a VM whose anti-affinity scope is the rack out of a rack that has another VM of its group.
// The host publishes the group first, and then reads those of the rack's other hosts. So of two
// hosts that admit members at the same time, at least one sees the other's. It has StoreClient's
// thread.
class RackAdmission {
 public:
  // `on_change` asks for a write of the host's usage.
  RackAdmission(StoreClient& store, const records::HostRecord& self,
                std::function<void()> on_change);

  // Aborted until it has decided. `is_published` says whether the directory holds the VM's group
  // in this host's usage. After OK, the VM must itself be among the host's VMs, or be refused.
  absl::Status Admit(const v1::VmSpec& spec, bool is_published);

  // Adds the groups of the VMs that wait for a decision.
  void AddPendingGroups(std::set<std::pair<std::string, uint64_t>>& groups) const;

 private:
  struct Check {
    v1::VmSpec spec;
    TimePoint start_time;
    TimePoint call_time;
    // No read starts earlier.
    TimePoint read_time;
    TimePoint first_conflict_time = kNever;
    RequestHandle read;
    std::optional<absl::Status> result;
  };

  void ReadHostPage(const std::string& first_name, std::set<std::string> names, size_t host_count);
  void ReadRack(Check& check);
  void Decide(Check& check, const absl::StatusOr<DrainSnapshot>& snapshot);
  void DropAbandonedChecks();

  StoreClient& store_;
  std::string self_name_;
  std::optional<uint32_t> rack_;
  std::function<void()> on_change_;
  // By VM id.
  std::map<uint64_t, Check> checks_;
  // The rack's other hosts. The list serves the checks that start before `list_expiry_time_`.
  std::set<std::string> host_names_;
  TimePoint list_expiry_time_;
  RequestHandle listing_;
  Timer expiry_timer_{store_.GetTimers(), [this] { DropAbandonedChecks(); }};
};

}  // namespace cutover
