#include "directory/recovery/undone_destructions.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

bool IsUndone(const std::optional<KeyValue>& entry) {
  if (!entry) return false;
  const auto record = ParseRecord<records::VmRecord>(entry->key, entry->value);
  return record.ok() && record->state() != records::VmRecord::DESTROYED;
}

class DestructionScan {
 public:
  DestructionScan(StoreClient& client, std::vector<AttemptId> destructions,
                  std::function<void(std::vector<AttemptId>)> done)
      : client_(client),
        generation_(client.GetGenerationId()),
        destructions_(std::move(destructions)),
        done_(std::move(done)) {
    ReadBatch(0);
  }

 private:
  void ReadBatch(size_t begin) {
    if (begin == destructions_.size()) return std::exchange(done_, nullptr)(std::move(undone_));
    const size_t end = std::min(begin + kMaxTransactionOperations, destructions_.size());
    Transaction read{.generation = generation_};
    for (size_t index = begin; index < end; ++index) {
      read.on_success.push_back(StoreOperation::Get(GetVmKey(destructions_[index].vm)));
    }
    step_ = client_.Commit(std::move(read), kNoTimeout,
                           [this, begin, end](const absl::StatusOr<TransactionResult>& result) {
                             if (!result.ok()) return;
                             for (size_t index = begin; index < end; ++index) {
                               if (IsUndone(result->GetEntry(index - begin)))
                                 undone_.push_back(destructions_[index]);
                             }
                             ReadBatch(end);
                           });
  }

  StoreClient& client_;
  GenerationId generation_;
  std::vector<AttemptId> destructions_;
  std::vector<AttemptId> undone_;
  std::function<void(std::vector<AttemptId>)> done_;
  RequestHandle step_;
};

}  // namespace

RequestHandle FindUndoneDestructions(StoreClient& client, std::vector<AttemptId> destructions,
                                     std::function<void(std::vector<AttemptId>)> done) {
  return std::make_shared<DestructionScan>(client, std::move(destructions), std::move(done));
}

}  // namespace cutover
