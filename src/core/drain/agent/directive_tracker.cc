#include "drain/agent/directive_tracker.h"

#include <utility>

#include "drain/commands/drain_edits.h"
#include "drain/commands/drain_reader.h"

namespace cutover {
namespace {

constexpr Duration kRetryInterval = 250ms;

}  // namespace

DirectiveTracker::DirectiveTracker(DrainEnvironment environment, HostRef self,
                                   std::function<void()> on_change)
    : environment_(std::move(environment)),
      self_(std::move(self)),
      on_change_(std::move(on_change)),
      directive_watch_(environment_.store.GetStore().Watch(
          GetDirectiveKey(self_.name), [this](const auto& entry) { OnWatchedEntry(entry); })) {}

void DirectiveTracker::OnWatchedEntry(const std::optional<KeyValue>& entry) {
  if (!AcceptEntry(entry)) return ScheduleCheck(0s);
  // A starting host has no directive that the directory could have lost.
  if (!std::exchange(has_started_, true)) {
    checked_generation_ = environment_.store.GetGenerationId();
    attachment_watch_ = environment_.store.GetStore().WatchAttachment([this] {
      if (environment_.store.GetGenerationId() != checked_generation_) ScheduleCheck(0s);
    });
  }
  on_change_();
}

bool DirectiveTracker::AcceptEntry(const std::optional<KeyValue>& entry) {
  absl::StatusOr<records::HostDirective> stored =
      entry ? ParseRecord<records::HostDirective>(entry->key, entry->value)
            : records::HostDirective();
  order_.AddGeneration(environment_.store.GetGenerationId());
  if (stored.ok() && order_.IsOlder(*stored, directive_) &&
      !IsMutated(environment_.mutation, Mutation::kNoRecordRepair)) {
    return false;
  }
  status_ = stored.status();
  if (stored.ok()) directive_ = *std::move(stored);
  return true;
}

void DirectiveTracker::CheckStoredDirective() {
  Transaction transaction{.on_success = {StoreOperation::Get(GetDirectiveKey(self_.name))}};
  transaction.RequireLog();
  step_ = environment_.store.Commit(std::move(transaction), kNoTimeout,
                                    [this](const auto& result) { FinishCheck(result); });
}

void DirectiveTracker::FinishCheck(const absl::StatusOr<TransactionResult>& result) {
  if (!result.ok()) return ScheduleCheck(kRetryInterval);
  if (!AcceptEntry(result->GetEntry(0))) return RestoreStoredDirective();
  checked_generation_ = result->generation.id;
  on_change_();
}

void DirectiveTracker::RestoreStoredDirective() {
  const auto restore = [this](DrainSnapshot& snapshot) -> CommandResult {
    const absl::Status status =
        RestoreDirective(snapshot, self_.name, directive_, order_, environment_.get_unix_ms());
    return status.ok() ? CommandResult("") : status;
  };
  step_ = RunDrainCommand(
      environment_.store,
      {.query = ReadHosts({self_.name}), .apply = restore, .guards = {RequireUnfenced(self_)}},
      kNoTimeout,
      [this](const CommandResult& result) { ScheduleCheck(result.ok() ? 0s : kRetryInterval); });
}

void DirectiveTracker::ScheduleCheck(Duration delay) {
  step_ = environment_.store.Schedule(delay, [this] { CheckStoredDirective(); });
}

}  // namespace cutover
