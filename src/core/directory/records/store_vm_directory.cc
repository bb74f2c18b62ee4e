#include "directory/records/store_vm_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "directory/records/missing_record.h"
#include "directory/records/names.h"
#include "directory/records/retired_ids.h"
#include "directory/records/schema.h"
#include "directory/records/transitions.h"
#include "directory/records/vm_record_writer.h"
#include "directory/records/vm_snapshot.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/name_repair.h"

namespace cutover {
namespace {

constexpr size_t kCacheCapacity = 1024;
// Long enough for StoreClient to try a second member and to outlast an election.
constexpr Duration kReadTimeout = 1500ms;
constexpr Duration kHistoryTimeout = 30s;
constexpr Duration kMaxHistoryHold = 1s;
// Further summaries are dropped while this many wait for the store.
constexpr size_t kMaxHistoryWrites = 1024;
constexpr Duration kFirstPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 1s;

}  // namespace

// Each round is one logged transaction: it compares the record with the last value seen, writes the
// planned record if there is one, and reads the snapshot either way. So only a snapshot from the
// consensus log ends the call, and the cache can cost a round but never change the outcome.
class StoreVmDirectory::TransitionCall {
 public:
  TransitionCall(StoreVmDirectory& directory, TransitionRequest request,
                 std::function<TransitionRequest()> get_request, ViewCallback done)
      : directory_(directory),
        self_(directory.options_.self),
        request_(std::move(request)),
        get_request_(std::move(get_request)),
        query_(request_.attempt.vm, false),
        done_(std::move(done)) {
    StartRound(directory_.cache_.Find(request_.attempt.vm));
  }

 private:
  using Action = TransitionPlan::Action;

  TransitionPlan CreatePlan(const records::VmRecord& record) const {
    return PlanTransition(record, request_, self_, directory_.client_.GetGenerationId(),
                          directory_.options_.mutation);
  }

  void StartRound(const StoredVm* expected) {
    if (get_request_) request_ = get_request_();
    Transaction transaction{.compares = {RequireUnfenced(self_)}};
    transaction.priority = request_.is_urgent ? Priority::kUrgent : Priority::kNormal;
    query_ = VmSnapshotQuery(request_.attempt.vm, is_record_missing_);
    query_.AddHost(self_.name);
    TransitionPlan plan;
    if (expected != nullptr) {
      plan = CreatePlan(expected->record);
      query_.AddHostsOf(expected->record);
    }
    if (expected != nullptr && plan.action == Action::kWrite) {
      transaction.compares.push_back(
          Compare::ValueEquals(GetVmKey(request_.attempt.vm), expected->value));
      writer_.AddWrite(plan.record, transaction);
      query_.AddHostsOf(plan.record);
    }
    query_.AppendGets(transaction.on_success);
    query_.AppendGets(transaction.on_failure);

    if (IsMutated(directory_.options_.mutation, Mutation::kUnknownResultIsSuccess) &&
        plan.action == Action::kWrite) {
      step_ = directory_.client_.GetStore().Commit(
          std::move(transaction),
          [this, record = plan.record](const absl::StatusOr<TransactionResult>& result) {
            result.ok() ? OnResult(result) : Finish(VmView{.record = record});
          });
      return;
    }
    step_ = directory_.client_.Commit(
        std::move(transaction), kNoTimeout,
        [this](const absl::StatusOr<TransactionResult>& result) { OnResult(result); });
  }

  void OnResult(const absl::StatusOr<TransactionResult>& result) {
    if (IsGenerationChange(result.status())) {
      writer_ = {};
      return StartRound(nullptr);
    }
    if (!result.ok()) return WaitForOperator(result.status());
    if (get_request_) request_ = get_request_();
    writer_.OnResult(*result);
    const std::optional<KeyValue> own_entry = query_.GetHostEntry(*result, self_.name);
    if (IsIncarnationFenced(own_entry, self_.incarnation)) {
      if (!directory_.options_.check_fence(own_entry)) Poll();
      return;
    }
    const absl::StatusOr<VmSnapshotQuery::Result> snapshot = query_.Decode(*result);
    if (!snapshot.ok()) return WaitForOperator(snapshot.status());
    const auto& [stored, view] = *snapshot;
    if (!stored && !std::exchange(is_record_missing_, true)) return StartRound(nullptr);
    if (!stored &&
        (request_.transition == Transition::kNone || request_.transition == Transition::kAbandon ||
         request_.transition == Transition::kUpdateSpec)) {
      return Finish({});
    }
    if (!own_entry || !DecodeHost(*own_entry).ok()) {
      return WaitForOperator(absl::NotFoundError(
          fmt::format("the directory has no usable record of this host, '{}'", self_.name)));
    }
    if (!stored) return OnMissingRecord(result->generation);
    directory_.cache_.Store(request_.attempt.vm, *stored);
    const Action action = CreatePlan(stored->record).action;
    if (action == Action::kWait && view && IsTakeoverDue(*view)) return Finish(*view);
    if (action == Action::kWait) return Poll();
    if (action == Action::kWrite || !view) return StartRound(&*stored);
    if (request_.transition != Transition::kDestroy) return Finish(*view);
    step_ = RepairNames(directory_.client_, view->record.spec().name(), kNoTimeout,
                        [this, view = *view] { Finish(view); });
  }

