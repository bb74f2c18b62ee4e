#include "client/migrate_operation.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "base/check.h"
#include "client/vm_locator.h"
#include "directory/records/names.h"
#include "directory/recovery/generation.h"

namespace cutover {
namespace {

constexpr Duration kCallTimeout = std::chrono::hours(24 * 7);
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kPollInterval = 20ms;
// How long the source may be silent, or the record undecided, before the result counts as unknown.
constexpr Duration kSilenceTimeout = 30s;
// The same, after the call has failed, while no host shows an attempt.
constexpr Duration kIdleTimeout = 2s;

// False while the source can still reclaim the attempt that vm.host() and vm.epoch() show.
bool IsOwnerFinal(const v1::VmInfo& vm) {
  return vm.state() == v1::VmInfo::LOST || vm.source().empty() || vm.source() == vm.host();
}

MigrateResult ConvertRecordedAttempt(const v1::AttemptSummary& attempt) {
  const bool has_moved = attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  return {has_moved,
          attempt.source(),
          has_moved ? attempt.destination() : attempt.source(),
          has_moved ? attempt.epoch() : attempt.epoch() + 1,
          attempt.reason(),
          attempt};
}

class MigrateOperation {
 public:
  MigrateOperation(ClusterClient& client, const std::string& name, const MigrateOptions& options)
      : client_(client), locator_(client, name), options_(options) {}

  absl::StatusOr<MigrateResult> Run();

 private:
  // Nullopt while the record may still come to give the result.
  using Decision = std::optional<absl::StatusOr<MigrateResult>>;

