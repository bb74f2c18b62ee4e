#include "drain/agent/single_migration.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "directory/records/names.h"
#include "directory/recovery/generation.h"

namespace cutover {
namespace {

constexpr Duration kDirectoryTimeout = 5s;

}  // namespace

SingleMigration::SingleMigration(StoreClient& store, LocalVms& vms, const std::string& self_name,
                                 PatchLevel patch_level, MigrateVmRequest request,
                                 std::function<void()> on_attempt, DrainAgent::MigrateCallback done)
    : store_(store),
      vms_(vms),
      self_name_(self_name),
      patch_level_(std::move(patch_level)),
      request_(std::move(request)),
      on_attempt_(std::move(on_attempt)),
      done_(std::move(done)),
      cache_(store, self_name),
      request_handle_(store.Schedule(0s, [this] { Begin(); })) {}

bool SingleMigration::Cancel() {
  is_cancelled_ = true;
  if (has_attempt_) return false;
  reported_candidates_.reset();
  last_summary_.reset();
  request_handle_ = store_.Schedule(0s, [this] { Finish(absl::AbortedError("cancelled")); });
  return true;
}

std::optional<LocalVm> SingleMigration::FindVm() const {
  const std::vector<LocalVm> vms = vms_.ListVms();
  const auto vm = std::ranges::find(vms, request_.vm,
                                    [](const LocalVm& local) { return VmId{local.spec->id()}; });
  return vm == vms.end() ? std::nullopt : std::optional(*vm);
}

void SingleMigration::Begin() {
  const std::optional<LocalVm> vm = FindVm();
  if (!vm) {
    Finish(CreateAbsenceError());
    return;
  }
  spec_ = *vm->spec;
  if (request_.destination.empty()) {
    ReadPage();
  } else if (const absl::Status name = ValidateName("host", request_.destination); !name.ok()) {
    Finish(name);
  } else {
    SnapshotQuery query;
    query.AddHost(request_.destination);
    request_handle_ = ReadSnapshot(store_, query, {}, kDirectoryTimeout,
                                   [this](const auto& found) { StartTowardNamedHost(found); });
  }
}

void SingleMigration::StartTowardNamedHost(const absl::StatusOr<DrainSnapshot>& snapshot) {
  const std::string& name = request_.destination;
  if (!snapshot.ok()) {
    Finish(snapshot.status());
  } else if (!snapshot->GetGeneration().is_open &&
             (!snapshot->GetHost(name).IsRegistered() ||
              (snapshot->GetHost(name).view.is_fenced && snapshot->GetHost(name).IsAwaited()))) {
    Finish(CreateRecoveryError(fmt::format("the state of host {} is unknown", name)));
  } else if (!snapshot->hosts.contains(name)) {
    Finish(absl::NotFoundError(fmt::format("no host is named {}", name)));
  } else if (name == self_name_) {
    Finish(absl::FailedPreconditionError(
        fmt::format("VM {} is already on host {}", spec_.name(), name)));
  } else if (const absl::Status status = snapshot->CheckNoRecordIsDelayed(); !status.ok()) {
    Finish(status);
  } else if (snapshot->hosts.at(name).view.is_fenced) {
    Finish(absl::FailedPreconditionError(fmt::format("host {} is fenced", name)));
  } else {
    StartAttempt(snapshot->hosts.at(name).view.GetRef());
  }
}

void SingleMigration::ReadPage() {
  cache_.Refresh({}, patch_level_, kDirectoryTimeout,
                 [this](const absl::Status& status) { StorePage(status); });
}

void SingleMigration::StorePage(const absl::Status& status) {
  if (is_cancelled_) return;
  if (!status.ok()) {
    Finish(status);
    return;
  }
  reported_candidates_ = cache_.GetCandidates();
  delay_status_.Update(cache_.GetDelayStatus());
  draw_seed_ = store_.GetRandom().DrawBits();
  ChooseFromPage();
}

void SingleMigration::ChooseFromPage() {
  if (!reported_candidates_) return;
  // Other attempts may have started during a probe.
  const std::vector<Candidate>& candidates = cache_.GetCandidates() = *reported_candidates_;
  cache_.ReserveOutgoing(vms_);
  const auto draw = [&](const CandidateFilter& filter) {
    Random random(draw_seed_);
    const std::optional<size_t> index = DrawLeastLoaded(candidates, spec_, random, filter);
    // An attempt that was counted twice must not refuse a VM that fits. Admission decides.
    return index ? index : DrawLeastLoaded(*reported_candidates_, spec_, random, filter);
  };
  const auto [index, no_fit_reason] = reachability_.SelectCandidate(
      *reported_candidates_, spec_, [&](const CandidateFilter& filter) {
        const std::optional<size_t> untried = draw([&](const Candidate& candidate) {
          return filter(candidate) && !failures_.HasFailedAt(candidate.host);
        });
        return untried ? untried : draw(filter);
      });
  if (!index && no_fit_reason.empty()) return;
  reported_candidates_.reset();
  if (index && !failures_.HasFailedAt(candidates[*index].host)) {
    StartAttempt(candidates[*index].host);
    return;
  }
  const std::string reason = cache_.QualifyReason(no_fit_reason);
  if (index) fallback_ = candidates[*index].host;
  if (!cache_.AdvancePage()) {
    ReadPage();
  } else if (const std::optional<HostRef> fallback = std::exchange(fallback_, std::nullopt)) {
    StartAttempt(*fallback);
  } else if (!delay_status_.ok()) {
    Finish(delay_status_);
  } else {
    Finish(
        absl::ResourceExhaustedError(fmt::format("VM {} cannot move: {}", spec_.name(), reason)));
  }
}

void SingleMigration::StartAttempt(const HostRef& destination) {
  if (const Epoch epoch = FindVm().value_or(LocalVm()).epoch;
      request_.max_epoch != 0 && epoch > request_.max_epoch) {
    Finish(absl::UnavailableError(fmt::format("VM {} is at epoch {}, above max_epoch {}",
                                              spec_.name(), epoch, request_.max_epoch)));
    return;
  }
  on_attempt_();
  const absl::Status status =
      vms_.StartMigration(request_.vm, destination, request_.migration,
                          [this, destination](const v1::AttemptSummary& summary) {
                            FinishAttempt(destination, summary);
                          });
  has_attempt_ = status.ok();
  if (!status.ok()) Finish(absl::IsNotFound(status) ? CreateAbsenceError() : status);
}

// Another migration may have taken the VM, so the caller repeats the request on its owner.
absl::Status SingleMigration::CreateAbsenceError() const {
  return absl::UnavailableError(
      fmt::format("VM {:016x} is not on host {}", static_cast<uint64_t>(request_.vm), self_name_));
}

void SingleMigration::FinishAttempt(const HostRef& destination, const v1::AttemptSummary& summary) {
  const TimePoint now = store_.GetTimers().Now();
  has_attempt_ = false;
  if (summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED || summary.was_cancelled() ||
      is_cancelled_ || !request_.destination.empty() ||
      failures_.count + 1 >= request_.max_attempts) {
    Finish(summary);
    return;
  }
  last_summary_ = summary;
  // An aborted attempt leaves the VM at the epoch after its own.
  if (request_.max_epoch != 0)
    request_.max_epoch = std::max(request_.max_epoch, summary.epoch() + 1);
  failures_.Record(destination, summary.reason(), now, store_.GetRandom());
  request_handle_ = store_.Schedule(failures_.retry_time - now, [this] { ReadPage(); });
}

void SingleMigration::Finish(const absl::StatusOr<v1::AttemptSummary>& result) {
  const absl::StatusOr<v1::AttemptSummary> reply =
      !result.ok() && last_summary_ ? *last_summary_ : result;
  std::exchange(done_, nullptr)(reply);
}

}  // namespace cutover
