#include "migration/attempt_intent.h"

#include <fmt/core.h>

#include <utility>

namespace cutover {
namespace {

// Longer than a read lasts, since the next one cancels it.
constexpr Duration kProbeInterval = 2s;
// A cut needs an intent that the directory has shown this recently.
constexpr Duration kMaxIntentAge = 1s;

}  // namespace

void AttemptIntent::Record() {
  request_ = attempt_.Request(Transition::kBegin, Urgency::kBatched, [this](const VmView& view) {
    const RequestHandle finished = std::exchange(request_, nullptr);
    OnView(view);
  });
}

void AttemptIntent::OnView(const VmView& view) {
  if (view.record.attempt_epoch() != attempt_.GetId().epoch ||
      view.record.state() != records::VmRecord::MIGRATING) {
    return on_result_(absl::AbortedError(was_recorded_
                                             ? "the VM's record no longer holds the attempt"
                                             : "the VM's record does not allow a new attempt"));
  }
  if (view.is_destination_fenced) {
    return on_result_(
        absl::AbortedError(fmt::format("{} is fenced", attempt_.GetDestination().name)));
  }
  was_recorded_ = true;
  confirmation_time_ = attempt_.GetContext().timers.Now();
  generation_id_ = view.generation.id;
  on_result_(view);
}

// Only the record can decide a handoff whose source dies. Since the attempt began, the directory
// may have stopped, or a restore may have erased the intent.
bool AttemptIntent::Confirm() {
  const MigrationContext& context = attempt_.GetContext();
  if (context.timers.Now() - confirmation_time_ <= kMaxIntentAge &&
      generation_id_ == context.directory.GetGenerationId()) {
    return true;
  }
  if (!IsRecording()) Record();
  return false;
}

void AttemptIntent::ProbeDirectory() {
  const MigrationContext& context = attempt_.GetContext();
  if (context.timers.Now() < next_probe_time_) return;
  next_probe_time_ = context.timers.Now() + kProbeInterval;
  probe_ = context.directory.ReadVm(attempt_.GetId().vm, [](const auto&) {});
}

}  // namespace cutover
