#include "scenario/parser.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "base/check.h"
#include "report/targets.h"
#include "scenario/sections.h"

namespace cutover {
namespace {

constexpr size_t kMaxNameBytes = 200;
constexpr size_t kMaxTargets = 200;

void ReadName(const TomlTable& root, std::string& name) {
  root.Require("name");
  root.ReadString("name", name);
  if (name.empty() || name.size() > kMaxNameBytes ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    root.Reject("name",
                fmt::format("expected 1 to {} bytes without control characters", kMaxNameBytes));
  }
}

void ReadTarget(const TomlTable& table, const std::string& key, Target target,
                std::vector<Target>& targets) {
  table.ReadNumber(key, target.limit, 0, 1e18);
  if (targets.size() == kMaxTargets) {
    table.Reject(key, fmt::format("expected at most {} targets", kMaxTargets));
    return;
  }
  if (!IsTargetKey(target.key)) {
    table.Reject(
        key, R"(expected the key of a number in the report, such as "switchover_stall_ms.p99")");
  }
  targets.push_back(std::move(target));
}

// TOML makes a nested table of a dotted key that is not quoted.
void ReadTargets(const TomlTable& table, TargetBound bound, std::vector<Target>& targets) {
  for (const std::string& key : table.GetKeys()) {
    if (!table.ContainsTable(key) || targets.size() == kMaxTargets) {
      ReadTarget(table, key, {key, bound}, targets);
      continue;
    }
    const TomlTable fields = table.ReadTable(key);
    if (fields.GetKeys().empty()) ReadTarget(table, key, {key, bound}, targets);
    for (const std::string& field : fields.GetKeys()) {
      ReadTarget(fields, field, {fmt::format("{}.{}", key, field), bound}, targets);
    }
  }
}

std::vector<TuningSetting> ReadTuning(const TomlTable& table) {
  std::vector<TuningSetting> settings;
  for (const std::string& key : table.GetKeys()) {
    settings.push_back({.key = key, .location = table.GetLocation(key)});
    table.ReadScalarAsString(key, settings.back().value);
  }
  return settings;
}

}  // namespace

absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view file_name) {
  const absl::StatusOr<TomlDocument> document = TomlDocument::Parse(text, file_name);
  if (!document.ok()) return document.status();
  const TomlTable root = document->GetRoot();

  Scenario scenario;
  ReadName(root, scenario.name);
  root.ReadInteger("seed", scenario.seed, 0, INT64_MAX);
  root.ReadDuration("timeout", scenario.timeout, 1ms, kMaxScenarioDuration);
  ReadFleet(root, std::filesystem::path(file_name).parent_path(), scenario);
  ReadSchedule(root, scenario);
  const TomlTable targets = root.ReadTable("targets");
  ReadTargets(targets.ReadTable("at_most"), TargetBound::kAtMost, scenario.targets);
  ReadTargets(targets.ReadTable("at_least"), TargetBound::kAtLeast, scenario.targets);
  scenario.tuning = ReadTuning(root.ReadTable("tuning"));
  CUTOVER_RETURN_IF_ERROR(document->Finish());
  return scenario;
}

absl::StatusOr<Scenario> LoadScenario(const std::string& path) {
  const absl::StatusOr<std::string> text = ReadTomlFile(path);
  if (!text.ok()) return text.status();
  return ParseScenario(*text, path);
}

}  // namespace cutover
