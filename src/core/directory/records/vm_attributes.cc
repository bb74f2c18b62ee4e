#include "directory/records/vm_attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "base/check.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

absl::Status ValidateLabel(const v1::Label& label) {
  CUTOVER_RETURN_IF_ERROR(ValidateLabelKey(label.key()));
  if (label.value().size() > kMaxLabelValueBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the value of label '{}' has {} bytes; the limit is {}", label.key(),
                    label.value().size(), kMaxLabelValueBytes));
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(label.value())) {
    return absl::InvalidArgumentError(
        fmt::format("the value of label '{}' is not UTF-8", label.key()));
  }
  if (!v1::Label::GetReflection()->GetUnknownFields(label).empty()) {
    return absl::InvalidArgumentError(
        fmt::format("label '{}' has a field that this host does not know", label.key()));
  }
  return absl::OkStatus();
}

absl::Status ValidateLabels(const v1::VmSpec& spec) {
  if (spec.labels_size() > kMaxLabelCount) {
    return absl::InvalidArgumentError(fmt::format("the VM would have {} labels; the limit is {}",
                                                  spec.labels_size(), kMaxLabelCount));
  }
  size_t total_bytes = 0;
  std::string_view previous_key;
  for (const v1::Label& label : spec.labels()) {
    CUTOVER_RETURN_IF_ERROR(ValidateLabel(label));
    if (label.key() <= previous_key) {
      return absl::InvalidArgumentError(
          fmt::format("label '{}' follows '{}'; expected distinct keys in ascending order",
                      label.key(), previous_key));
    }
    previous_key = label.key();
    total_bytes += label.key().size() + label.value().size();
  }
  if (total_bytes <= kMaxTotalLabelBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the keys and values of the VM's labels would have {} bytes; the limit is {}",
                  total_bytes, kMaxTotalLabelBytes));
}

}  // namespace

absl::Status ValidateLabelKey(std::string_view key) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-/").find(character) != std::string_view::npos;
  };
  if (!key.empty() && key.size() <= kMaxLabelKeyBytes && absl::ascii_isalnum(key.front()) &&
      std::ranges::all_of(key, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "invalid label key '{}{}': expected 1 to {} ASCII letters, digits, '.', '_', '-' or '/', "
      "starting with a letter or a digit",
      absl::CHexEscape(std::string(key.substr(0, kMaxLabelKeyBytes))),
      key.size() > kMaxLabelKeyBytes ? "..." : "", kMaxLabelKeyBytes));
}

absl::Status ValidateAttributes(const v1::VmSpec& spec) {
  if (!spec.anti_affinity_group().empty())
    CUTOVER_RETURN_IF_ERROR(ValidateName("anti-affinity group", spec.anti_affinity_group()));
  if (!spec.affinity_group().empty())
    CUTOVER_RETURN_IF_ERROR(ValidateName("affinity group", spec.affinity_group()));
  if (!v1::AntiAffinityScope_IsValid(spec.anti_affinity_scope())) {
    return absl::InvalidArgumentError(fmt::format("anti_affinity_scope {} is unknown",
                                                  static_cast<int>(spec.anti_affinity_scope())));
  }
  return ValidateLabels(spec);
}

void SetLabel(v1::VmSpec& spec, const std::string& key, const std::string& value) {
  RemoveLabel(spec, key);
  v1::Label& label = *spec.add_labels();
  label.set_key(key);
  label.set_value(value);
  auto& labels = *spec.mutable_labels();
  for (int index = labels.size() - 1; index > 0 && key < labels[index - 1].key(); --index)
    labels.SwapElements(index - 1, index);
}

void RemoveLabel(v1::VmSpec& spec, const std::string& key) {
  auto& labels = *spec.mutable_labels();
  const auto found = std::ranges::find(labels, key, &v1::Label::key);
  if (found != labels.end()) labels.erase(found);
}

std::string DescribeUnsupportedScope(const v1::VmSpec& spec, std::string_view host_name) {
  return fmt::format(
      "host {} has version 0.6.0, which cannot enforce the anti-affinity scope rack of VM {}; "
      "upgrade the host, or give the VM the scope host",
      host_name, spec.name());
}

}  // namespace cutover
