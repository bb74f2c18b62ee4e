#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "channel/link.h"
#include "channel/reorder_buffer.h"
#include "channel/result_cache.h"
#include "channel/route_table.h"
#include "channel/send_log.h"
#include "channel/send_times.h"

namespace cutover {

class Endpoint;

// What migrates of a Stream, followed by its new log records and its cached results.
struct StreamRecord {
  static constexpr uint32_t kNoHost = UINT32_MAX;
  // As `result_bytes`: no results follow, and those of the last record still hold.
  static constexpr uint32_t kUnchangedResults = UINT32_MAX;
  // Added to `result_bytes`: the results that follow continue those of the last record.
  static constexpr uint32_t kContinuedResults = uint32_t{1} << 31;

  uint32_t GetResultBytes() const {
    return result_bytes == kUnchangedResults ? 0 : result_bytes & ~kContinuedResults;
  }

  VmId remote{};
  Epoch route_epoch = 0;
  Sequence acknowledged = 0;
  Sequence applied = 0;
  uint32_t host_index = kNoHost;
  uint32_t alternate_index = kNoHost;
  uint32_t log_bytes = 0;
  uint32_t result_bytes = 0;
  uint64_t is_remote_gone = 0;
};

// A local VM's end of both streams between it and one remote VM. It sends its operations until the
// remote VM's owner acknowledges them, and applies the remote VM's in order, once.
class Stream {
 public:
  Stream(Endpoint& endpoint, Route& route);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  VmId GetRemote() const { return route_.vm; }
  Route& GetRoute() const { return route_; }
  const SendLog& GetLog() const { return log_; }
  VmId GetSender() const;
  // When the oldest unacknowledged operation was issued; kNever if there is none.
  TimePoint GetOldestSendTime() const { return send_times_.GetOldest(); }
  Sequence GetApplied() const { return applied_; }

  // They load the fields that Send touches, those that a frame touches, and what those point to.
  void PrefetchForSend() const { PrefetchUpTo(&applied_); }
  void PrefetchForFrame() const { PrefetchUpTo(&last_retransmitted_); }
  void PrefetchRouteAndLog() const;

  uint64_t GetMemoryBytes() const {
    return sizeof(Stream) + log_.GetMemoryBytes() + results_.GetMemoryBytes();
  }

  // kOk if Send may be called, else kRemoteGone or kWouldBlock. While the host is short of memory,
  // a log that is not empty does not grow.
  ResultCode CheckWritable(size_t payload_bytes = 0);
  void Send(const Caller& caller, const Operation& operation, ByteSpan payload = {});

  // `frame` has passed the epoch check.
  void Receive(const StreamFrame& frame, TimePoint now);
  // Applies the operations that are held behind one for which the handler returned kWouldBlock.
  void ResumeOperations();
  // Sends the operations that Endpoint::GetUnexportedLogLimit no longer holds.
  void ResumeTransmission();
  // The results that have arrived since then.
  uint64_t GetRecentResultBytes() const { return recent_result_bytes_; }
  // What counts toward that limit.
  uint64_t GetPacedBytes() const;

  // True if it is on time, and has no more to send than part of a packet.
  bool IsLight() const { return !is_late_ && log_.GetUntransmittedBytes() <= kMaxLightBytes; }
  // Whether `link`, which is that of its route, has room for its operations.
  bool HasRoom(const Link& link) const {
    return link.HasRoom() && (!is_late_ || link.HasBacklogRoom());
  }

  // Each writes what is due into the packet of the route's link, and returns false if operations
  // or results still wait. It starts no frame of operations once they have taken `turn_bytes`.
  bool WriteQueuedFrames(uint32_t turn_bytes, TimePoint now);
  bool WriteFrames(uint32_t turn_bytes, TimePoint now);

  // Acknowledges what has been applied, at once and as the owner at `epoch` would, although the
  // endpoint is not open.
  void WriteAcknowledgment(Epoch epoch);

