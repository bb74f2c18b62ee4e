#include "drain/rollout/rollout_cost.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

// The histories of a fleet are far larger than their sums, so they are read a page at a time.
constexpr int64_t kPageSize = 2000;

void AddCost(const v1::RolloutCost& part, v1::RolloutCost& sum) {
  sum.set_vm_count(sum.vm_count() + part.vm_count());
  sum.set_move_count(sum.move_count() + part.move_count());
  sum.set_failed_attempt_count(sum.failed_attempt_count() + part.failed_attempt_count());
  sum.set_paused_us(sum.paused_us() + part.paused_us());
  sum.set_max_pause_us(std::max(sum.max_pause_us(), part.max_pause_us()));
  sum.set_max_peer_stall_us(std::max(sum.max_peer_stall_us(), part.max_peer_stall_us()));
  sum.set_throttled_us(sum.throttled_us() + part.throttled_us());
  sum.set_wire_bytes(sum.wire_bytes() + part.wire_bytes());
}

v1::RolloutCost GetCost(const v1::AttemptSummary& attempt) {
  v1::RolloutCost cost;
  const bool is_completed = attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  cost.set_move_count(is_completed ? 1 : 0);
  cost.set_failed_attempt_count(is_completed ? 0 : 1);
  cost.set_paused_us(attempt.blackout_us());
  cost.set_max_pause_us(attempt.blackout_us());
  cost.set_max_peer_stall_us(attempt.peer_stall_us());
  cost.set_throttled_us(attempt.throttled_us());
  cost.set_wire_bytes(attempt.wire_bytes());
  return cost;
}

class CostRead {
 public:
  CostRead(StoreClient& store, v1::RolloutStatus status, Duration timeout,
           ResultCallback<v1::RolloutReport> done)
      : store_(store), timeout_(timeout), done_(std::move(done)) {
    *report_.mutable_status() = std::move(status);
    ReadPage(kHistoryKeyPrefix, std::string(kHistoryKeyPrefix));
  }

 private:
  void ReadPage(std::string_view prefix, std::string first_key) {
    const StoreOperation get = StoreOperation::GetRange(
        std::move(first_key), GetPrefixEnd(std::string(prefix)), kPageSize);
    step_ = store_.Commit({.on_success = {get}}, timeout_, [this, prefix](const auto& result) {
      if (!result.ok()) return Finish(result.status());
      const StoreOperationResult& page = result->results.front();
      const bool is_history = prefix == kHistoryKeyPrefix;
      for (const KeyValue& entry : page.entries) {
        if (const absl::Status status = is_history ? AddAttempt(entry) : AddVm(entry); !status.ok())
          return Finish(status);
      }
      if (page.has_more) return ReadPage(prefix, page.entries.back().key + '\0');
      is_history ? ReadPage(kVmKeyPrefix, std::string(kVmKeyPrefix)) : FinishReport();
    });
  }

  absl::Status AddAttempt(const KeyValue& entry) {
    const auto record = ParseRecord<records::AttemptRecord>(entry.key, entry.value);
    if (!record.ok()) return record.status();
    const v1::AttemptSummary& attempt = record->summary();
    const v1::RolloutStatus& status = report_.status();
    if (attempt.end_unix_ms() < status.start_unix_ms() ||
        (status.end_unix_ms() != 0 && attempt.end_unix_ms() > status.end_unix_ms())) {
      return absl::OkStatus();
    }
    v1::RolloutCost& cost = vm_costs_[attempt.vm_id()];
    cost.set_name(attempt.vm_name());
    cost.set_vm_count(1);
    AddCost(GetCost(attempt), cost);
    return absl::OkStatus();
  }

  absl::Status AddVm(const KeyValue& entry) {
    const auto record = ParseRecord<records::VmRecord>(entry.key, entry.value);
    if (!record.ok()) return record.status();
    const auto cost = vm_costs_.find(record->spec().id());
    if (cost == vm_costs_.end()) return absl::OkStatus();
    for (const v1::Label& label : record->spec().labels())
      AddCost(cost->second, label_costs_[label.key() + "=" + label.value()]);
    return absl::OkStatus();
  }

  void FinishReport() {
    for (auto& [id, cost] : vm_costs_) {
      AddCost(cost, *report_.mutable_total());
      *report_.add_vms() = std::move(cost);
    }
    std::ranges::stable_sort(*report_.mutable_vms(), {}, &v1::RolloutCost::name);
    for (auto& [name, cost] : label_costs_) {
      cost.set_name(name);
      *report_.add_labels() = std::move(cost);
    }
    Finish(std::move(report_));
  }

  // The callback may destroy this object.
  void Finish(absl::StatusOr<v1::RolloutReport> report) {
    std::exchange(done_, nullptr)(std::move(report));
  }

  StoreClient& store_;
  Duration timeout_;
  ResultCallback<v1::RolloutReport> done_;
  v1::RolloutReport report_;
  std::map<uint64_t, v1::RolloutCost> vm_costs_;
  std::map<std::string, v1::RolloutCost> label_costs_;
  RequestHandle step_;
};

}  // namespace

RequestHandle ReadRolloutCosts(StoreClient& store, v1::RolloutStatus status, Duration timeout,
                               ResultCallback<v1::RolloutReport> done) {
  return std::make_shared<CostRead>(store, std::move(status), timeout, std::move(done));
}

}  // namespace cutover
