#include "directory/records/command_log.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

constexpr const char* kHeadKey = "/cutover/command-log";
constexpr const char* kPartialMarkSuffix = "-partial";
// Clients depend on it.
constexpr const char* kPartialErrorPrefix = "the command has changed only some of its hosts: ";

std::string GetSegmentPrefix(uint64_t segment) {
  return fmt::format("{}commands/{:016x}/", kKeyPrefix, segment);
}

std::string GetRecordKey(uint64_t segment, const CommandId& id) {
  return fmt::format("{}{:016x}-{:016x}", GetSegmentPrefix(segment), id.request_id,
                     id.request_digest);
}

std::string GetPartialMarkKey(uint64_t segment, const CommandId& id) {
  return GetRecordKey(segment, id) + kPartialMarkSuffix;
}

uint64_t GetOldestSegment(uint64_t current_segment) {
  return current_segment - std::min(current_segment, kRetainedLogSegmentCount) + 1;
}

// The first get counts the current segment, and the others look for the command in each segment.
Transaction BuildRecordRead(const CommandLogView& view) {
  const std::string prefix = GetSegmentPrefix(view.segment);
  Transaction read{.on_success = {StoreOperation::GetRange(prefix, GetPrefixEnd(prefix),
                                                           kCommandsPerLogSegment)}};
  const uint64_t oldest_segment = GetOldestSegment(view.segment);
  for (uint64_t offset = 0; offset <= view.segment - oldest_segment; ++offset) {
    const std::string key = GetRecordKey(oldest_segment + offset, view.id);
    read.on_success.push_back(StoreOperation::GetRange(key, GetPrefixEnd(key)));
  }
  return read;
}

absl::StatusOr<CommandLogView> DecodeRecordRead(CommandLogView view,
                                                const TransactionResult& result) {
  view.is_segment_full = std::ssize(result.results.front().entries) + 1 >= kCommandsPerLogSegment;
  for (size_t index = 1; index < result.results.size(); ++index) {
    // A record precedes its mark.
    const std::optional<KeyValue> entry = result.GetEntry(index);
    if (!entry) continue;
    if (entry->key.ends_with(kPartialMarkSuffix)) {
      view.is_partly_applied = true;
      continue;
    }
    const auto record = ParseRecord<records::CommandRecord>(entry->key, entry->value);
    if (!record.ok()) return record.status();
    const absl::Status error(static_cast<absl::StatusCode>(record->code()),
                             record->error_message());
    view.recorded_result = error.ok() ? CommandResult(record->reply()) : error;
    return view;
  }
  if (view.id.generation != 0 && view.id.generation != view.generation) {
    const absl::Status error = absl::OutOfRangeError(fmt::format(
        "the directory may have been restored since issue_generation {:016x}, so the command is "
        "refused: check the state and issue it again",
        view.id.generation));
    return view.is_partly_applied ? MarkAsPartlyApplied(error) : error;
  }
  const uint64_t first_segment = view.id.first_segment;
  const uint64_t oldest_segment = GetOldestSegment(view.segment);
  if (first_segment != 0 && (first_segment < oldest_segment || first_segment > view.segment)) {
    return absl::AbortedError(
        fmt::format("log_segment {} is outside the command log, which holds segments {} to {}, so "
                    "the command's result is unknown: check the state and issue it again",
                    first_segment, oldest_segment, view.segment));
  }
  return view;
}

}  // namespace

uint64_t CommandId::ComputeDigest(std::string_view request_bytes) {
  return XXH3_64bits(request_bytes.data(), request_bytes.size());
}

absl::Status MarkAsPartlyApplied(const absl::Status& error) {
  if (error.ok() || absl::IsUnavailable(error) || IsPartlyApplied(error)) return error;
  return {absl::IsOutOfRange(error) ? error.code() : absl::StatusCode::kAborted,
          kPartialErrorPrefix + std::string(error.message())};
}

bool IsPartlyApplied(const absl::Status& error) {
  return absl::StartsWith(error.message(), kPartialErrorPrefix);
}

StoreOperation CommandLogView::BuildPartialMark() const {
  return StoreOperation::Put(GetPartialMarkKey(segment, id), "");
}

Compare CommandLogView::RequireNoPartialMark() const {
  return Compare::RevisionEquals(GetPartialMarkKey(segment, id), 0);
}

std::vector<Compare> CommandLogView::GetGuards() const {
  return {Compare::RevisionEquals(kHeadKey, head_revision),
          Compare::RevisionEquals(GetRecordKey(segment, id), 0)};
}

std::vector<StoreOperation> CommandLogView::BuildAppend(const CommandResult& result) const {
  records::CommandRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_code(result.status().raw_code());
  record.set_error_message(std::string(result.status().message()));
  record.set_reply(result.value_or(""));
  std::vector<StoreOperation> writes = {
      StoreOperation::Put(GetRecordKey(segment, id), record.SerializeAsString())};
  if (!is_segment_full) return writes;
  records::CommandLogHead head;
  head.set_format_version(kRecordFormatVersion);
  head.set_segment(segment + 1);
  writes.push_back(StoreOperation::Put(kHeadKey, head.SerializeAsString()));
  writes.push_back(StoreOperation::DeleteRange(GetSegmentPrefix(0),
                                               GetSegmentPrefix(GetOldestSegment(segment + 1))));
  return writes;
}

RequestHandle ReadLogHead(StoreClient& store, Duration timeout,
                          ResultCallback<CommandLogView> done) {
  return store.Commit({.on_success = {StoreOperation::Get(kHeadKey)}}, timeout,
                      [done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
                        if (!result.ok()) return done(result.status());
                        const std::optional<KeyValue> entry = result->GetEntry(0);
                        CommandLogView view{.store_revision = result->revision,
                                            .generation = result->generation.id};
                        if (!entry) return done(view);
                        const auto head =
                            ParseRecord<records::CommandLogHead>(entry->key, entry->value);
                        if (!head.ok()) return done(head.status());
                        view.segment = head->segment();
                        view.head_revision = entry->revision;
                        done(view);
                      });
}

// The records are read after the head, so no copy can still add one to an earlier segment.
RequestHandle ReadCommandLog(StoreClient& store, const CommandId& id, Duration timeout,
                             ResultCallback<CommandLogView> done) {
  const auto step = std::make_shared<RequestHandle>();
  const auto read_records = [&store, id, timeout, &next = *step,
                             done = std::move(done)](absl::StatusOr<CommandLogView> head) {
    if (!head.ok()) return done(head.status());
    head->id = id;
    next = store.Commit(BuildRecordRead(*head), timeout,
                        [view = *head, done](const absl::StatusOr<TransactionResult>& result) {
                          done(result.ok() ? DecodeRecordRead(view, *result) : result.status());
                        });
  };
  *step = ReadLogHead(store, timeout, read_records);
  return step;
}

}  // namespace cutover
