#include "vm/guest_result_log.h"

#include <algorithm>
#include <utility>

#include "hypervisor/vcpu.h"

namespace cutover {
namespace {

// A reply's share of a B-tree node, and the allocator's header.
constexpr size_t kReplyMemoryOverheadBytes = 80;
// A waiting call may yet end with an error and its message.
constexpr size_t kWaitingCallBytes = kReplyMemoryOverheadBytes + 112;
// The tags, lengths and sequence of an exported result.
constexpr size_t kEncodingOverheadBytes = 24;

}  // namespace

GuestResultLog::Operation GuestResultLog::GetWaitingOperation(uint64_t sequence) const {
  return Contains(sequence) ? static_cast<Operation>(waiting_operations_[GetIndex(sequence)])
                            : Operation();
}

void GuestResultLog::CopyReply(uint64_t sequence, v1::GuestReply& reply) const {
  const auto found = replies_.find(sequence);
  if (found != replies_.end()) reply.ParseFromString(found->second.encoded);
}

void GuestResultLog::AppendCall(uint64_t sequence, Operation operation) {
  if (sequence != last_sequence_ + 1) Release(last_sequence_);
  last_sequence_ = sequence;
  last_operation_ = operation;
  waiting_operations_.push_back(0);
}

void GuestResultLog::AddWaitingCall(uint64_t sequence, Operation operation) {
  AppendCall(sequence, operation);
  waiting_operations_.back() = static_cast<char>(operation);
  CountWaitingCall(waiting_operations_.back(), 1);
}

void GuestResultLog::AddReply(uint64_t sequence, Operation operation, const v1::GuestReply& reply) {
  AppendCall(sequence, operation);
  StoreReply(sequence, reply);
}

void GuestResultLog::SetReply(uint64_t sequence, const v1::GuestReply& reply) {
  CountWaitingCall(std::exchange(waiting_operations_[GetIndex(sequence)], 0), -1);
  StoreReply(sequence, reply);
}

void GuestResultLog::StoreReply(uint64_t sequence, const v1::GuestReply& reply) {
  Reply stored = {reply.SerializeAsString(),
                  reply.data().size() + (reply.ports_size() * sizeof(PortNumber))};
  if (stored.encoded.empty() || replies_.contains(sequence)) return;
  encoded_reply_bytes_ += stored.encoded.size();
  data_bytes_ += stored.data_bytes;
  replies_.emplace_hint(replies_.end(), sequence, std::move(stored));
}

void GuestResultLog::CountWaitingCall(char operation, int sign) {
  if (operation == 0) return;
  waiting_count_ += sign;
  if (operation != v1::GuestCall::READ_GRANT) return;
  waiting_read_count_ += sign;
  data_bytes_ += sign * size_t{kPageSize};
}

void GuestResultLog::Release(uint64_t sequence) {
  sequence = std::min(sequence, last_sequence_);
  if (!Contains(sequence)) return;
  const size_t count = GetIndex(sequence) + 1;
  for (size_t index = 0; waiting_count_ > 0 && index < count; ++index)
    CountWaitingCall(waiting_operations_[index], -1);
  waiting_operations_.erase(0, count);
  if (GetCount() < waiting_operations_.capacity() / 4) waiting_operations_.shrink_to_fit();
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
  return waiting_operations_.capacity() + encoded_reply_bytes_ +
         (replies_.size() * kReplyMemoryOverheadBytes) + (waiting_count_ * kWaitingCallBytes) +
         (waiting_read_count_ * kPageSize);
}

size_t GuestResultLog::GetEncodedBytes() const {
  return GetCount() + encoded_reply_bytes_ + (replies_.size() * kEncodingOverheadBytes);
}

void GuestResultLog::Export(wire::GuestSessions::Session& entry) const {
  entry.set_sequence(last_sequence_);
  if (GetCount() == 0) return;
  entry.set_operation(last_operation_);
  if (!IsWaiting(last_sequence_)) CopyReply(last_sequence_, *entry.mutable_reply());
  entry.set_earlier_count(GetCount() - 1);
  entry.set_earlier_waiting_operations(waiting_operations_.substr(0, GetCount() - 1));
  for (const auto& [sequence, reply] : replies_) {
    if (sequence == last_sequence_) break;
    wire::GuestSessions::Session& earlier = *entry.add_earlier();
    earlier.set_sequence(sequence);
    earlier.mutable_reply()->ParseFromString(reply.encoded);
  }
}

void GuestResultLog::Import(const wire::GuestSessions::Session& entry) {
  const bool is_waiting = !entry.has_reply() && entry.operation() != Operation() &&
                          v1::GuestCall::Operation_IsValid(entry.operation());
  if (entry.sequence() == 0 || (!entry.has_reply() && !is_waiting)) return SkipTo(entry.sequence());
  last_sequence_ = entry.sequence() - 1;
  if (entry.earlier_waiting_operations().size() <= last_sequence_)
    waiting_operations_ = entry.earlier_waiting_operations();
  for (char& operation : waiting_operations_) {
    if (operation != 0 && !v1::GuestCall::Operation_IsValid(operation)) operation = 0;
    CountWaitingCall(operation, 1);
  }
  for (const wire::GuestSessions::Session& earlier : entry.earlier()) {
    if (Contains(earlier.sequence())) SetReply(earlier.sequence(), earlier.reply());
  }
  if (is_waiting) return AddWaitingCall(entry.sequence(), entry.operation());
  AddReply(entry.sequence(), entry.operation(), entry.reply());
}

}  // namespace cutover
