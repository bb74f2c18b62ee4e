#include "directory/recovery/host_report.h"

#include <algorithm>
#include <utility>

#include "directory/records/names.h"
#include "directory/recovery/bulk_claim.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/recovery.h"

namespace cutover {
namespace {

constexpr Duration kCreationPollInterval = 50ms;
constexpr size_t kMaxPeersPerRead = 120;

uint64_t GetIncarnation(const HostView& host) { return host.record.ref().incarnation(); }

std::optional<HostView> PlanSuccessor(const HostView& known,
                                      const std::optional<HostView>& stored) {
  if (stored && stored->IsFenced(GetIncarnation(known))) return std::nullopt;
  if (!stored || GetIncarnation(*stored) < GetIncarnation(known)) return known;
  const bool knows_more = known.is_fenced || (IsStub(stored->record) && !IsStub(known.record));
  return knows_more ? std::optional(known) : std::nullopt;
}

// The predecessor's addresses probably still hold, but nothing else of its process does.
HostView CreateStub(const HostRef& host, const records::ProcessIdentity& process,
                    const std::optional<HostView>& predecessor) {
  HostView stub{.record = predecessor ? predecessor->record : records::HostRecord()};
  stub.record.set_format_version(kRecordFormatVersion);
  *stub.record.mutable_ref() = host.ToProto();
  *stub.record.mutable_process() = process;
  stub.record.clear_registration_id();
  stub.record.clear_dead_incarnations();
  stub.record.clear_is_name_requested();
  stub.record.set_reported_generation(0);
  return stub;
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
  if (std::exchange(generation_, client_.GetGenerationId()) == generation_) return;
  has_taken_record_back_ = false;
  StartPass();
}

void HostReporter::UpdateWitnessCandidates() {
  std::vector<HostRef> hosts;
  for (const HostView& host : ring_.GetSuccessors()) {
    if (!host.is_fenced && !HasUnsupportedVersion(host) && !IsStub(host.record)) {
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
  step_ = RestoreHostRecord(client_, options_.self.record.ref().name(),
                            std::bind_front(&HostReporter::PlanOwnRecord, this),
                            [this] { OnOwnRecordRestored(); });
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

void HostReporter::OnOwnRecordRestored() {
  const RequestHandle finished = std::exchange(step_, nullptr);
  has_taken_record_back_ |= std::exchange(is_taking_record_back_, false);
  if (!reported_generation_) return;
  if (reported_generation_ == generation_) return ring_.Join();
  for (const HostView& known : ring_.GetSuccessors()) {
    RestoreRecord(known.record.ref().name(), std::bind_front(PlanSuccessor, known),
                  next_task_id_++);
  }
  std::vector<HostRef> peers;
  for (const HostRef& host : source_.ListPeerHosts()) {
    if (host.incarnation > 0 && ValidateName("host", host.name).ok()) peers.push_back(host);
    if (peers.size() == kMaxPeersPerRead) CheckPeerRecords(std::exchange(peers, {}));
  }
  if (!peers.empty()) CheckPeerRecords(peers);
  // Peers may be waiting for a VM that is in an attempt, so its claim waits for no batch.
  std::vector<VmId> idle_vms;
  pending_vms_.clear();
  for (const VmId vm : source_.ListCopies()) {
    const std::optional<TransitionRequest> claim = source_.GetClaim(vm);
    const bool is_idle = claim && claim->transition == Transition::kClaimOwnership;
    (is_idle ? idle_vms : pending_vms_).push_back(vm);
  }
  StartClaims();
  if (!idle_vms.empty()) {
    const size_t task_id = next_task_id_++;
    tasks_[task_id] =
        ClaimIdleVms(client_, vms_, source_, options_.self.GetRef(), std::move(idle_vms),
                     [this, task_id](const std::vector<VmId>& vms) {
                       pending_vms_.insert(pending_vms_.end(), vms.begin(), vms.end());
                       StartClaims();
                       FinishTask(task_id);
                     });
  }
  if (tasks_.empty() || IsMutated(options_.mutation, Mutation::kReportBeforeClaim)) WriteReport();
}

// Few records need a write, so one read serves many peers.
void HostReporter::CheckPeerRecords(const std::vector<HostRef>& peers) {
  Transaction read{.generation = generation_};
  for (const HostRef& peer : peers)
    read.on_success.push_back(StoreOperation::Get(GetHostKey(peer.name)));
  const size_t task_id = next_task_id_++;
  tasks_[task_id] = client_.Commit(
      std::move(read), kNoTimeout,
      [this, peers, task_id](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok()) return;
        for (size_t index = 0; index < peers.size(); ++index) {
          const absl::StatusOr<HostView> stored =
              DecodeHost(result->GetEntry(index).value_or(KeyValue()));
          if (stored.ok() && !PlanPeerHost(peers[index], *stored)) continue;
          RestoreRecord(peers[index].name,
                        std::bind_front(&HostReporter::PlanPeerHost, this, peers[index]),
                        next_task_id_++);
        }
        FinishTask(task_id);
      });
}

void HostReporter::StartClaims() {
  for (size_t count = 0; count < kMaxConcurrentClaims && !pending_vms_.empty(); ++count)
    ClaimNextCopy(next_task_id_++);
}

std::optional<HostView> HostReporter::PlanPeerHost(const HostRef& host,
                                                   const std::optional<HostView>& stored) {
  records::ProcessIdentity process;
  if (options_.find_peer_process && !process.ParseFromString(options_.find_peer_process(host)))
    process.Clear();
  if (!stored) return CreateStub(host, process, stored);
  // The host that wrote the stub may have had a route to it, and no session.
  if (GetIncarnation(*stored) == host.incarnation && IsStub(stored->record) && !stored->is_fenced &&
      stored->record.process().pid() == 0 && process.pid() != 0) {
    return CreateStub(host, process, stored);
  }
  if (GetIncarnation(*stored) >= host.incarnation) return std::nullopt;
  if (stored->IsFenced(host.incarnation)) {
    source_.RevertPeerHost(stored->GetRef());
    return std::nullopt;
  }
  return CreateStub(host, process, stored);
}

void HostReporter::RestoreRecord(const std::string& host_name, const HostRestorationPlan& plan,
                                 size_t task_id) {
  tasks_[task_id] =
      RestoreHostRecord(client_, host_name, plan, [this, task_id] { FinishTask(task_id); });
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
