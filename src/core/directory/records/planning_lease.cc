#include "directory/records/planning_lease.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr const char* kKey = "/cutover/drain-planner";
constexpr Duration kRenewalInterval = PlanningLease::kTimeout / 4;
constexpr Duration kFirstPollInterval = 50ms;
constexpr Duration kMaxPollInterval = 800ms;
constexpr const char* kBusyMessage = "another host is still planning this drain, or another one";

absl::Status CreateBusyError() { return absl::UnavailableError(kBusyMessage); }

}  // namespace

bool IsPlannerBusy(const absl::Status& status) {
  return absl::IsUnavailable(status) && status.message() == kBusyMessage;
}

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
  if (store_.GetTimers().Now() >= deadline) {
    step_ = store_.Schedule({}, [done = std::move(done)] { done(CreateBusyError()); });
    return;
  }
  conditions_ = std::move(conditions);
  Transaction write =
      BuildWrite(Compare::RevisionEquals(kKey, revision_), StoreOperation::Put(kKey, token_));
  write.on_failure = {StoreOperation::Get(kKey)};
  step_ = store_.Commit(
      std::move(write), kTimeout,
      [this, deadline, done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok()) return done(result.status());
        const KeyValue holder = result->succeeded ? KeyValue{.value = token_}
                                                  : result->GetEntry(0).value_or(KeyValue());
        is_held_ = holder.value == token_;
        RecordHolder(holder.revision);
        if (!is_held_ && revision_ != 0) return WaitForHolder(deadline, done);
        if (is_held_) ScheduleRenewal();
        done(is_held_);
      });
}

// A watch would wake every waiter at each release, so the starts would slow down as they queue.
void PlanningLease::WaitForHolder(TimePoint deadline, const ResultCallback<bool>& done) {
  const TimePoint now = store_.GetTimers().Now();
  if (now >= deadline) return done(CreateBusyError());
  if (now >= holder_expiry_time_) return done(false);
  poll_interval_ = std::clamp(2 * poll_interval_, kFirstPollInterval, kMaxPollInterval);
  const Duration delay =
      (poll_interval_ / 2) + Duration(store_.GetRandom().DrawBelow(poll_interval_.count()));
  step_ = store_.Schedule(std::min({delay, deadline - now, holder_expiry_time_ - now}), [=, this] {
    step_ = store_.Commit({.on_success = {StoreOperation::Get(kKey)}}, kTimeout,
                          [=, this](const absl::StatusOr<TransactionResult>& result) {
                            if (!result.ok()) return done(result.status());
                            RecordHolder(result->GetEntry(0).value_or(KeyValue()).revision);
                            revision_ == 0 ? done(false) : WaitForHolder(deadline, done);
                          });
  });
}

void PlanningLease::RecordHolder(Revision revision) {
  if (std::exchange(revision_, revision) != revision)
    holder_expiry_time_ = store_.GetTimers().Now() + kTimeout;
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
