#include "directory/recovery/host_report.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "directory/records/names.h"
#include "directory/recovery/directory_opener.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/recovery.h"
#include "directory/recovery/undone_destructions.h"

namespace cutover {
namespace {

constexpr Duration kCreationPollInterval = 50ms;
constexpr Duration kListingPollInterval = 10ms;
constexpr Duration kRecordPollInterval = 1s;
// A legacy host needs about this long to write its own record, and then needs no stub.
constexpr Duration kStubDelay = 5s;
// An earlier listing may lack a legacy host that joined after the backup.
constexpr Duration kListingDelay = kStubDelay + 1s;

uint64_t GetIncarnation(const HostView& host) { return host.record.ref().incarnation(); }

std::optional<HostView> PlanSuccessor(const HostView& known,
                                      const std::optional<HostView>& stored) {
  if (stored && stored->IsFenced(GetIncarnation(known))) return std::nullopt;
  if (!stored || GetIncarnation(*stored) < GetIncarnation(known)) return known;
  const bool knows_more = known.is_fenced || (IsStub(stored->record) && !IsStub(known.record));
  return knows_more ? std::optional(known) : std::nullopt;
}

// The predecessor's addresses probably still hold, but nothing else of its process does.
HostView CreateStub(const HostRef& host, const std::optional<HostView>& predecessor) {
  HostView stub{.record = predecessor ? predecessor->record : records::HostRecord()};
  stub.record.set_format_version(kRecordFormatVersion);
  *stub.record.mutable_ref() = host.ToProto();
  stub.record.clear_process();
  stub.record.clear_registration_id();
  stub.record.clear_dead_incarnations();
  stub.record.clear_is_name_requested();
  stub.record.set_reported_generation(0);
  return stub;
}

// What is written while `planned` is delayed. It fences nothing; see HasPendingSuccessor. A legacy
// daemon ignores the flag, so the mark also replaces the process that it could prove dead.
// `is_own_record` overrides the mark of another host, which may name an earlier successor.
std::optional<HostView> PlanSuccessorMark(std::optional<HostView> stored, const HostView& planned,
                                          bool is_own_record) {
  if (!stored || stored->is_fenced || planned.is_fenced ||
      GetIncarnation(planned) <= GetIncarnation(*stored)) {
    return std::nullopt;
  }
  const records::ProcessIdentity& process = planned.record.process();
  const bool has_process =
      stored->record.process().SerializeAsString() == process.SerializeAsString();
  if (stored->record.is_name_requested() && (has_process || !is_own_record)) return std::nullopt;
  stored->record.set_is_name_requested(true);
  *stored->record.mutable_process() = process;
  return stored;
}

}  // namespace

HostReporter::HostReporter(StoreClient& client, StoreVmDirectory& vms, ReportSource& source,
                           Options options)
    : client_(client),
      vms_(vms),
      source_(source),
      options_(std::move(options)),
      ring_(client, options_.self.GetRef(), [this] { UpdateWitnessCandidates(); }),
      name_conflict_(client, source, options_.self, CreateConflictOptions()),
      attachment_watch_(client.GetStore().WatchAttachment([this] { OnAttachmentChange(); })) {
  options_.self.record.set_reported_generation(0);
  OnAttachmentChange();
}

NameConflict::Options HostReporter::CreateConflictOptions() {
  NameConflict::Options options = options_.name_conflict;
  options.on_name_released = [this] {
    if (step_ == nullptr) StartPass();
  };
  return options;
}

void HostReporter::OnAttachmentChange() {
  const Generation generation = client_.GetStore().GetAttachment().generation;
  if (generation.is_open) had_legacy_hosts_ = generation.has_legacy_hosts;
  if (std::exchange(generation_, client_.GetGenerationId()) == generation_) return;
  has_taken_record_back_ = false;
  has_listed_hosts_ = false;
  listing_ = nullptr;
  StartPass();
}

// A stub may stand for a legacy host, which does not vote.
void HostReporter::UpdateWitnessCandidates() {
  std::vector<HostRef> hosts;
  for (const HostView& host : ring_.GetSuccessors()) {
    if (!host.is_fenced && !IsLegacyHost(host) && !IsStub(host.record)) {
      hosts.push_back(host.GetRef());
    }
  }
  vms_.SetWitnessCandidates(std::move(hosts));
}

void HostReporter::OnOwnEntry(const std::optional<KeyValue>& entry) {
  const absl::StatusOr<HostView> host = DecodeHost(entry.value_or(KeyValue()));
  name_conflict_.OnOwnRecord(host.ok() ? std::optional(*host) : std::nullopt);
  if (step_ != nullptr || !tasks_.empty()) return;
  if (!entry || (host.ok() && !IsOwnRecord(*host))) StartPass();
}

// Without a record at the host's key, the guard of every other write is false.
void HostReporter::StartPass() {
  tasks_.clear();
  reported_generation_.reset();
  RestoreOrDelay(options_.self.record.ref().name(),
                 std::bind_front(&HostReporter::PlanOwnRecord, this), step_,
                 std::bind_front(&HostReporter::OnOwnRecordRestored, this));
}

bool HostReporter::IsOwnRecord(const HostView& host) const {
  return GetIncarnation(host) == GetIncarnation(options_.self) &&
         host.record.registration_id() == options_.self.record.registration_id();
}

std::optional<HostView> HostReporter::PlanOwnRecord(const std::optional<HostView>& stored) {
  if (!stored) return options_.self;
  if (stored->ListsAsDead(GetIncarnation(options_.self))) return std::nullopt;
  if (options_.self.IsFenced(GetIncarnation(*stored))) return options_.self;
  if (stored->IsFenced(GetIncarnation(options_.self))) return std::nullopt;
  if (IsOwnRecord(*stored)) {
    reported_generation_ = stored->record.reported_generation();
    return std::nullopt;
  }
  if (IsStub(stored->record)) return options_.self;
  // Two daemons of one name that started in the same second.
  const bool has_copies = !source_.ListCopies().empty();
  options_.on_duplicate_daemon(!has_copies);
  if (!has_copies || has_taken_record_back_) return std::nullopt;
  is_taking_record_back_ = true;
  return options_.self;
}

void HostReporter::OnOwnRecordRestored(bool is_delayed) {
  const RequestHandle finished = std::exchange(step_, nullptr);
  has_taken_record_back_ |= std::exchange(is_taking_record_back_, false);
  if (is_delayed) {
    RestoreRecord(options_.self.record.ref().name(),
                  std::bind_front(&HostReporter::PlanOwnRecord, this), next_task_id_++);
  } else if (!reported_generation_) {
    return;
  }
  if (reported_generation_ == generation_) return ring_.Join();
  for (const HostView& known : ring_.GetSuccessors()) {
    RestoreRecord(known.record.ref().name(), std::bind_front(PlanSuccessor, known),
                  next_task_id_++);
  }
  for (const HostRef& host : source_.ListPeerHosts()) {
    if (host.incarnation > 0 && ValidateName("host", host.name).ok()) {
      RestoreRecord(host.name, std::bind_front(&HostReporter::PlanPeerHost, this, host),
                    next_task_id_++);
    }
  }
  if (!vms_.GetDestructions().empty()) RestoreDestructions(next_task_id_++);
  pending_vms_ = source_.ListCopies();
  std::ranges::reverse(pending_vms_);
  for (size_t count = 0; count < kMaxConcurrentClaims && !pending_vms_.empty(); ++count) {
    ClaimNextCopy(next_task_id_++);
  }
  if (tasks_.empty() || IsMutated(options_.mutation, Mutation::kReportBeforeClaim)) WriteReport();
}

std::optional<HostView> HostReporter::PlanPeerHost(const HostRef& host,
                                                   const std::optional<HostView>& stored) {
  if (!stored) return CreateStub(host, stored);
  if (GetIncarnation(*stored) >= host.incarnation) return std::nullopt;
  if (stored->IsFenced(host.incarnation)) {
    source_.RevertPeerHost(stored->GetRef());
    return std::nullopt;
  }
  // The unfenced record of a legacy host leaves every loss to fences.
  if (IsLegacyHost(*stored) && !stored->is_fenced) return std::nullopt;
  return CreateStub(host, stored);
}

Duration HostReporter::GetAge() const {
  return client_.GetTimers().Now() - client_.GetStore().GetAttachment().start_time;
}

HostReporter::WriteDelay HostReporter::GetWriteDelay(const std::optional<HostView>& stored,
                                                     const HostView& planned) const {
  const Duration age = GetAge();
  const bool may_be_legacy = !stored || IsLegacyHost(*stored);
  // A legacy host takes a VM for lost as soon as its recorded owner is fenced, and for good. The
  // backup may name that incarnation for VMs that have left it, until their hosts correct that.
  if (stored && !stored->is_fenced && planned.IsFenced(GetIncarnation(*stored)) &&
      GetIncarnation(planned) >= GetIncarnation(*stored) && age < kLegacyRecoveryDuration) {
    if (may_be_legacy || had_legacy_hosts_ || age < kListingDelay)
      return WriteDelay::kForLegacyHosts;
    return has_listed_hosts_ ? WriteDelay::kNone : WriteDelay::kForListing;
  }
  return IsStub(planned.record) && may_be_legacy && age < kStubDelay ? WriteDelay::kForLegacyHosts
                                                                     : WriteDelay::kNone;
}

void HostReporter::RestoreRecord(const std::string& host_name, const HostRestorationPlan& plan,
                                 size_t task_id) {
  RestoreOrDelay(host_name, plan, tasks_[task_id], [=, this](bool is_delayed) {
    if (!is_delayed) return FinishTask(task_id);
    tasks_[task_id] = client_.Schedule(kRecordPollInterval,
                                       [=, this] { RestoreRecord(host_name, plan, task_id); });
  });
}

void HostReporter::RestoreOrDelay(const std::string& host_name, const HostRestorationPlan& plan,
                                  RequestHandle& step, const std::function<void(bool)>& done) {
  const auto delay = std::make_shared<WriteDelay>();
  const auto plan_with_delay = [this, plan, delay](const std::optional<HostView>& stored) {
    const std::optional<HostView> planned = plan(stored);
    *delay = planned ? GetWriteDelay(stored, *planned) : WriteDelay::kNone;
    if (*delay == WriteDelay::kForLegacyHosts)
      return PlanSuccessorMark(stored, *planned, IsOwnRecord(*planned));
    return *delay == WriteDelay::kNone ? planned : std::nullopt;
  };
  step = RestoreHostRecord(client_, host_name, plan_with_delay, [=, this, &step] {
    if (*delay != WriteDelay::kForListing) return done(*delay == WriteDelay::kForLegacyHosts);
    WaitForListing(step, [=, this, &step] { RestoreOrDelay(host_name, plan, step, done); });
  });
}

// A legacy host may have joined since the last opening. A failed listing counts as one.
void HostReporter::WaitForListing(RequestHandle& step, const std::function<void()>& done) {
  if (has_listed_hosts_) return done();
  const auto may_be_legacy = [](const KeyValue& entry) {
    const absl::StatusOr<HostView> host = DecodeHost(entry);
    return host.ok() && !host->is_fenced && IsLegacyHost(*host);
  };
  if (listing_ == nullptr && GetAge() >= kListingDelay) {
    listing_ = client_.ReadPrefix(
        std::string(kHostKeyPrefix), kNoTimeout,
        [=, this](const absl::StatusOr<std::vector<KeyValue>>& entries) {
          had_legacy_hosts_ |= !entries.ok() || std::ranges::any_of(*entries, may_be_legacy);
          has_listed_hosts_ = true;
        });
  }
  step = client_.Schedule(kListingPollInterval, [=, this, &step] { WaitForListing(step, done); });
}

void HostReporter::RestoreDestructions(size_t task_id) {
  tasks_[task_id] = FindUndoneDestructions(client_, vms_.GetDestructions(),
                                           [this, task_id](std::vector<AttemptId> destructions) {
                                             undone_destructions_ = std::move(destructions);
                                             RepeatNextDestruction(task_id);
                                           });
}

// A VM without a claim is lost, unless a legacy host may hold it. It would then read as running.
void HostReporter::RepeatNextDestruction(size_t task_id) {
  if (undone_destructions_.empty() || (has_listed_hosts_ && !had_legacy_hosts_)) {
    return FinishTask(task_id);
  }
  const auto resume = [this, task_id](const auto&... /*view*/) { RepeatNextDestruction(task_id); };
  if (!had_legacy_hosts_) return WaitForListing(tasks_[task_id], resume);
  const AttemptId destruction = undone_destructions_.back();
  undone_destructions_.pop_back();
  tasks_[task_id] = vms_.Apply({Transition::kDestroy, destruction}, resume);
}

void HostReporter::ClaimNextCopy(size_t task_id) {
  if (pending_vms_.empty()) return FinishTask(task_id);
  const auto finished = tasks_.extract(task_id);
  const VmId vm = pending_vms_.back();
  pending_vms_.pop_back();
  ClaimCopy(vm, task_id);
}

void HostReporter::ClaimCopy(VmId vm, size_t task_id) {
  // The creation may find the record that it wrote in an earlier generation.
  if (const std::optional<TransitionRequest> claim = source_.GetClaim(vm);
      claim && claim->transition == Transition::kNone) {
    tasks_[task_id] =
        client_.Schedule(kCreationPollInterval, [this, vm, task_id] { ClaimCopy(vm, task_id); });
    return;
  }
  tasks_[task_id] = vms_.ApplyLatest(
      [this, vm] {
        return source_.GetClaim(vm).value_or(TransitionRequest{Transition::kNone, {vm, 0}});
      },
      [this, task_id](const VmView& /*view*/) { ClaimNextCopy(task_id); });
}

void HostReporter::FinishTask(size_t task_id) {
  const auto finished = tasks_.extract(task_id);
  if (tasks_.empty()) WriteReport();
}

void HostReporter::WriteReport() {
  ring_.Join();
  const auto update = [this](const std::optional<KeyValue>& entry) {
    absl::StatusOr<HostView> host = entry ? DecodeHost(*entry) : absl::NotFoundError("");
    if (!host.ok() || !IsOwnRecord(*host) || host->is_fenced ||
        host->record.reported_generation() == generation_) {
      return StoreClient::KeyUpdate::Keep();
    }
    host->record.set_reported_generation(generation_);
    return StoreClient::KeyUpdate::Put(EncodeHost(*host));
  };
  step_ = client_.UpdateKey(GetHostKey(options_.self.record.ref().name()), {}, update, kNoTimeout,
                            [this](const absl::StatusOr<std::optional<KeyValue>>& entry) {
                              const RequestHandle finished = std::exchange(step_, nullptr);
                              if (entry.ok()) OnOwnEntry(*entry);
                            });
}

}  // namespace cutover
