#include "migration/staged_write_store.h"

#include "hypervisor/grant_table.h"

namespace cutover {
namespace {

// The nodes of both containers.
constexpr uint64_t kCopyOverheadBytes = 192;
// A charge may wait for a measurement.
constexpr uint64_t kChargeBytes = uint64_t{1} << 20;

}  // namespace

void StagedWriteStore::Add(ByteSpan bytes) {
  if (bytes.empty() || bytes.size() > kPageSize) return;
  const WriteDigest digest = ComputeWriteDigest(bytes);
  copies_.emplace(next_key_, Copy{digest, std::string(AsText(bytes))});
  keys_by_digest_.emplace(digest, next_key_++);
  size_bytes_ += kCopyOverheadBytes + bytes.size();
  if (size_bytes_ > charged_bytes_ && charged_bytes_ < kMaxBytes && !was_charge_refused_) {
    was_charge_refused_ = !account_.Charge(kChargeBytes, MemoryUse::kBuffer).ok();
    if (!was_charge_refused_) charged_bytes_ += kChargeBytes;
  }
  while (size_bytes_ > charged_bytes_) TakeCopy(copies_.begin()->second.digest);
}

bool StagedWriteStore::ApplyReferences(const wire::VmState& state, TrackedMemory& memory) {
  if (state.references().empty()) return true;
  // Nothing could repair a copy that FINAL refers to and that is missing.
  const uint64_t answered_count = state.answered_reference_count() - first_answer_index_;
  if (state.is_final() || answered_count > answers_.size()) return false;
  answers_.erase(0, answered_count);
  first_answer_index_ += answered_count;
  for (ByteReader reader(AsBytes(state.references())); !reader.IsEmpty();) {
    WriteReference reference;
    const Extent& extent = reference.extent;
    if (!reader.Read(reference) || answers_.size() == kMaxUnansweredReferences ||
        extent.page >= memory.GetPageCount() || !IsWithinPage(extent.offset, extent.length)) {
      return false;
    }
    if (IsMutated(mutation_, Mutation::kIgnoreWriteDigest) && !copies_.empty())
      reference.digest = copies_.begin()->second.digest;
    const std::optional<std::string> copy = TakeCopy(reference.digest);
    const bool is_staged = copy && copy->size() == extent.length;
    if (is_staged) memory.Store(extent.GetAddress(), AsBytes(*copy));
    answers_.push_back(is_staged ? 1 : 0);
    counters_.Add(is_staged ? Counter::kStagedWritesApplied : Counter::kStagedWritesMissed);
  }
  return true;
}

std::optional<std::string> StagedWriteStore::TakeCopy(const WriteDigest& digest) {
  const auto oldest = keys_by_digest_.lower_bound({digest, 0});
  if (oldest == keys_by_digest_.end() || oldest->first != digest) return std::nullopt;
  std::string bytes = std::move(copies_.extract(oldest->second).mapped().bytes);
  keys_by_digest_.erase(oldest);
  size_bytes_ -= kCopyOverheadBytes + bytes.size();
  return bytes;
}

void StagedWriteStore::WriteAnswers(wire::AttemptMessage& acknowledgment) const {
  acknowledgment.set_first_reference_index(first_answer_index_);
  acknowledgment.set_applied_references(answers_);
}

}  // namespace cutover
