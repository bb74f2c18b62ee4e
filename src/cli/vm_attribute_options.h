#pragma once

#include <absl/status/statusor.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cutover/v1/api.pb.h"

namespace cutover {

// The options that `vm create` and `vm update` share.
struct VmAttributeOptions {
  std::optional<std::string> priority;
  std::optional<std::string> affinity_group;
  std::optional<std::string> anti_affinity_group;
  std::optional<std::string> anti_affinity_scope;
  std::vector<std::string> labels;

  void AddTo(CLI::App& command);

  // A valid spec with only these attributes.
  absl::StatusOr<v1::VmSpec> CreateSpec() const;
  absl::StatusOr<v1::UpdateVmRequest> CreateUpdateRequest() const;
};

// These two omit the attributes that have their defaults.
void AddAttributesToJson(const v1::VmSpec& spec, nlohmann::ordered_json& object);
void PrintAttributes(const v1::VmSpec& spec);

}  // namespace cutover
