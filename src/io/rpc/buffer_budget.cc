#include "rpc/buffer_budget.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace cutover {
namespace {

// Each kind of call may hold this much on any host, so that a host that is short of
// memory can still be drained, and can serve one access of the largest size at a time.
constexpr uint64_t kGuaranteedBytes = 3 * kMiB;
// Of that, what they may hold even if the host cannot allocate more.
constexpr uint64_t kMinGuaranteedBytes = 128 * kKiB;
constexpr uint64_t kMaxSmallCallBytes = 64 * kKiB;
constexpr uint64_t kMaxSmallClientBytes = 256 * kKiB;
// Of each kind: more than a full host has connections. More must leave room for the calls that gRPC
// has yet to show to the server.
constexpr size_t kMaxEssentialCallCount = 384;
// A call with one short request.
constexpr uint64_t kMaxEssentialGuestCallBytes = 20 * kKiB;

absl::Status CheckLimit(std::string_view holder, uint64_t size_bytes, uint64_t max_bytes) {
  if (size_bytes <= max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the calls of {} would hold {} of requests and replies, and the limit is {}",
                  holder, FormatSize(size_bytes), FormatSize(max_bytes)));
}

}  // namespace

BufferBudget::Kind& BufferBudget::GetKind(const CallInfo& info) {
  if (info.IsFromGuest() || info.access == Access::kActAsGuest) return guest_calls_;
  return info.IsFromOperator() ? other_calls_ : reader_calls_;
}

BufferBudget::Share::Share(std::shared_ptr<BufferBudget> budget, const CallInfo& info)
    : budget_(std::move(budget)),
      guest_name_(info.IsFromGuest() ? info.client->name : ""),
      kind_(budget_->GetKind(info)),
      is_guest_call_(&kind_ == &budget_->guest_calls_) {
  ++kind_.call_count;
}

BufferBudget::Share::~Share() {
  Release(size_bytes_);
  --kind_.call_count;
}

// `client_bytes` includes the new charge.
absl::Status BufferBudget::Share::CheckCharge(uint64_t size_bytes, uint64_t client_bytes) const {
  const uint64_t kind_bytes = size_bytes + kind_.size_bytes;
  if (kind_bytes <= kMinGuaranteedBytes) return absl::OkStatus();
  const bool can_allocate = budget_->account_.CanAllocate(size_bytes);
  if (can_allocate && kind_bytes <= kGuaranteedBytes) return absl::OkStatus();
  CUTOVER_RETURN_IF_ERROR(CheckLimit("this host", kind_bytes, kMaxBufferedBytes));
  if (!guest_name_.empty()) {
    CUTOVER_RETURN_IF_ERROR(CheckLimit("this guest", client_bytes, kMaxBufferedBytesPerGuest));
  }
  MemoryUse use = MemoryUse::kBuffer;
  if (can_allocate && size_bytes_ + size_bytes <= kMaxSmallCallBytes) {
    // An operator's guest clients share one name, so their calls count singly too.
    const bool is_counted =
        !is_guest_call_ ||
        (guest_name_.empty() && size_bytes_ + size_bytes <= kMaxEssentialGuestCallBytes);
    const bool is_essential = (is_counted && kind_.call_count <= kMaxEssentialCallCount) ||
                              (is_guest_call_ && client_bytes <= kMaxSmallClientBytes);
    use = is_essential ? MemoryUse::kEssential : MemoryUse::kState;
  }
  return budget_->account_.Charge(size_bytes, use);
}

absl::Status BufferBudget::Share::Charge(uint64_t size_bytes) {
  if (size_bytes == 0) return absl::OkStatus();
  const std::lock_guard lock(budget_->mutex_);
  const auto client = budget_->bytes_by_guest_.find(guest_name_);
  const bool has_entry = is_guest_call_ && client != budget_->bytes_by_guest_.end();
  CUTOVER_RETURN_IF_ERROR(CheckCharge(size_bytes, size_bytes + (has_entry ? client->second : 0)));
  size_bytes_ += size_bytes;
  kind_.size_bytes += size_bytes;
  if (is_guest_call_) budget_->bytes_by_guest_[guest_name_] += size_bytes;
  return absl::OkStatus();
}

void BufferBudget::Share::Release(uint64_t size_bytes) {
  if (size_bytes == 0) return;
  const std::lock_guard lock(budget_->mutex_);
  size_bytes_ -= size_bytes;
  kind_.size_bytes -= size_bytes;
  if (!is_guest_call_) return;
  const auto client = budget_->bytes_by_guest_.find(guest_name_);
  client->second -= size_bytes;
  if (client->second == 0) budget_->bytes_by_guest_.erase(client);
}

}  // namespace cutover
