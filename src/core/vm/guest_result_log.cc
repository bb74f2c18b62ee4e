#include "vm/guest_result_log.h"

#include <algorithm>
#include <utility>

#include "vm/guest_call.h"

namespace cutover {
namespace {

// A reply's share of a B-tree node, and the allocator's header.
constexpr size_t kReplyMemoryOverheadBytes = 80;
// The tags, lengths and sequence of an exported result.
constexpr size_t kEncodingOverheadBytes = 28;
constexpr size_t kRetainedCapacity = 64;
constexpr uint8_t kErrorFlag = 0x80;
static_assert(static_cast<int>(ResultCode::kCount) <= kErrorFlag &&
              v1::GuestCall::Operation_MAX < static_cast<int>(kErrorFlag));

bool IsErrorState(uint8_t state) { return (state & kErrorFlag) != 0; }

ResultCode GetErrorCode(uint8_t state) { return static_cast<ResultCode>(state - kErrorFlag); }

// 0 unless `reply` is what MakeGuestReply gives for an error.
uint8_t FindErrorState(const v1::GuestReply& reply) {
  if (reply.error().empty()) return 0;
  for (uint8_t index = 1; index < static_cast<uint8_t>(ResultCode::kCount); ++index) {
    const auto code = static_cast<ResultCode>(index);
    if (reply.error() == GetResultName(code) && reply.message() == GetResultDescription(code))
      return kErrorFlag + index;
  }
  return 0;
}

}  // namespace

GuestResultLog::Operation GuestResultLog::GetWaitingOperation(uint64_t sequence) const {
  const uint8_t state = Contains(sequence) ? states_[GetIndex(sequence)] : 0;
  return static_cast<Operation>(IsErrorState(state) ? 0 : state);
}

void GuestResultLog::CopyReply(uint64_t sequence, v1::GuestReply& reply) const {
  if (const uint8_t state = states_[GetIndex(sequence)]; IsErrorState(state)) {
    reply = MakeGuestReply({}, {GetErrorCode(state)});
  } else if (const auto found = replies_.find(sequence); found != replies_.end()) {
    reply.ParseFromString(found->second.encoded);
  }
}

void GuestResultLog::AppendCall(uint64_t sequence, Operation operation) {
  if (sequence != last_sequence_ + 1) Release(last_sequence_);
  last_sequence_ = sequence;
  last_operation_ = operation;
  states_.push_back(0);
}

void GuestResultLog::AddWaitingCall(uint64_t sequence, Operation operation) {
  AppendCall(sequence, operation);
  SetState(GetIndex(sequence), operation);
}

void GuestResultLog::AddReply(uint64_t sequence, Operation operation, const v1::GuestReply& reply) {
  AppendCall(sequence, operation);
  SetReply(sequence, reply);
}

void GuestResultLog::SetReply(uint64_t sequence, const v1::GuestReply& reply) {
  const uint8_t state = FindErrorState(reply);
  SetState(GetIndex(sequence), state);
  if (state != 0) return;
  Reply stored = {reply.SerializeAsString(),
                  reply.data().size() + (reply.ports_size() * sizeof(PortNumber))};
  if (stored.encoded.empty() || replies_.contains(sequence)) return;
  encoded_reply_bytes_ += stored.encoded.size();
  data_bytes_ += stored.data_bytes;
  replies_.emplace_hint(replies_.end(), sequence, std::move(stored));
}

void GuestResultLog::SetState(size_t index, uint8_t state) {
  CountState(std::exchange(states_[index], state), -1);
  CountState(state, 1);
}

void GuestResultLog::CountState(uint8_t state, int sign) {
  if (IsErrorState(state)) {
    const ResultCode code = GetErrorCode(state);
    encoded_error_bytes_ += sign * (GetResultName(code).size() + GetResultDescription(code).size() +
                                    kEncodingOverheadBytes);
  } else if (state != 0) {
    waiting_count_ += sign;
  }
  if (state != v1::GuestCall::READ_GRANT) return;
  waiting_read_count_ += sign;
  data_bytes_ += sign * size_t{kPageSize};
}

void GuestResultLog::Release(uint64_t sequence) {
  sequence = std::min(sequence, last_sequence_);
  if (!Contains(sequence)) return;
  const auto states_end = states_.begin() + static_cast<ptrdiff_t>(GetIndex(sequence) + 1);
  for (auto state = states_.begin(); state != states_end; ++state) CountState(*state, -1);
  states_.erase(states_.begin(), states_end);
  if (states_.capacity() > std::max(4 * GetCount(), kRetainedCapacity)) states_.shrink_to_fit();
  const auto end = replies_.upper_bound(sequence);
  for (auto reply = replies_.begin(); reply != end; ++reply) {
    encoded_reply_bytes_ -= reply->second.encoded.size();
    data_bytes_ -= reply->second.data_bytes;
  }
  replies_.erase(replies_.begin(), end);
}

void GuestResultLog::SkipTo(uint64_t sequence) {
  Release(last_sequence_);
  last_sequence_ = sequence;
}

size_t GuestResultLog::GetMemoryBytes() const {
  if (GetCount() == 0) return 0;
  return states_.capacity() + encoded_reply_bytes_ +
         ((replies_.size() + waiting_read_count_) * kReplyMemoryOverheadBytes) +
         (waiting_read_count_ * kPageSize);
}

size_t GuestResultLog::GetEncodedBytes() const {
  return GetCount() + encoded_reply_bytes_ + encoded_error_bytes_ +
         (replies_.size() * kEncodingOverheadBytes);
}

void GuestResultLog::Export(wire::GuestSessions::Session& entry) const {
  entry.set_sequence(last_sequence_);
  if (GetCount() == 0) return;
  entry.set_operation(last_operation_);
  if (!IsWaiting(last_sequence_)) CopyReply(last_sequence_, *entry.mutable_reply());
  entry.set_earlier_count(GetCount() - 1);
  std::string& operations = *entry.mutable_earlier_waiting_operations();
  operations.assign(states_.begin(), states_.end() - 1);
  const auto add_earlier = [&](uint64_t sequence) {
    wire::GuestSessions::Session& earlier = *entry.add_earlier();
    earlier.set_sequence(sequence);
    CopyReply(sequence, *earlier.mutable_reply());
  };
  for (size_t index = 0; index < operations.size(); ++index) {
    if (!IsErrorState(states_[index])) continue;
    operations[index] = 0;
    add_earlier(last_sequence_ - operations.size() + index);
  }
  for (const auto& [sequence, reply] : replies_) {
    if (sequence != last_sequence_) add_earlier(sequence);
  }
}

void GuestResultLog::Import(const wire::GuestSessions::Session& entry) {
  const bool is_waiting = !entry.has_reply() && entry.operation() != Operation() &&
                          v1::GuestCall::Operation_IsValid(entry.operation());
  if (entry.sequence() == 0 || (!entry.has_reply() && !is_waiting)) return SkipTo(entry.sequence());
  last_sequence_ = entry.sequence() - 1;
  if (const std::string& operations = entry.earlier_waiting_operations();
      operations.size() <= last_sequence_) {
    states_.reserve(operations.size() + 1);
    states_.assign(operations.begin(), operations.end());
  }
  for (uint8_t& state : states_) {
    if (state != 0 && !v1::GuestCall::Operation_IsValid(state)) state = 0;
    CountState(state, 1);
  }
  for (const wire::GuestSessions::Session& earlier : entry.earlier()) {
    if (Contains(earlier.sequence())) SetReply(earlier.sequence(), earlier.reply());
  }
  if (is_waiting) return AddWaitingCall(entry.sequence(), entry.operation());
  AddReply(entry.sequence(), entry.operation(), entry.reply());
}

}  // namespace cutover