  absl::Status FindSource();
  absl::StatusOr<v1::MigrateVmReply> CallSource();
  // `cause` says why the result is unknown if `decide` does not give one.
  absl::StatusOr<MigrateResult> PollRecord(
      const std::string& cause, const std::function<Decision(const v1::GetVmReply&)>& decide);
  absl::StatusOr<MigrateResult> WaitForResultWithoutSource(const absl::Status& error);
  Decision DecideFromRecord(const v1::VmInfo& vm, const std::string& cause) const;
  bool IsAttemptInProgress(const v1::GetVmReply& record);
  MigrateResult CreateFailure(const v1::VmInfo& vm, std::string reason) const;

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
    if (IsRecoveryError(found) && GetSteadyTime() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    if (!found.ok()) return CreateFailure(initial_, std::string(found.message()));
    const absl::StatusOr<v1::MigrateVmReply> reply = CallSource();
    if (reply.ok()) return ConvertRecordedAttempt(reply->attempt());
    const absl::Status& error = reply.status();
    if (IsConnectionError(error)) return WaitForResultWithoutSource(error);
    if (absl::IsUnknown(error)) return absl::UnavailableError(error.message());
    if (absl::IsNotFound(error) || absl::IsInvalidArgument(error)) return error;
    if (!IsRetryable(error) || GetSteadyTime() >= deadline) {
      return CreateFailure(initial_, std::string(error.message()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::Status MigrateOperation::FindSource() {
  const absl::StatusOr<v1::GetVmReply> record = locator_.ReadRecord(kDefaultCallTimeout);
  if (!record.ok()) return record.status();
  initial_ = record->vm();
  if (initial_.state() == v1::VmInfo::LOST) return absl::DataLossError(DescribeLoss(initial_));
  if (initial_.state() != v1::VmInfo::RUNNING) {
    return absl::FailedPreconditionError(fmt::format("it is already migrating from {} to {}",
                                                     initial_.source(), initial_.destination()));
  }
  source_address_ = record->api_addresses().empty() ? "" : record->api_addresses(0);
  const TimePoint retry_deadline = GetSteadyTime() + kIdleTimeout;
  auto local = locator_.AskHost(source_address_, kDefaultCallTimeout);
  while ((IsRetryable(local.status()) || IsOverload(local.status())) &&
         GetSteadyTime() < retry_deadline) {
    std::this_thread::sleep_for(kPollInterval);
    local = locator_.AskHost(source_address_, kDefaultCallTimeout);
  }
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
  TimePoint last_activity_time = GetSteadyTime();
  const auto should_stop_waiting = [&] {
    const auto local = locator_.AskHost(source_address_, kProbeTimeout);
    if (!local.ok()) {
      const absl::StatusOr<v1::GetVmReply> record = locator_.ReadRecord(kProbeTimeout);
      if (record.ok() ? DecideFromRecord(record->vm(), "").has_value()
                      : !IsRetryable(record.status()) && !IsOverload(record.status())) {
        return true;
      }
    } else if (local->presence() == v1::VM_PRESENCE_OUTGOING ||
               local->presence() == v1::VM_PRESENCE_SEALED) {
      last_activity_time = GetSteadyTime();
    }
    return GetSteadyTime() - last_activity_time >= kSilenceTimeout;
  };
  return client_.GetRpc().Call<v1::MigrateVmReply>(source_address_, request, kCallTimeout,
                                                   should_stop_waiting, kProbeInterval);
}

absl::StatusOr<MigrateResult> MigrateOperation::PollRecord(
    const std::string& cause, const std::function<Decision(const v1::GetVmReply&)>& decide) {
  const TimePoint deadline = GetSteadyTime() + kSilenceTimeout;
  absl::StatusOr<v1::GetVmReply> record;
  for (Duration delay = 1ms; GetSteadyTime() < deadline;
       delay = std::min(2 * delay, kPollInterval)) {
    record = locator_.ReadRecord(kDefaultCallTimeout);
    if (record.ok()) {
      if (Decision decision = decide(*record)) return *std::move(decision);
    } else if (!IsRetryable(record.status()) && !IsOverload(record.status())) {
      break;
    }
    std::this_thread::sleep_for(delay);
  }
  return CreateUnknownResultError(
      locator_.GetName(),
      record.ok() ? cause
                  : fmt::format("{}, and {}", cause, std::string(record.status().message())));
}

absl::StatusOr<MigrateResult> MigrateOperation::WaitForResultWithoutSource(
    const absl::Status& error) {
  const std::string cause = fmt::format("source {} did not answer the call ({})", initial_.host(),
                                        std::string(error.message()));
  TimePoint last_activity_time = GetSteadyTime();
  return PollRecord(cause, [&](const v1::GetVmReply& record) -> Decision {
    if (Decision decision = DecideFromRecord(record.vm(), cause)) return decision;
    if (IsAttemptInProgress(record)) last_activity_time = GetSteadyTime();
    if (GetSteadyTime() - last_activity_time < kIdleTimeout) return std::nullopt;
    return CreateUnknownResultError(locator_.GetName(), cause);
  });
}

// Because of max_epoch, the request starts no attempt but the one after source_epoch_ and, if it
// names no destination, the retries that directly follow that one.
MigrateOperation::Decision MigrateOperation::DecideFromRecord(const v1::VmInfo& vm,
                                                              const std::string& cause) const {
  if (!IsOwnerFinal(vm)) return std::nullopt;
  const uint64_t attempt_epoch = (source_epoch_ | 1) + 1;
  const bool has_destination = !options_.destination.empty();
  const bool has_attempt_ended = vm.epoch() >= attempt_epoch;
  if (has_attempt_ended && vm.host() != initial_.host() &&
      (!has_destination || vm.host() == options_.destination)) {
    return MigrateResult{true, initial_.host(), vm.host(), vm.epoch()};
  }
  const bool is_lost = vm.state() == v1::VmInfo::LOST;
  if (!is_lost && !(has_destination && has_attempt_ended)) return std::nullopt;
  if (vm.epoch() > attempt_epoch + 1) {
    return absl::UnavailableError(fmt::format(
        "the result is not yet known, since {}, and later attempts have replaced the record of "
        "epoch {}; see `cutover vm history {}`",
        cause, attempt_epoch, locator_.GetName()));
  }
  if (is_lost) return CreateFailure(vm, DescribeLoss(vm));
  return CreateFailure(
      vm, vm.host() == initial_.host()
              ? fmt::format("{}, and the attempt was aborted", cause)
              : fmt::format("{}, and another request moved it to {}", cause, vm.host()));
}

// This decides only whether to wait longer. No answer or connection error here proves a result.
bool MigrateOperation::IsAttemptInProgress(const v1::GetVmReply& record) {
  return std::ranges::any_of(record.api_addresses(), [&](const std::string& address) {
    const absl::StatusOr<v1::FindLocalVmReply> reply = locator_.AskHost(address, kProbeTimeout);
    if (!reply.ok()) return absl::IsDeadlineExceeded(reply.status());
    return reply->presence() !=
           (address == source_address_ ? v1::VM_PRESENCE_OWNED : v1::VM_PRESENCE_ABSENT);
  });
}

MigrateResult MigrateOperation::CreateFailure(const v1::VmInfo& vm, std::string reason) const {
  return {false, initial_.host(), vm.host(), vm.epoch(), std::move(reason)};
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
