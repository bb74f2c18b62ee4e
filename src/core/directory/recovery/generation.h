#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "directory/store/key_value_store.h"

// A generation is a period in which the directory has lost no write. A new one starts whenever no
// host can prove that; journal/directory-generations.md has the rules.
namespace cutover {

// Holds a GenerationRecord.
inline constexpr std::string_view kGenerationKey = "/cutover/generation";
// Holds the id alone, so that a write can compare it whatever the state is.
inline constexpr std::string_view kGenerationIdKey = "/cutover/generation-id";

// A generation does not open sooner, so that a host which no record names can report.
inline constexpr Duration kMinRecoveryDuration = 8s;

// `entry` is the entry at kGenerationKey. Without one, the result is Generation().
absl::StatusOr<Generation> DecodeGeneration(const std::optional<KeyValue>& entry);
// The value of kGenerationKey.
std::string EncodeGeneration(const Generation& generation);
// The value of kGenerationIdKey.
std::string EncodeGenerationId(GenerationId id);

// The error of a transaction that outlived its generation. Its code is Unavailable and its result
// is unknown. The caller must read and plan again, not send the same writes.
absl::Status CreateGenerationChangeError();
bool IsGenerationChange(const absl::Status& status);

// The generation of reads that began in `before` and ended in `after`. It is open only if it was
// open throughout, since a read from before the opening may lack a claim.
Generation CombineGenerations(const Generation& before, Generation after);

// The Unavailable of an answer that only an open directory can give. `consequence` is a clause.
absl::Status CreateRecoveryError(std::string_view consequence);
absl::Status CreateMissingReportsError(const std::set<std::string>& host_names);
bool IsRecoveryError(const absl::Status& status);

}  // namespace cutover