  // Sends the whole log and the cached results again, or fails the log if the remote VM is gone.
  void OnRouteChanged();

  // Sends the transmitted operations in `gaps` again, each at most once until a timeout, or a
  // pong shows that the copies were lost too.
  // They replace the gaps that still wait for room.
  void Retransmit(std::vector<SequenceRange> gaps);

  // Retransmits, and repairs the route, if an acknowledgment is overdue. Returns false, and is not
  // called again, once nothing is unacknowledged or the stream is suspended.
  bool CheckTimeout(TimePoint now);
  // Has the TimeoutMonitor call CheckTimeout.
  void WatchForTimeout(TimePoint now);
  bool HasTimedOut() const { return timeout_count_ > 0; }
  bool IsSuspended() const { return !is_watched_ && unanswered_since_ != kNever; }
  TimePoint GetUnansweredSince() const { return unanswered_since_; }

  // An export holds what changed since the last, or since ForgetExports.
  void ForgetExports();
  bool HasUnexportedChanges() const { return GetVersion() != exported_version_; }
  uint64_t GetUnexportedBytes() const;
  // The send log's part of that.
  uint64_t GetUnexportedOperationBytes() const;
  void Export(StreamRecord record, std::string& output);
  // Exports about `max_bytes` of the results and the log. The parts of the results start over when
  // an operation is applied.
  void ExportPrefix(StreamRecord record, uint64_t max_bytes, std::string& output);
  bool Import(const StreamRecord& record, ByteSpan log_records, ByteSpan results);

 private:
  static constexpr uint32_t kMaxLightBytes = kMaxPacketBytes / 2;

  void PrefetchUpTo(const void* field) const {
    Prefetch(this, static_cast<const char*>(field) - reinterpret_cast<const char*>(this));
  }
  void ReceiveAcknowledgment(const StreamFrame& frame, TimePoint now);
  void EndAcknowledgedOperations(Sequence acknowledged, ByteSpan results, TimePoint now);
  // Reports and removes the operations up to `last`.
  void EndOperations(Sequence last, ResultCode code, ByteSpan data = {});
  void ReceiveOperations(const StreamFrame& frame, TimePoint now);
  // Returns false if the handler postponed an operation, which is then held with those after it.
  bool ApplyOperations(SequenceRange range, ByteSpan operations);
  void HoldOperations(SequenceRange range, ByteSpan operations);
  void HoldFrame(const StreamFrame& frame, TimePoint now);
  void ApplyHeldFrames();
  void HoldAcknowledgment(const StreamFrame& frame, TimePoint now);
  void ApplyHeldAcknowledgments(TimePoint now);
  std::unique_ptr<ReorderBuffer> CreateReorderBuffer() const;
  void ReportGaps(TimePoint now);
  void FetchResults(const std::vector<SequenceRange>& gaps, TimePoint now);
  void RepeatResults(SequenceRange duplicates, TimePoint now);
  void RetransmitOldest(Sequence last);
  // True if a pong shows a loss before the timeout has passed.
  bool IsOvertaken(const Link& link) const;
  // For a stream whose timeout has passed.
  bool IsLossLikely(const Link& link, TimePoint now) const;
  void WriteOperations(Link& link, uint32_t window_bytes, uint32_t turn_bytes, TimePoint now);
  void OnCaughtUp() {
    behind_since_ = kNever;
    is_late_ = false;
  }
  void WriteRetransmissions(TimePoint now);
  // Writes one frame from the start of `range`, and returns the last operation in it.
  Sequence WriteRange(SendLog::Cursor& cursor, SequenceRange range, TimePoint now);
  void WriteNextFrame(Epoch epoch, uint32_t window_bytes, TimePoint now);
  // `write_body` appends the results and then the operations, and describes them in the header.
  void WriteFrame(Epoch epoch, Sequence first_sequence, TimePoint now,
                  absl::FunctionRef<void(ByteQueue&, StreamHeader&)> write_body);
  void WriteResults(ByteQueue& packet, StreamHeader& header);
  void FailLog();
  // Charges the host's account for a queue's new storage. Returns false if that is refused.
  bool ChargeGrowth(size_t size_bytes) const;
  // Returns false if the operation must wait, unapplied, for its sender to repeat it.
  bool HasRoomForResult(const Operation& operation) const;
  [[gnu::noinline]] uint32_t GetLogLimitBytes() const;
  // For a stream at the endpoint's limit. Returns false if it must refuse the call instead.
  [[gnu::noinline]] bool TryStartPacing();
  // The route must have a link.
  uint32_t GetWindowBytes() const;
  bool HasReplyDue() const { return is_acknowledgment_due_ || results_.HasUntransmitted(); }
  bool HasOperationsDue(uint32_t window_bytes) const {
    return !lost_ranges_.empty() || log_.CanTransmit(window_bytes);
  }
  // Out of line, since most calls of Send need neither.
  [[gnu::noinline]] void QueueOnLink();
  [[gnu::noinline]] void SkipBatch();
  void LeaveLinkQueue();
  uint64_t GetVersion() const;
  bool AreResultsExported() const;
  // Returns the next part of the results, and describes it in `record`.
  ByteSpan TakeResultPart(uint64_t max_bytes, StreamRecord& record);
  // Sets the fields that do not depend on what follows the record.
  void FillRecord(StreamRecord& record) const;

