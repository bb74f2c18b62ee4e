#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "directory/store/store_client.h"

// The results of the latest operator commands, in numbered segments. docs/directory.md has the
// keys, and journal/late-commands.md the reasons. It has StoreClient's rules for threads, handles
// and callbacks.
namespace cutover {

inline constexpr int64_t kCommandsPerLogSegment = 128;
inline constexpr uint64_t kRetainedLogSegmentCount = 32;

// The same in each copy of one request.
struct CommandId {
  // For a request message that has `request_id`, `log_segment` and `issue_generation`.
  template <typename Request>
  static CommandId FromRequest(const Request& request) {
    return {request.request_id(), request.log_segment(), ComputeDigest(request.SerializeAsString()),
            request.issue_generation()};
  }
  static uint64_t ComputeDigest(std::string_view request_bytes);

  // 0 if the client has only one copy, or does not identify its copies.
  uint64_t request_id = 0;
  // A segment that was current before the first copy was sent, or 0 if the client read none.
  uint64_t first_segment = 0;
  // Separates different requests that have one request_id.
  uint64_t request_digest = 0;
  // The generation in which `first_segment` was read, or 0 if the client does not say.
  GenerationId generation = 0;
};

// A serialized reply, or the reason for a refusal.
using CommandResult = absl::StatusOr<std::string>;

// `error` for a command that has written some of its transactions. It becomes Aborted, unless its
// code already makes a client repeat the command.
absl::Status MarkAsPartlyApplied(const absl::Status& error);
bool IsPartlyApplied(const absl::Status& error);

// What the log held for one command.
struct CommandLogView {
  // These hold until a copy of the command records its result, or the segment changes.
  std::vector<Compare> GetGuards() const;
  // Records `result`, and starts the next segment if this one is full. It needs the guards.
  std::vector<StoreOperation> BuildAppend(const CommandResult& result) const;
  // For each transaction that precedes the append. It needs the guards.
  StoreOperation BuildPartialMark() const;
  // Holds until a copy of the command writes that mark, or the segment changes.
  Compare RequireNoPartialMark() const;

  CommandId id;
  uint64_t segment = 1;
  Revision head_revision = 0;
  // The store's revision and generation when the head was read.
  Revision store_revision = 0;
  GenerationId generation = 0;
  bool is_segment_full = false;
  // True if a copy has written a part of the command.
  bool is_partly_applied = false;
  // Set if a copy has finished the command.
  std::optional<CommandResult> recorded_result;
};

// Sets only `segment`, `generation` and the revisions.
[[nodiscard]] RequestHandle ReadLogHead(StoreClient& store, Duration timeout,
                                        ResultCallback<CommandLogView> done);

// Aborted if the command has no record and the log does not cover `id.first_segment`, since its
// record may then have been deleted. OutOfRange if it has none and is of another generation, since
// a restore may have erased its record and those of the commands that followed it.
[[nodiscard]] RequestHandle ReadCommandLog(StoreClient& store, const CommandId& id,
                                           Duration timeout, ResultCallback<CommandLogView> done);

}  // namespace cutover
