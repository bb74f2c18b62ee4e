#include "directory/recovery/bulk_claim.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "directory/records/schema.h"
#include "directory/records/transitions.h"

namespace cutover {
namespace {

// Every host starts at once, so the first batches are small, until a slow answer can pause them.
constexpr size_t kFirstBatchSize = 16;
constexpr size_t kMaxBatchSize = 120;

// Reads the records of a host's copies, one batch at a time.
class BatchScan {
 public:
  BatchScan(StoreClient& client, const ReportSource& source, HostRef self, std::vector<VmId> vms,
            RemainingVmsCallback done)
      : client_(client),
        source_(source),
        self_(std::move(self)),
        pending_vms_(std::move(vms)),
        done_(std::move(done)) {
    step_ = client_.Schedule(Duration::zero(), [this] { ReadNextBatch(); });
  }
  virtual ~BatchScan() = default;

 protected:
  // `records` are those of the batch that show their VMs idle on this host.
  virtual void OnBatch(std::vector<StoredVm> records, GenerationId generation) = 0;

  // The callback may destroy this object.
  void ReadNextBatch() {
    if (pending_vms_.empty()) return std::exchange(done_, nullptr)(std::move(remaining_vms_));
    const size_t count = std::min(pending_vms_.size(), batch_size_);
    // A VM without a record leaves no trace if its host dies, so a small host never pauses.
    const Priority priority =
        batch_size_ == kFirstBatchSize ? Priority::kNormal : Priority::kBackground;
    batch_size_ = std::min(2 * batch_size_, kMaxBatchSize);
    std::vector<VmId> vms(pending_vms_.end() - static_cast<ptrdiff_t>(count), pending_vms_.end());
    pending_vms_.resize(pending_vms_.size() - count);
    Transaction read{.priority = priority};
    for (const VmId vm : vms) read.on_success.push_back(StoreOperation::Get(GetVmKey(vm)));
    step_ = client_.Commit(std::move(read), kNoTimeout,
                           [this, vms](const auto& result) { FinishRead(vms, result); });
  }

  StoreClient& client_;
  const ReportSource& source_;
  HostRef self_;
  std::vector<VmId> pending_vms_;
  std::vector<VmId> remaining_vms_;
  RequestHandle step_;

 private:
  std::optional<StoredVm> DecodeIdleRecord(VmId vm, const std::optional<KeyValue>& entry) const {
    if (!entry) return std::nullopt;
    absl::StatusOr<records::VmRecord> record =
        ParseRecord<records::VmRecord>(entry->key, entry->value);
    if (!record.ok() || VmId{record->spec().id()} != vm || IsInHandoff(*record) ||
        record->state() == records::VmRecord::DESTROYED ||
        !HostRef::FromProto(record->owner()).IsSameIncarnation(self_)) {
      return std::nullopt;
    }
    return StoredVm{*std::move(record), entry->value};
  }

  void FinishRead(const std::vector<VmId>& vms, const absl::StatusOr<TransactionResult>& result) {
    std::vector<StoredVm> records;
    for (size_t index = 0; index < vms.size(); ++index) {
      std::optional<StoredVm> stored =
          result.ok() ? DecodeIdleRecord(vms[index], result->GetEntry(index)) : std::nullopt;
      stored ? records.push_back(*std::move(stored)) : remaining_vms_.push_back(vms[index]);
    }
    OnBatch(std::move(records), result.ok() ? result->generation.id : 0);
  }

  size_t batch_size_ = kFirstBatchSize;
  RemainingVmsCallback done_;
};

class ClaimCheck final : public BatchScan {
 public:
  using BatchScan::BatchScan;

 private:
  void OnBatch(std::vector<StoredVm> records, GenerationId generation) override {
    for (const StoredVm& stored : records) {
      if (!HasOwnerClaim(stored.record, generation))
        remaining_vms_.push_back(VmId{stored.record.spec().id()});
    }
    ReadNextBatch();
  }
};

// One transaction has the compares and the puts of many transitions, and so equals their sequence.
class BulkClaim final : public BatchScan {
 public:
  BulkClaim(StoreClient& client, StoreVmDirectory& directory, const ReportSource& source,
            const HostRef& self, std::vector<VmId> vms, RemainingVmsCallback done)
      : BatchScan(client, source, self, std::move(vms), std::move(done)), directory_(directory) {}

 private:
  // Nullopt unless the host runs the VM outside any attempt.
  std::optional<TransitionPlan> PlanClaim(const records::VmRecord& record) const {
    const std::optional<TransitionRequest> claim = source_.GetClaim(VmId{record.spec().id()});
    if (!claim || claim->transition != Transition::kClaimOwnership) return std::nullopt;
    return PlanTransition(record, *claim, self_, client_.GetGenerationId(), Mutation::kNone);
  }

  // The read was a hint, so even a record that has its claim is compared. Only the read waits for a
  // pause, in which the hint would age.
  void OnBatch(std::vector<StoredVm> records, GenerationId /*generation*/) override {
    Transaction write{.compares = {RequireUnfenced(self_)}};
    std::vector<StoredVm> claimed;
    for (StoredVm& stored : records) {
      const VmId vm{stored.record.spec().id()};
      std::optional<TransitionPlan> plan = PlanClaim(stored.record);
      if (!plan) {
        remaining_vms_.push_back(vm);
        continue;
      }
      write.compares.push_back(Compare::ValueEquals(GetVmKey(vm), stored.value));
      if (plan->action == TransitionPlan::Action::kWrite) {
        stored = {plan->record, plan->record.SerializeAsString()};
        write.on_success.push_back(StoreOperation::Put(GetVmKey(vm), stored.value));
      }
      claimed.push_back(std::move(stored));
    }
    if (claimed.empty()) return ReadNextBatch();
    step_ = client_.Commit(std::move(write), kNoTimeout, [this, claimed](const auto& result) {
      FinishWrite(claimed, result.ok() && result->succeeded);
    });
  }

  // A failure usually means that one VM has begun to move, or that another copy has applied.
  void FinishWrite(const std::vector<StoredVm>& claimed, bool is_written) {
    const bool is_repeated = !is_written && !has_failed_;
    has_failed_ = !is_written;
    for (const StoredVm& stored : claimed) {
      const VmId vm{stored.record.spec().id()};
      const std::optional<TransitionPlan> plan = PlanClaim(stored.record);
      if (is_written && plan && plan->action == TransitionPlan::Action::kKeep) {
        directory_.OfferRecord(vm, stored.value);
      } else {
        (is_repeated ? pending_vms_ : remaining_vms_).push_back(vm);
      }
    }
    ReadNextBatch();
  }

  StoreVmDirectory& directory_;
  bool has_failed_ = false;
};

}  // namespace

RequestHandle ClaimIdleVms(StoreClient& client, StoreVmDirectory& directory,
                           const ReportSource& source, const HostRef& self, std::vector<VmId> vms,
                           RemainingVmsCallback done) {
  return std::make_shared<BulkClaim>(client, directory, source, self, std::move(vms),
                                     std::move(done));
}

RequestHandle ListUnclaimedVms(StoreClient& client, const ReportSource& source, const HostRef& self,
                               RemainingVmsCallback done) {
  return std::make_shared<ClaimCheck>(client, source, self, source.ListCopies(), std::move(done));
}

}  // namespace cutover
