#include "migration/tombstone_table.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kPruneRetryDelay = 100ms;

// Permanent once true, and then true of every earlier attempt too. A sealed source undoes an abort
// without its claim, and then needs the tombstone's answer.
bool HasAttemptEnded(const VmView& view, Epoch epoch) {
  const records::VmRecord& record = view.record;
  if (view.IsGone() || record.attempt_epoch() > epoch) return true;
  if (record.attempt_epoch() < epoch || view.IsInHandoff()) return false;
  return record.state() == records::VmRecord::SETTLED || view.HasOwnerClaim() ||
         !view.RequiresClaims();
}

// A restore may have removed, reopened or predated the record of an attempt that ran here. Only the
// destination's claim, which an unsealed source writes too, shows that it has not.
bool IsAttemptOpen(const VmView& view, Epoch epoch) {
  return view.IsInHandoff() && view.record.attempt_epoch() == epoch && !view.IsGone() &&
         (view.HasDestinationClaim() || !view.record.has_destination_generation());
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
  const Epoch last_run_epoch =
      std::max(entry->second.last_run_epoch, tombstone.has_run ? tombstone.epoch : 0);
  if (tombstone.epoch > entry->second.epoch) entry->second = std::move(tombstone);
  entry->second.last_run_epoch = last_run_epoch;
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
  check.request = context_.directory.Apply({Transition::kNone, {attempt.vm, 0}},
                                           [this, attempt](const VmView& view) {
                                             const auto finished = checks_.extract(attempt);
                                             if (IsAttemptOpen(view, attempt.epoch))
                                               finished.mapped().on_open();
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
