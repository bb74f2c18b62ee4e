#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cutover/v1/types.pb.h"

namespace cutover {

enum class Fit : uint8_t {
  kFits,
  kWrongPool,
  kUnsupportedGuest,
  kAntiAffinityConflict,
  kRackConflict,
  kUnsupportedScope,
  kInsufficientMemory,
  kTooManyVms,
  kUnreachable,
};

// The id of each VM of a rack by its anti-affinity group, or 0 if its host does not publish the id.
using RackGroups = std::multimap<std::string, uint64_t>;

// True if `groups` has another VM of the group of `vm`.
bool HasOtherMember(const RackGroups& groups, const v1::VmSpec& vm);

// What a host holds and can hold: the one rule that admission and placement share.
struct HostCapacity {
  std::string pool;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  std::set<std::string> anti_affinity_groups;
  // False for a host that placement must not count on. It is the last cause that CheckFit reports.
  bool is_reachable = true;
  // The VMs whose own hosts cannot reach it.
  std::set<uint64_t> unreachable_vm_ids;
  // Those that it offers to native guests.
  uint64_t processor_features = UINT64_MAX;
  // How many more native guests it admits, and the size of the largest.
  int64_t native_guest_slots = INT32_MAX;
  uint64_t max_native_guest_bytes = UINT64_MAX;
  // How many more VMs it admits; nullopt if they are not counted.
  std::optional<int64_t> vm_slots = std::nullopt;
  // As they were read: Add and Remove leave them. Null if they are unknown, or it has no rack.
  std::shared_ptr<const RackGroups> rack_groups = nullptr;
  // False for version 0.6.0, to which no source sends a VM with that scope.
  bool enforces_rack_scope = true;

  uint64_t GetFreeBytes() const {
    return used_bytes < capacity_bytes ? capacity_bytes - used_bytes : 0;
  }

  Fit CheckFit(const v1::VmSpec& vm) const;
  bool CanHold(const v1::VmSpec& vm) const { return CheckFit(vm) == Fit::kFits; }

  // CheckFit as a status whose message names the host and the values.
  absl::Status Admit(const v1::VmSpec& vm, const std::string& host_name) const;

  bool operator==(const HostCapacity&) const = default;

  void Add(const v1::VmSpec& vm);
  // `vm` was added, and is the only member of its group here.
  void Remove(const v1::VmSpec& vm);
};

}  // namespace cutover