  // A backend's streams do not fit the cache, so the fields are in descending order of use.
  Endpoint& endpoint_;
  Route& route_;
  Link* queued_link_ = nullptr;
  // Of the operations that were sent since the last export, including those that have ended.
  uint64_t sent_bytes_since_export_ = 0;
  SendTimes send_times_;

  bool is_acknowledgment_due_ = false;
  bool has_gap_ = false;
  bool is_watched_ = false;
  bool is_blocked_ = false;
  // From when it has fallen far behind until it has caught up (journal/late-streams.md).
  bool is_late_ = false;
  // Each holds until ForgetExports, since the limit itself changes the log's size and latency.
  bool is_paced_ = false;
  bool has_fast_receiver_ = false;
  bool is_remote_gone_ = false;
  // Whether lost_ranges_ comes from a timeout, and the newest operation follows it.
  bool is_timeout_probe_due_ = false;
  uint8_t timeout_count_ = 0;
  SendLog log_;

  Sequence applied_ = 0;
  // When the oldest unacknowledged operation was last transmitted, or the last progress since.
  TimePoint timer_start_{};
  TimePoint unanswered_since_ = kNever;
  // When the oldest operation was issued, of those since the stream last had none waiting here or
  // in its guest. A log's own operations stay young while it is refilled from a backlog.
  TimePoint behind_since_ = kNever;
  // The operation whose round trip is being measured from timer_start_; 0 if none.
  Sequence sampled_sequence_ = 0;
  // The operations to send again, in ascending order.
  std::vector<SequenceRange> lost_ranges_;
  // Null unless operations are missing or postponed.
  std::unique_ptr<ReorderBuffer> held_frames_;
  // Null unless results are missing.
  std::unique_ptr<ReorderBuffer> held_acknowledgments_;
  ResultCache results_;

  // The highest operation that has been sent again since then, and when the latest was.
  Sequence last_retransmitted_ = 0;
  TimePoint retransmit_time_{};
  // The same for an operation that was applied, and whose result is missing.
  Sequence last_fetched_ = 0;
  Sequence exported_sequence_ = 0;
  uint64_t exported_version_ = 0;
  Sequence exported_applied_ = 0;
  // The last result that ExportPrefix has exported, or 0, and the value of `applied_` at that time.
  Sequence prefix_last_result_ = 0;
  Sequence prefix_applied_ = 0;
  uint64_t recent_result_bytes_ = 0;
};

}  // namespace cutover
