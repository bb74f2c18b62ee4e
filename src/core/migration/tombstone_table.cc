#include "migration/tombstone_table.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kPruneRetryDelay = 100ms;

// Permanent once true, and then true of every earlier attempt too.
bool HasAttemptEnded(const VmView& view, Epoch epoch) {
  const Epoch recorded_epoch = view.record.attempt_epoch();
  return view.IsGone() || recorded_epoch > epoch ||
         (recorded_epoch == epoch && !view.IsInHandoff());
}

}  // namespace

TombstoneTable::TombstoneTable(MigrationContext& context)
    : context_(context), prune_timer_(context.timers, [this] { Prune(); }) {}

Tombstone TombstoneTable::Find(VmId vm) const {
  const auto found = tombstones_.find(vm);
  return found == tombstones_.end() ? Tombstone() : found->second;
}

void TombstoneTable::Add(VmId vm, Tombstone tombstone) {
  const auto [entry, is_new] = tombstones_.try_emplace(vm);
  if (is_new) order_.push_back(vm);
  if (tombstone.epoch > entry->second.epoch) entry->second = std::move(tombstone);
  if (order_.size() > context_.options.max_tombstones && prune_read_ == nullptr &&
      !prune_timer_.IsActive()) {
    prune_timer_.StartAfter(Duration::zero());
  }
}

bool TombstoneTable::MayHaveForgotten(AttemptId attempt) const {
  return attempt.epoch <= highest_forgotten_epoch_ &&
         !IsMutated(context_.mutation, Mutation::kTrustForgottenAttempts);
}

// A stale read could show a forgotten attempt as open, so this one passes through the consensus
// log.
void TombstoneTable::CheckAttempt(AttemptId attempt, std::function<void()> on_open) {
  Check& check = checks_[attempt];
  check.on_open = std::move(on_open);
  if (check.request != nullptr) return;
  check.request = context_.directory.Apply(
      {Transition::kNone, {attempt.vm, 0}}, [this, attempt](const VmView& view) {
        const auto finished = checks_.extract(attempt);
        // A restore may have removed or reopened the record of an attempt that ran here. The VM's
        // owner then rewrites it, and the sender repeats its message.
        const bool is_current =
            view.HasDestinationClaim() || !view.record.has_destination_generation();
        if (view.record.has_spec() && is_current && !HasAttemptEnded(view, attempt.epoch)) {
          finished.mapped().on_open();
        }
      });
}

void TombstoneTable::Prune() {
  const auto is_over_limit = [this] { return order_.size() > context_.options.max_tombstones; };
  // An attempt that has run here ends only once it is settled.
  while (is_over_limit() && tombstones_.at(order_.front()).has_run) ForgetOldest();
  if (!is_over_limit()) return;
  prune_read_ =
      context_.directory.ReadVm(order_.front(), [this](const absl::StatusOr<VmView>& view) {
        const RequestHandle finished = std::exchange(prune_read_, nullptr);
        if (view.ok() && HasAttemptEnded(*view, tombstones_.at(order_.front()).epoch)) {
          ForgetOldest();
          prune_timer_.StartAfter(Duration::zero());
          return;
        }
        order_.push_back(order_.front());
        order_.pop_front();
        // A record that is missing may stay so. The next Add continues.
        if (!absl::IsNotFound(view.status())) prune_timer_.StartAfter(kPruneRetryDelay);
      });
}

void TombstoneTable::ForgetOldest() {
  const auto oldest = tombstones_.extract(order_.front());
  order_.pop_front();
  highest_forgotten_epoch_ = std::max(highest_forgotten_epoch_, oldest.mapped().epoch);
  context_.counters.Add(Counter::kTombstonesForgotten);
}

}  // namespace cutover
