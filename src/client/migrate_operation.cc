#include "client/migrate_operation.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "client/vm_locator.h"
#include "directory/names.h"

namespace cutover {
namespace {

constexpr Duration kCallTimeout = std::chrono::hours(24 * 7);
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kPollInterval = 20ms;
// How long the source may be silent, or the record undecided, before the result counts as unknown.
constexpr Duration kSilenceTimeout = 30s;
// How long a known result waits for a directory that does not answer.
constexpr Duration kRecordTimeout = 2s;

class MigrateOperation {
 public:
  MigrateOperation(ClusterClient& client, const std::string& name, const MigrateOptions& options)
      : client_(client), locator_(client, name), options_(options) {}

  absl::StatusOr<MigrateResult> Run();

 private:
  enum class Activity : uint8_t {
    kMayMove,
    // The source has no attempt, but may still hold the request, or wait to try again.
    kSourceIsIdle,
    kEnded,
  };

  absl::Status FindSource();
  absl::StatusOr<v1::MigrateVmReply> CallSource();
  bool IsRecordedAsMoved(const v1::VmInfo& vm) const;
  void WaitForRecord(const v1::AttemptSummary& attempt);
  absl::StatusOr<MigrateResult> WaitForResultWithoutSource(const absl::Status& cause);
  Activity ProbeHosts(const v1::GetVmReply& record);
  std::optional<absl::StatusOr<MigrateResult>> DecideWithoutSource(const std::string& cause);
  absl::Status CreateUnknownResultError(const std::string& cause) const;
  MigrateResult CreateFailure(std::string reason) const;

