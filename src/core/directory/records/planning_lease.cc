#include "directory/records/planning_lease.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr const char* kKey = "/cutover/drain-planner";
constexpr Duration kRenewalInterval = PlanningLease::kTimeout / 4;

absl::Status CreateBusyError() {
  return absl::UnavailableError("another host is still planning this drain, or another one");
}

}  // namespace

PlanningLease::PlanningLease(StoreClient& store)
    : store_(store), token_(fmt::format("{:016x}", store.GetRandom().DrawBits())) {}

StoreOperation PlanningLease::BuildRelease() { return StoreOperation::Delete(kKey); }

Transaction PlanningLease::BuildWrite(Compare compare, StoreOperation operation) const {
  Transaction write = conditions_;
  write.compares.push_back(std::move(compare));
  write.on_success = {std::move(operation)};
  return write;
}

void PlanningLease::Acquire(Transaction conditions, TimePoint deadline, ResultCallback<bool> done) {
  const Duration timeout = deadline - store_.GetTimers().Now();
  if (timeout <= Duration::zero()) {
    step_ = store_.Schedule({}, [done = std::move(done)] { done(CreateBusyError()); });
    return;
  }
  conditions_ = std::move(conditions);
  Transaction write =
      BuildWrite(Compare::RevisionEquals(kKey, revision_), StoreOperation::Put(kKey, token_));
  write.on_failure = {StoreOperation::Get(kKey)};
  step_ = store_.Commit(
      std::move(write), timeout,
      [this, deadline, done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok()) return done(result.status());
        const KeyValue holder = result->succeeded ? KeyValue{.value = token_}
                                                  : result->GetEntry(0).value_or(KeyValue());
        is_held_ = holder.value == token_;
        revision_ = holder.revision;
        if (!is_held_ && revision_ != 0) return WaitForHolder(deadline, done);
        if (is_held_) ScheduleRenewal();
        done(is_held_);
      });
}

void PlanningLease::WaitForHolder(TimePoint deadline, const ResultCallback<bool>& done) {
  const auto end_wait_after = [this, deadline, done](Duration delay) {
    const Duration remaining = deadline - store_.GetTimers().Now();
    step_ = store_.Schedule(std::min(delay, remaining), [this, done, is_late = remaining < delay] {
      watch_ = nullptr;
      is_late ? done(CreateBusyError()) : done(false);
    });
  };
  end_wait_after(kTimeout);
  watch_ = store_.GetStore().Watch(kKey, [=, this](const std::optional<KeyValue>& entry) {
    const Revision revision = entry ? entry->revision : 0;
    if (std::exchange(revision_, revision) != revision) end_wait_after(entry ? kTimeout : 0s);
  });
}

void PlanningLease::ScheduleRenewal() {
  step_ = store_.Schedule(kRenewalInterval, [this] {
    step_ = store_.Commit(
        BuildWrite(Compare::ValueEquals(kKey, token_), StoreOperation::Put(kKey, token_)), kTimeout,
        [this](const auto& /*result*/) { ScheduleRenewal(); });
  });
}

void PlanningLease::Release(std::function<void()> done) {
  is_held_ = false;
  step_ =
      store_.Commit(BuildWrite(Compare::ValueEquals(kKey, token_), BuildRelease()),
                    kRenewalInterval, [done = std::move(done)](const auto& /*result*/) { done(); });
}

}  // namespace cutover
