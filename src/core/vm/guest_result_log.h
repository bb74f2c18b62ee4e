#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "cutover/internal/wire.pb.h"

namespace cutover {

// The results of one client's latest consecutive calls. A call takes one byte, and its encoded
// reply unless that is empty or the error of a ResultCode.
class GuestResultLog {
 public:
  using Operation = v1::GuestCall::Operation;

  // The most that a result takes in memory, without its data and ports.
  static constexpr size_t kMaxPlainResultBytes = 512;

  // No call up to this one may run again.
  uint64_t GetLastSequence() const { return last_sequence_; }
  // Unspecified if the log is empty.
  Operation GetLastOperation() const { return GetCount() == 0 ? Operation() : last_operation_; }
  size_t GetCount() const { return states_.size(); }
  size_t GetWaitingCount() const { return waiting_count_; }

  // False if the call has not started, or its result was released.
  bool Contains(uint64_t sequence) const {
    return sequence <= last_sequence_ && last_sequence_ - sequence < GetCount();
  }
  // Unspecified unless the call waits for another VM.
  Operation GetWaitingOperation(uint64_t sequence) const;
  bool IsWaiting(uint64_t sequence) const { return GetWaitingOperation(sequence) != Operation(); }
  // For a call that the log contains and that does not wait.
  void CopyReply(uint64_t sequence, v1::GuestReply& reply) const;

  // `sequence` must be above the last. A gap releases the earlier results.
  void AddWaitingCall(uint64_t sequence, Operation operation);
  void AddReply(uint64_t sequence, Operation operation, const v1::GuestReply& reply);
  // For a call that waits.
  void SetReply(uint64_t sequence, const v1::GuestReply& reply);
  // Frees the results of the calls up to `sequence`.
  void Release(uint64_t sequence);
  // Releases every result, and makes `sequence` the last.
  void SkipTo(uint64_t sequence);

  // These two include what the replies of waiting reads can take.
  size_t GetMemoryBytes() const;
  size_t GetDataBytes() const { return data_bytes_; }
  // An upper bound of what Export adds.
  size_t GetEncodedBytes() const;

  void Export(wire::GuestSessions::Session& entry) const;
  // The log must be new.
  void Import(const wire::GuestSessions::Session& entry);

 private:
  struct Reply {
    std::string encoded;
    size_t data_bytes = 0;
  };

  size_t GetIndex(uint64_t sequence) const { return GetCount() - 1 - (last_sequence_ - sequence); }
  void AppendCall(uint64_t sequence, Operation operation);
  void SetState(size_t index, uint8_t state);
  // With a `sign` of -1, removes the call from the sums.
  void CountState(uint8_t state, int sign);

  uint64_t last_sequence_ = 0;
  Operation last_operation_{};
  // One byte for each call, oldest first: its operation while it waits, kErrorFlag and its
  // ResultCode if it has failed with one, and otherwise 0.
  std::vector<uint8_t> states_;
  // By sequence.
  absl::btree_map<uint64_t, Reply> replies_;
  size_t waiting_count_ = 0;
  size_t waiting_read_count_ = 0;
  size_t encoded_reply_bytes_ = 0;
  size_t encoded_error_bytes_ = 0;
  size_t data_bytes_ = 0;
};

}  // namespace cutover