  bool IsTakeoverDue(const VmView& view) const {
    return request_.awaits_witnesses && view.HasOnlyOneSide() &&
           view.record.attempt_epoch() == request_.attempt.epoch;
  }

  void OnMissingRecord(const Generation& generation) {
    directory_.cache_.Erase(request_.attempt.vm);
    const TransitionPlan plan = CreatePlan({});
    if (plan.action != Action::kWrite && request_.transition == Transition::kClaimHandoff) {
      return Finish({.generation = generation});
    }
    if (plan.action != Action::kWrite || request_.spec.id() == 0) {
      return WaitForOperator(CreateMissingVmError(request_.attempt.vm));
    }
    step_ = WriteMissingRecord(directory_.client_, self_, plan.record, directory_.options_.mutation,
                               [this] { StartRound(nullptr); });
  }

  void WaitForOperator(const absl::Status& error) {
    if (!std::exchange(has_reported_error_, true)) directory_.options_.on_error(error);
    directory_.cache_.Erase(request_.attempt.vm);
    Poll();
  }

  void Poll() {
    step_ = directory_.client_.Schedule(
        poll_interval_, [this] { StartRound(directory_.cache_.Find(request_.attempt.vm)); });
    poll_interval_ = std::min(2 * poll_interval_, kMaxPollInterval);
  }

  void Finish(const VmView& view) { std::exchange(done_, nullptr)(view); }

  StoreVmDirectory& directory_;
  const HostRef& self_;
  TransitionRequest request_;
  // Null unless the request can change.
  std::function<TransitionRequest()> get_request_;
  VmSnapshotQuery query_;
  VmRecordWriter writer_;
  ViewCallback done_;
  RequestHandle step_;
  Duration poll_interval_ = kFirstPollInterval;
  bool has_reported_error_ = false;
  bool is_record_missing_ = false;
};

// Each copy of the write compares the revision of the VM's shard of retired ids, which only rises.
// That stops a late copy from reviving a retired VM, and from applying after a refusal.
class StoreVmDirectory::CreationCall {
 public:
  CreationCall(StoreVmDirectory& directory, const v1::VmSpec& spec,
               std::function<void(absl::Status)> done)
      : directory_(directory),
        self_(directory.options_.self),
        vm_{spec.id()},
        stored_{CreateIdleRecord(spec, self_, 1, 0)},
        done_(std::move(done)) {
    StartRound();
  }

 private:
  void StartRound() {
    stored_.record.set_owner_generation(directory_.client_.GetGenerationId());
    stored_.value = stored_.record.SerializeAsString();
    if (!directory_.client_.GetStore().GetAttachment().generation.is_open)
      return RefuseDuringRecovery();
    const std::string vm_key = GetVmKey(vm_);
    const std::string name_key = GetNameKey(stored_.record.spec().name());
    step_ = directory_.client_.Commit(
        {.compares = {RequireUnfenced(self_), Compare::RevisionEquals(vm_key, 0),
                      Compare::RevisionEquals(name_key, 0),
                      Compare::RevisionEquals(GetRetiredKey(vm_), shard_revision_)},
         .on_success = {StoreOperation::Put(vm_key, stored_.value),
                        StoreOperation::Put(name_key, EncodeNameRecord(vm_))},
         .on_failure = {StoreOperation::Get(GetHostKey(self_.name)), StoreOperation::Get(vm_key),
                        StoreOperation::Get(name_key), StoreOperation::Get(GetRetiredKey(vm_))},
         .priority = Priority::kBackground},
        kNoTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
          if (IsGenerationChange(result.status())) return StartRound();
          if (result.ok() && !result->succeeded) return OnFailedCompare(*result);
          Finish(result.status());
        });
  }

  // No earlier copy of the write can still apply: it is of another generation, or has failed.
  void RefuseDuringRecovery() {
    Transaction transaction{.on_success = {StoreOperation::Get(GetVmKey(vm_))}};
    transaction.RequireLog();
    step_ = directory_.client_.Commit(std::move(transaction), kNoTimeout,
                                      [this](const absl::StatusOr<TransactionResult>& result) {
                                        if (!result.ok()) return StartRound();
                                        Conclude(result->GetEntry(0), CreateNameUnknownError());
                                      });
  }

