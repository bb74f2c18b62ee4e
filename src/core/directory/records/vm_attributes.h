#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "cutover/v1/types.pb.h"

// The fields of a VmSpec that an operator may change.
namespace cutover {

// RESERVE carries a spec twice, and must fit one packet.
inline constexpr int kMaxLabelCount = 64;
inline constexpr size_t kMaxLabelKeyBytes = 128;
inline constexpr size_t kMaxLabelValueBytes = 1024;
inline constexpr size_t kMaxTotalLabelBytes = 4096;

absl::Status ValidateLabelKey(std::string_view key);
// InvalidArgument for a bad group, scope or label, and for labels that are not in order.
absl::Status ValidateAttributes(const v1::VmSpec& spec);

// These keep the labels in ascending order of key.
void SetLabel(v1::VmSpec& spec, const std::string& key, const std::string& value);
void RemoveLabel(v1::VmSpec& spec, const std::string& key);

// True if no other VM of its anti-affinity group may be in the rack that it enters.
inline bool HasRackScope(const v1::VmSpec& spec) {
  return spec.anti_affinity_scope() == v1::ANTI_AFFINITY_SCOPE_RACK &&
         !spec.anti_affinity_group().empty();
}

// Why a VM with that scope cannot move to a host of version 0.6.0.
std::string DescribeUnsupportedScope(const v1::VmSpec& spec, std::string_view host_name);

}  // namespace cutover
