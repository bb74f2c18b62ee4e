#include "directory/recovery/generation.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "directory/records/names.h"
#include "directory/records/schema.h"

namespace cutover {
namespace {

constexpr const char* kRecoveryErrorPrefix = "the directory (etcd) is recovering, so ";

}  // namespace

absl::StatusOr<Generation> DecodeGeneration(const std::optional<KeyValue>& entry) {
  if (!entry) return Generation();
  const auto record = ParseRecord<records::GenerationRecord>(entry->key, entry->value);
  if (!record.ok()) return record.status();
  return Generation{.id = record->id(),
                    .is_open = record->state() == records::GenerationRecord::OPEN,
                    .has_legacy_hosts = record->has_legacy_hosts(),
                    .is_cold_start = record->is_cold_start(),
                    .revision = entry->revision};
}

std::string EncodeGeneration(const Generation& generation) {
  records::GenerationRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_id(generation.id);
  record.set_state(generation.is_open ? records::GenerationRecord::OPEN
                                      : records::GenerationRecord::RECOVERING);
  record.set_has_legacy_hosts(generation.has_legacy_hosts);
  record.set_is_cold_start(generation.is_cold_start);
  return record.SerializeAsString();
}

std::string EncodeGenerationId(GenerationId id) { return fmt::format("{:016x}", id); }

absl::Status CreateGenerationChangeError() {
  return absl::UnavailableError(
      "the directory (etcd) began a new generation during the request, as it does after a restore");
}

bool IsGenerationChange(const absl::Status& status) {
  return !status.ok() && status == CreateGenerationChangeError();
}

Generation CombineGenerations(const Generation& before, Generation after) {
  after.is_open = after.is_open && before.is_open && before.id == after.id;
  return after;
}

absl::Status CreateRecoveryError(std::string_view consequence) {
  return absl::UnavailableError(
      fmt::format("{}{}; if this lasts, 'cutover vm list' names the hosts that it waits for",
                  kRecoveryErrorPrefix, consequence));
}

absl::Status CreateMissingReportsError(const std::set<std::string>& host_names) {
  if (host_names.empty()) {
    return absl::UnavailableError(fmt::format(
        "{}it may lack hosts and VMs: it opens within seconds unless a further host appears",
        kRecoveryErrorPrefix));
  }
  return absl::UnavailableError(fmt::format(
      "{}it may lack hosts and VMs: it waits for {}; restart or fence a host that is dead",
      kRecoveryErrorPrefix, JoinNames(host_names)));
}

bool IsRecoveryError(const absl::Status& status) {
  return absl::StartsWith(status.message(), kRecoveryErrorPrefix);
}

}  // namespace cutover
