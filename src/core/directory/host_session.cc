#include "directory/host_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "directory/records/names.h"
#include "directory/records/store_vm_directory.h"
#include "directory/recovery/claim_audit.h"
#include "directory/recovery/directory_opener.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_report.h"
#include "directory/recovery/recovery.h"

namespace cutover {

HostSession::HostSession(StoreClient& client, HostSessionOptions options)
    : client_(client), options_(std::move(options)), view_{.record = options_.record} {
  if (!options_.on_error) options_.on_error = [](const absl::Status&) {};
  view_.record.set_format_version(kRecordFormatVersion);
  view_.record.set_registration_id(client_.GetRandom().DrawBits());
  RetryRegistration();
}

void HostSession::RetryRegistration() {
  const std::string& name = options_.record.ref().name();
  if (absl::Status status = ValidateName("host", name); !status.ok()) {
    registration_ =
        client_.Schedule(Duration::zero(), [this, status] { FinishRegistration(status); });
    return;
  }
  registration_ = client_.UpdateKey(
      GetHostKey(name), {},
      [this](const std::optional<KeyValue>& entry) { return PlanRegistration(entry); }, kNoTimeout,
      [this](const absl::StatusOr<std::optional<KeyValue>>& entry) {
        IsGenerationChange(entry.status()) ? RetryRegistration()
                                           : FinishRegistration(entry.status());
      });
}

HostSession::~HostSession() = default;

VmDirectory& HostSession::GetVmDirectory() {
  CUTOVER_CHECK(vm_directory_ != nullptr);
  return *vm_directory_;
}

FleetDirectory& HostSession::GetFleetDirectory() {
  CUTOVER_CHECK(fleet_directory_ != nullptr);
  return *fleet_directory_;
}

RequestHandle HostSession::EnableReports(
    ReportSource& source, std::function<std::string(const HostRef&)> find_peer_process) {
  if (client_.GetGenerationId() == 0 || IsMutated(options_.mutation, Mutation::kNoRecordRepair))
    return nullptr;
  const NameConflict::Options name_conflict = {
      .is_proved_dead = options_.is_proved_dead,
      .on_detected = [this](bool is_owner) { ReportNameConflict(is_owner); },
      .on_empty =
          [this](bool is_owner) {
            has_released_name_ |= is_owner;
            ReportFence();
          }};
  const auto report = std::make_shared<HostReporter>(
      client_, *vm_directory_, source,
      HostReporter::Options{view_, [this](bool must_stop) { OnDuplicateDaemon(must_stop); },
                            name_conflict, options_.mutation, std::move(find_peer_process)});
  report_ = report;
  if (own_entry_) report->OnOwnEntry(own_entry_);
  return std::make_shared<std::pair<RequestHandle, RequestHandle>>(
      report,
      std::make_shared<ClaimAudit>(client_, *vm_directory_, source, GetSelf(), options_.on_error));
}

absl::StatusOr<StoreClient::KeyUpdate> HostSession::PlanRegistration(
    const std::optional<KeyValue>& entry) {
  if (options_.get_min_incarnation && !has_sent_registration_) {
    options_.record.mutable_ref()->set_incarnation(options_.get_min_incarnation());
  }
  records::HostRecord predecessor;
  const absl::Status entry_status =
      options_.check_entry && !IsMutated(options_.mutation, Mutation::kTrustRestoredHostRecord)
          ? options_.check_entry(entry)
          : absl::OkStatus();
  if (entry) {
    const absl::StatusOr<HostView> current = DecodeHost(*entry);
    if (!current.ok()) return current.status();
    const records::HostRecord& record = current->record;
    if (has_sent_registration_ && record.registration_id() == view_.record.registration_id() &&
        record.ref().incarnation() == view_.record.ref().incarnation()) {
      return StoreClient::KeyUpdate::Keep();
    }
    if (!current->is_fenced && !(options_.is_proved_dead && options_.is_proved_dead(record))) {
      return absl::FailedPreconditionError(fmt::format(
          "host '{0}' is registered as incarnation {1} (pid {2}, address {3}), which may still be "
          "running; if it is dead, run `cutover host fence {0}`",
          record.ref().name(), record.ref().incarnation(), record.process().pid(),
          record.ref().address()));
    }
    predecessor = record;
    const Generation generation = client_.GetStore().GetAttachment().generation;
    view_.record.set_may_have_unrecorded_vms(IsAwaited(*current, generation) &&
                                             !generation.is_cold_start);
  }
  CUTOVER_RETURN_IF_ERROR(entry_status);
  view_.record.clear_dead_incarnations();
  AddDeadPredecessor(predecessor, view_.record);
  view_.record.mutable_ref()->set_incarnation(std::max(
      options_.record.ref().incarnation(), *view_.record.dead_incarnations().rbegin() + 1));
  // A new incarnation holds no VM, so it has nothing to report.
  view_.record.set_reported_generation(client_.GetGenerationId());
  has_sent_registration_ = true;
  return StoreClient::KeyUpdate::Put(EncodeHost(view_));
}

void HostSession::FinishRegistration(const absl::Status& status) {
  if (status.ok()) {
    const HostRef self = GetSelf();
    vm_directory_ = std::make_unique<StoreVmDirectory>(
        client_,
        StoreVmDirectory::Options{.self = self,
                                  .mutation = options_.mutation,
                                  .check_fence = std::bind_front(&HostSession::CheckFence, this),
                                  .on_error = options_.on_error,
                                  .get_unix_ms = options_.get_unix_ms});
    fleet_directory_ = std::make_unique<FleetDirectory>(client_, self);
    opener_ = std::make_unique<DirectoryOpener>(client_, options_.mutation);
    watch_ = client_.GetStore().Watch(
        GetHostKey(self.name), [this](const std::optional<KeyValue>& entry) { OnOwnEntry(entry); });
  }
  // A copy, because the callback may destroy the session.
  std::function(options_.on_registered)(status);
}

bool HostSession::CheckFence(const std::optional<KeyValue>& entry) {
  if (!IsIncarnationFenced(entry, view_.record.ref().incarnation())) return false;
  const absl::StatusOr<HostView> stored = DecodeHost(entry.value_or(KeyValue()));
  const std::shared_ptr<HostReporter> report = report_.lock();
  if (stored.ok() && report != nullptr && report->GetNameConflict().CanOutlive(*stored))
    return false;
  ReportFence();
  return true;
}

bool HostSession::IsWaitingForName() const {
  const std::shared_ptr<HostReporter> report = report_.lock();
  return report != nullptr && report->GetNameConflict().IsWaitingForName();
}

// A watch is a hint, but a fence is permanent, so even a stale entry that shows one is right.
void HostSession::OnOwnEntry(const std::optional<KeyValue>& entry) {
  if (CheckFence(entry)) return;
  own_entry_ = entry;
  if (const std::shared_ptr<HostReporter> report = report_.lock()) report->OnOwnEntry(entry);
}

void HostSession::OnDuplicateDaemon(bool must_stop) {
  options_.on_error(absl::AlreadyExistsError(
      fmt::format("another daemon is registered as host '{}' with incarnation {}: stop one of them",
                  GetSelf().name, GetSelf().incarnation)));
  if (must_stop) ReportFence();
}

void HostSession::ReportNameConflict(bool is_owner) const {
  options_.on_error(absl::AlreadyExistsError(fmt::format(
      "another daemon is also host '{}': {}", GetSelf().name,
      is_owner
          ? "it holds VMs, so this one stops once it holds none"
          : "this one runs its VMs, and takes the name back once that one is empty or fenced")));
}

void HostSession::ReportFence() {
  if (std::exchange(view_.is_fenced, true)) return;
  fence_report_ = client_.Schedule(Duration::zero(), options_.on_fenced);
}

}  // namespace cutover