  absl::Status CreateNameUnknownError() const {
    return CreateRecoveryError(
        fmt::format("VM {} is not created: its name may be in use", stored_.record.spec().name()));
  }

  // `entry` is the VM's record. A write of an earlier generation may have crossed a restore, and
  // taken a name that was free only in the backup, so it is undone.
  void Conclude(const std::optional<KeyValue>& entry, const absl::Status& refusal) {
    if (!IsOwnWrite(entry)) return Finish(refusal);
    if (entry->value == stored_.value) return Finish(absl::OkStatus());
    step_ = directory_.Apply(
        {.transition = Transition::kDestroy, .attempt = {vm_, 1}, .spec = stored_.record.spec()},
        [this](const VmView& /*view*/) { Finish(CreateNameUnknownError()); });
  }

  void OnFailedCompare(const TransactionResult& result) {
    if (directory_.options_.check_fence(result.GetEntry(0))) return;
    const v1::VmSpec& spec = stored_.record.spec();
    const std::optional<KeyValue> entry = result.GetEntry(1);
    if (IsOwnWrite(entry)) return Conclude(entry, absl::OkStatus());
    const std::optional<KeyValue> shard = result.GetEntry(3);
    if (result.GetEntry(2)) {
      return Refuse(
          absl::AlreadyExistsError(fmt::format("a VM named '{}' already exists", spec.name())),
          shard);
    }
    const absl::StatusOr<bool> is_retired = IsRetired(shard, vm_);
    if (!is_retired.ok()) return Finish(is_retired.status());
    if (entry || *is_retired) {
      return Finish(
          absl::AlreadyExistsError(fmt::format("VM id {:016x} has been used before", spec.id())));
    }
    const Revision revision = shard ? shard->revision : 0;
    if (std::exchange(shard_revision_, revision) != revision) return StartRound();
    Refuse(absl::FailedPreconditionError(
               fmt::format("the directory has no usable record of this host, '{}'", self_.name)),
           shard);
  }

  // For a cause that can end while a copy of the write is still on its way. The refusal is final
  // only once the shard's revision has changed, and that copy may apply first.
  void Refuse(const absl::Status& refusal, const std::optional<KeyValue>& shard) {
    if ((shard ? shard->revision : 0) != shard_revision_) return Finish(refusal);
    const StoreOperation get = StoreOperation::Get(GetVmKey(vm_));
    step_ = directory_.client_.Commit(
        {.compares = {Compare::RevisionEquals(GetRetiredKey(vm_), shard_revision_)},
         .on_success = {get, RewriteShard(shard, vm_)},
         .on_failure = {get},
         .priority = Priority::kBackground},
        kNoTimeout, [this, refusal](const absl::StatusOr<TransactionResult>& result) {
          if (IsGenerationChange(result.status())) return StartRound();
          if (!result.ok()) return Finish(result.status());
          Conclude(result->GetEntry(0), refusal);
        });
  }

  // Of any generation.
  bool IsOwnWrite(const std::optional<KeyValue>& entry) const {
    records::VmRecord record;
    if (!entry || !record.ParseFromString(entry->value)) return false;
    record.set_owner_generation(stored_.record.owner_generation());
    return record.SerializeAsString() == stored_.value;
  }

  void Finish(const absl::Status& status) {
    if (status.ok()) directory_.cache_.Store(vm_, stored_);
    std::exchange(done_, nullptr)(status);
  }

  StoreVmDirectory& directory_;
  const HostRef& self_;
  VmId vm_;
  StoredVm stored_;
  std::function<void(absl::Status)> done_;
  Revision shard_revision_ = 0;
  RequestHandle step_;
};

StoreVmDirectory::StoreVmDirectory(StoreClient& client, Options options)
    : client_(client), options_(std::move(options)), cache_(kCacheCapacity) {}

RequestHandle StoreVmDirectory::CreateVm(const v1::VmSpec& spec,
                                         std::function<void(absl::Status)> done) {
  if (absl::Status status = ValidateName("VM", spec.name()); !status.ok()) {
    return client_.Schedule(Duration::zero(), [done = std::move(done), status] { done(status); });
  }
  return std::make_shared<CreationCall>(*this, spec, std::move(done));
}

RequestHandle StoreVmDirectory::ReadVm(VmId vm, ReadCallback done) {
  return ReadAndCacheVm(vm, kReadTimeout, std::move(done));
}

RequestHandle StoreVmDirectory::LookUpVm(VmId vm, ReadCallback done) {
  return ReadAndCacheVm(
      vm, kNoTimeout, [this, vm, done = std::move(done)](const absl::StatusOr<VmView>& view) {
        const Generation generation = client_.GetStore().GetAttachment().generation;
        const bool has_every_host_reported =
            generation.id != 0 && generation.is_open && !generation.has_legacy_hosts;
        done(absl::IsNotFound(view.status()) && has_every_host_reported ? CreateRetiredView(vm)
                                                                        : view);
      });
}

