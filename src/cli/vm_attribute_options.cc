#include "cli/vm_attribute_options.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cstdint>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

const char* GetScopeName(const v1::VmSpec& spec) {
  return spec.anti_affinity_scope() == v1::ANTI_AFFINITY_SCOPE_RACK ? "rack" : "host";
}

bool HasScope(const v1::VmSpec& spec) {
  return !spec.anti_affinity_group().empty() ||
         spec.anti_affinity_scope() != v1::ANTI_AFFINITY_SCOPE_HOST;
}

absl::Status AddLabel(const std::string& text, v1::VmSpec& spec) {
  const size_t separator = text.find('=');
  if (separator == std::string::npos) {
    return absl::InvalidArgumentError(fmt::format(
        "--label: '{}' is not KEY=VALUE", absl::CHexEscape(text.substr(0, kMaxLabelKeyBytes))));
  }
  const std::string key = text.substr(0, separator);
  CUTOVER_RETURN_IF_ERROR(ValidateLabelKey(key));
  const int label_count = spec.labels_size();
  SetLabel(spec, key, text.substr(separator + 1));
  if (spec.labels_size() > label_count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("--label: the key '{}' is given twice", key));
}

}  // namespace

void VmAttributeOptions::AddTo(CLI::App& command) {
  command
      .add_option("--priority", priority,
                  "A drain moves VMs of a higher priority first; it may be negative (default: 0)")
      ->type_name("NUMBER");
  command
      .add_option("--affinity-group", affinity_group,
                  "VMs of one group are placed on one host, if one has room")
      ->type_name("NAME");
  command
      .add_option("--anti-affinity-group", anti_affinity_group,
                  "VMs of one group never share a host")
      ->type_name("NAME");
  command
      .add_option("--anti-affinity-scope", anti_affinity_scope,
                  "With rack, the VM enters no rack that has another VM of its anti-affinity group "
                  "(default: host)")
      ->transform(CLI::IsMember({"host", "rack"}, CLI::ignore_case));
  command
      .add_option("--label", labels,
                  fmt::format("Sets a label, and may be repeated: up to {}, with {} bytes in all",
                              kMaxLabelCount, kMaxTotalLabelBytes))
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

absl::StatusOr<v1::VmSpec> VmAttributeOptions::CreateSpec() const {
  v1::VmSpec spec;
  int32_t number = 0;
  if (priority && !absl::SimpleAtoi(*priority, &number)) {
    return absl::InvalidArgumentError(
        fmt::format("--priority: '{}' is not a decimal integer from {} to {}",
                    absl::CHexEscape(*priority), INT32_MIN, INT32_MAX));
  }
  spec.set_priority(number);
  spec.set_affinity_group(affinity_group.value_or(""));
  spec.set_anti_affinity_group(anti_affinity_group.value_or(""));
  if (anti_affinity_scope == "rack") spec.set_anti_affinity_scope(v1::ANTI_AFFINITY_SCOPE_RACK);
  for (const std::string& text : labels) CUTOVER_RETURN_IF_ERROR(AddLabel(text, spec));
  CUTOVER_RETURN_IF_ERROR(ValidateAttributes(spec));
  return spec;
}

absl::StatusOr<v1::UpdateVmRequest> VmAttributeOptions::CreateUpdateRequest() const {
  const absl::StatusOr<v1::VmSpec> spec = CreateSpec();
  if (!spec.ok()) return spec.status();
  v1::UpdateVmRequest request;
  if (priority) request.set_priority(spec->priority());
  if (affinity_group) request.set_affinity_group(*affinity_group);
  if (anti_affinity_group) request.set_anti_affinity_group(*anti_affinity_group);
  if (anti_affinity_scope) request.set_anti_affinity_scope(spec->anti_affinity_scope());
  *request.mutable_labels() = spec->labels();
  return request;
}

void AddAttributesToJson(const v1::VmSpec& spec, nlohmann::ordered_json& object) {
  if (spec.priority() != 0) object["priority"] = spec.priority();
  if (!spec.affinity_group().empty()) object["affinity_group"] = spec.affinity_group();
  if (!spec.anti_affinity_group().empty())
    object["anti_affinity_group"] = spec.anti_affinity_group();
  if (HasScope(spec)) object["anti_affinity_scope"] = GetScopeName(spec);
  for (const v1::Label& label : spec.labels()) object["labels"][label.key()] = label.value();
}

void PrintAttributes(const v1::VmSpec& spec) {
  if (spec.priority() != 0) fmt::print("priority: {}\n", spec.priority());
  if (!spec.affinity_group().empty()) fmt::print("affinity group: {}\n", spec.affinity_group());
  if (!spec.anti_affinity_group().empty())
    fmt::print("anti-affinity group: {}\n", spec.anti_affinity_group());
  if (HasScope(spec)) fmt::print("anti-affinity scope: {}\n", GetScopeName(spec));
  for (const v1::Label& label : spec.labels())
    fmt::print("label: {}={}\n", label.key(), absl::Utf8SafeCEscape(label.value()));
}

}  // namespace cutover