  ClusterClient& client_;
  VmLocator locator_;
  const MigrateOptions& options_;
  // The VM before the call.
  v1::VmInfo initial_;
  std::string source_address_;
  uint64_t source_epoch_ = 0;
};

absl::StatusOr<MigrateResult> MigrateOperation::Run() {
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  while (true) {
    const absl::Status found = FindSource();
    if (absl::IsNotFound(found) || absl::IsInvalidArgument(found)) return found;
    if (!found.ok()) return CreateFailure(std::string(found.message()));
    const absl::StatusOr<v1::MigrateVmReply> reply = CallSource();
    if (reply.ok()) {
      const v1::AttemptSummary& attempt = reply->attempt();
      WaitForRecord(attempt);
      const bool has_moved = attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
      return MigrateResult{has_moved,
                           attempt.source(),
                           has_moved ? attempt.destination() : attempt.source(),
                           has_moved ? attempt.epoch() : initial_.epoch(),
                           attempt.reason(),
                           attempt};
    }
    const absl::Status& error = reply.status();
    if (IsConnectionError(error)) return WaitForResultWithoutSource(error);
    if (absl::IsNotFound(error) || absl::IsInvalidArgument(error)) return error;
    if (!IsRetryable(error) || GetSteadyTime() >= deadline) {
      return CreateFailure(std::string(error.message()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::Status MigrateOperation::FindSource() {
  const absl::StatusOr<v1::GetVmReply> record = locator_.ReadDirectory(kDefaultCallTimeout);
  if (!record.ok()) return record.status();
  initial_ = record->vm();
  if (initial_.state() != v1::VmInfo::RUNNING) {
    return absl::FailedPreconditionError(fmt::format("it is already migrating from {} to {}",
                                                     initial_.source(), initial_.destination()));
  }
  source_address_ = record->api_addresses().empty() ? "" : record->api_addresses(0);
  const auto local = locator_.AskHost(source_address_, kDefaultCallTimeout);
  if (!local.ok()) {
    return absl::UnavailableError(fmt::format("its host {} is unreachable: {}", initial_.host(),
                                              std::string(local.status().message())));
  }
  source_epoch_ = std::max(local->epoch(), initial_.epoch());
  return absl::OkStatus();
}

absl::StatusOr<v1::MigrateVmReply> MigrateOperation::CallSource() {
  v1::MigrateVmRequest request;
  request.set_id(locator_.GetId());
  request.set_destination(options_.destination);
  request.set_require_peers(options_.require_peers);
  request.set_max_epoch(source_epoch_);
  TimePoint last_answer_time = GetSteadyTime();
  const auto should_stop_waiting = [&] {
    if (locator_.AskHost(source_address_, kProbeTimeout).ok()) {
      last_answer_time = GetSteadyTime();
      return false;
    }
    const absl::StatusOr<v1::GetVmReply> record = locator_.ReadDirectory(kProbeTimeout);
    return (record.ok() ? IsRecordedAsMoved(record->vm()) : !IsRetryable(record.status())) ||
           GetSteadyTime() - last_answer_time >= kSilenceTimeout;
  };
  return client_.GetRpc().Call<v1::MigrateVmReply>(source_address_, request, kCallTimeout,
                                                   should_stop_waiting, kProbeInterval);
}

bool MigrateOperation::IsRecordedAsMoved(const v1::VmInfo& vm) const {
  // The source can still reclaim an attempt that is committed but not settled.
  const std::string& settled_host = vm.source().empty() ? vm.host() : vm.source();
  return settled_host != initial_.host();
}

// Lets the caller's next command see the result. If the host that would record it has died, the
// other one does so, which takes as long as that host is slow or paused.
void MigrateOperation::WaitForRecord(const v1::AttemptSummary& attempt) {
  const TimePoint deadline = GetSteadyTime() + kSilenceTimeout;
  for (Duration delay = 1ms; GetSteadyTime() < deadline;
       delay = std::min(2 * delay, kPollInterval)) {
    const absl::StatusOr<v1::GetVmReply> record = locator_.ReadDirectory(kRecordTimeout);
    if (!record.ok()) return;
    const v1::VmInfo& vm = record->vm();
    if (vm.state() == v1::VmInfo::RUNNING || vm.source() != attempt.source() ||
        vm.epoch() > attempt.epoch()) {
      initial_.set_epoch(vm.epoch());
      return;
    }
    std::this_thread::sleep_for(delay);
  }
}

absl::StatusOr<MigrateResult> MigrateOperation::WaitForResultWithoutSource(
    const absl::Status& cause) {
  const std::string reason = fmt::format("source {} failed during the call ({})", initial_.host(),
                                         std::string(cause.message()));
  for (const TimePoint deadline = GetSteadyTime() + kSilenceTimeout; GetSteadyTime() < deadline;) {
    if (auto result = DecideWithoutSource(reason)) return *result;
    std::this_thread::sleep_for(kPollInterval);
  }
  return CreateUnknownResultError(reason);
}

absl::Status MigrateOperation::CreateUnknownResultError(const std::string& cause) const {
  return absl::UnavailableError(
      fmt::format("the result is not yet known, since {}; `cutover vm show {}` will give it", cause,
                  locator_.GetName()));
}

MigrateOperation::Activity MigrateOperation::ProbeHosts(const v1::GetVmReply& record) {
  Activity activity = Activity::kEnded;
  for (const std::string& address : record.api_addresses()) {
    const absl::StatusOr<v1::FindLocalVmReply> reply = locator_.AskHost(address, kProbeTimeout);
    if (address != source_address_) {
      if (!reply.ok() || reply->presence() != v1::VM_PRESENCE_ABSENT) return Activity::kMayMove;
    } else if (reply.ok() && reply->presence() == v1::VM_PRESENCE_OWNED) {
      activity = Activity::kSourceIsIdle;
    } else if (!absl::StrContains(reply.status().message(), "Connection refused")) {
      // A source that is silent or has no route may be paused or cut off. One that refuses the
      // connection is gone.
      return Activity::kMayMove;
    }
  }
  return activity;
}

std::optional<absl::StatusOr<MigrateResult>> MigrateOperation::DecideWithoutSource(
    const std::string& cause) {
  const absl::StatusOr<v1::GetVmReply> before = locator_.ReadDirectory(kProbeTimeout);
  const Activity activity = before.ok() ? ProbeHosts(*before) : Activity::kMayMove;
  // The VM may have settled and moved on while its hosts were asked.
  const absl::StatusOr<v1::GetVmReply> after = locator_.ReadDirectory(kProbeTimeout);
  if (!after.ok()) {
    if (IsRetryable(after.status())) return std::nullopt;
    return CreateFailure(std::string(after.status().message()));
  }
  const v1::VmInfo& vm = after->vm();
  if (IsRecordedAsMoved(vm)) {
    // A concurrent request may be the one that moved it.
    const bool is_at_destination =
        options_.destination.empty() || options_.destination == vm.host();
    return MigrateResult{is_at_destination, initial_.host(), vm.host(), vm.epoch(),
                         is_at_destination ? ""
                                           : fmt::format("{}, and another request moved it to {}",
                                                         cause, vm.host())};
  }
  if (activity == Activity::kMayMove || vm.destination() != before->vm().destination())
    return std::nullopt;
  if (activity == Activity::kSourceIsIdle) return CreateUnknownResultError(cause);
  return CreateFailure(cause);
}

MigrateResult MigrateOperation::CreateFailure(std::string reason) const {
  return {false, initial_.host(), initial_.host(), initial_.epoch(), std::move(reason)};
}

}  // namespace

absl::StatusOr<MigrateResult> MigrateVm(ClusterClient& client, const std::string& name,
                                        const MigrateOptions& options) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  if (!options.destination.empty()) {
    CUTOVER_RETURN_IF_ERROR(ValidateName("host", options.destination));
  }
  return MigrateOperation(client, name, options).Run();
}

}  // namespace cutover