RequestHandle StoreVmDirectory::ReadAndCacheVm(VmId vm, Duration timeout, ReadCallback done) {
  const StoredVm* cached = cache_.Find(vm);
  return ReadVmSnapshot(client_, vm, cached != nullptr ? &cached->record : nullptr, timeout,
                        [this, vm, done = std::move(done)](absl::StatusOr<VmSnapshot> snapshot) {
                          if (!snapshot.ok()) return done(snapshot.status());
                          cache_.Store(vm, std::move(snapshot->stored));
                          done(std::move(snapshot->view));
                        });
}

RequestHandle StoreVmDirectory::ReadFence(const HostRef& host, std::function<void(bool)> done) {
  return client_.Commit(
      {.on_success = {StoreOperation::Get(GetHostKey(host.name))}}, kReadTimeout,
      [incarnation = host.incarnation,
       done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
        done(result.ok() && IsIncarnationFenced(result->GetEntry(0), incarnation));
      });
}

void StoreVmDirectory::OfferRecord(VmId vm, const std::string& value) {
  absl::StatusOr<records::VmRecord> record = ParseRecord<records::VmRecord>(GetVmKey(vm), value);
  if (record.ok() && VmId{record->spec().id()} == vm) cache_.Store(vm, {*std::move(record), value});
}

RequestHandle StoreVmDirectory::Apply(const TransitionRequest& request, ViewCallback done) {
  return std::make_shared<TransitionCall>(*this, request, nullptr, std::move(done));
}

RequestHandle StoreVmDirectory::ApplyLatest(std::function<TransitionRequest()> get_request,
                                            ViewCallback done) {
  TransitionRequest request = get_request();
  return std::make_shared<TransitionCall>(*this, std::move(request), std::move(get_request),
                                          std::move(done));
}

void StoreVmDirectory::RecordAttempt(const v1::AttemptSummary& summary, bool is_followed,
                                     std::function<void()> done) {
  // The host's drain may end with this attempt, and its report then reads every summary.
  if (!is_followed) ExpediteHistoryWrites();
  if (!done && history_writes_.size() >= kMaxHistoryWrites) return;
  const Priority priority = is_followed && !done ? Priority::kBackground : Priority::kNormal;
  WriteHistory(summary, priority, std::move(done));
}

void StoreVmDirectory::ExpediteHistoryWrites() {
  std::vector<v1::AttemptSummary> summaries;
  std::erase_if(history_writes_, [&](const auto& entry) {
    const bool is_background = entry.second.priority == Priority::kBackground;
    if (is_background) summaries.push_back(entry.second.summary);
    return is_background;
  });
  for (const v1::AttemptSummary& summary : summaries)
    WriteHistory(summary, Priority::kNormal, nullptr);
}

void StoreVmDirectory::WriteHistory(const v1::AttemptSummary& summary, Priority priority,
                                    std::function<void()> done) {
  const VmId vm{summary.vm_id()};
  records::AttemptRecord record;
  record.set_format_version(kRecordFormatVersion);
  *record.mutable_summary() = summary;
  if (summary.end_unix_ms() == 0 && options_.get_unix_ms) {
    record.mutable_summary()->set_end_unix_ms(options_.get_unix_ms());
  }
  // The name's compare keeps a late summary from outliving a destroyed VM.
  Transaction transaction{
      .compares = {RequireUnfenced(options_.self),
                   Compare::ValueEquals(GetNameKey(summary.vm_name()), EncodeNameRecord(vm))},
      .on_success = {StoreOperation::Put(GetHistoryKey(vm, summary.epoch()),
                                         record.SerializeAsString())},
      .priority = priority,
      .max_hold = kMaxHistoryHold};
  // Each attempt reserves two epochs.
  if (summary.epoch() > 2 * kHistoryLength) {
    transaction.on_success.push_back(StoreOperation::DeleteRange(
        GetHistoryPrefix(vm), GetHistoryKey(vm, summary.epoch() - 2 * kHistoryLength + 1)));
  }
  const uint64_t index = history_write_count_++;
  RequestHandle request = client_.Commit(
      std::move(transaction), kHistoryTimeout,
      [this, index, done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
        const auto finished = history_writes_.extract(index);
        // The attempt has ended in any generation.
        if (IsGenerationChange(result.status()))
          return WriteHistory(finished.mapped().summary, Priority::kNormal, done);
        if (done) done();
      });
  history_writes_[index] = {record.summary(), priority, std::move(request)};
}

}  // namespace cutover
