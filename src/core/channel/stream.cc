#include "channel/stream.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "channel/endpoint.h"
#include "channel/router.h"

namespace cutover {
namespace {

// With this much room, a frame holds at least one result or operation of any size.
constexpr size_t kMinFrameBytes =
    sizeof(FramePrefix) + sizeof(StreamHeader) + sizeof(ResultHeader) + kPageSize;

// Waiting saves nothing once packets are full, and would hold a stream to one window per batch.
constexpr size_t kBulkBytes = 4 * kMaxPacketBytes;

// A queue of notifications seldom needs more, and a queue of a few pages is not yet a large buffer.
constexpr size_t kMaxUnchargedGrowthBytes = 2 << 10;
constexpr size_t kMaxSmallGrowthBytes = 32 << 10;

// A stream need not wait for exports if its receiver acknowledges both its log and a full call
// queue within the bound on a send's delay.
constexpr Duration kMaxUnpacedLatency = 200ms;
constexpr double kFastBytesPerSecond = 5 * RefusalMonitor::kQueueBytes;
// A younger log may be one burst.
constexpr Duration kMinLatencySample = 25ms;

// Each read restarts the parts of its stream's results, and FINAL must hold those that are new.
constexpr size_t kMaxDeferredResultBytes = 16 << 10;

// Far above any host's limit. One more state cannot then overflow a log's 32-bit sizes.
constexpr uint32_t kMaxImportedLogBytes = 256 << 20;

}  // namespace

Stream::Stream(Endpoint& endpoint, Route& route) : endpoint_(endpoint), route_(route) {
  route_.streams.push_back(this);
}

Stream::~Stream() {
  LeaveLinkQueue();
  if (is_watched_) endpoint_.GetRouter().GetTimeoutMonitor().UnwatchStream(*this);
  std::erase(route_.streams, this);
}

VmId Stream::GetSender() const { return endpoint_.GetVmId(); }

void Stream::PrefetchRouteAndLog() const {
  Prefetch(&route_, offsetof(Route, alternate));
  log_.PrefetchOldest();
}

bool Stream::ChargeGrowth(size_t size_bytes) const {
  if (size_bytes <= kMaxUnchargedGrowthBytes) return true;
  const MemoryUse use = size_bytes <= kMaxSmallGrowthBytes ? MemoryUse::kState : MemoryUse::kBuffer;
  return endpoint_.GetContext().memory.Charge(size_bytes, use).ok();
}

ResultCode Stream::CheckWritable(size_t payload_bytes) {
  if (is_remote_gone_) return ResultCode::kRemoteGone;
  const ChannelContext& context = endpoint_.GetContext();
  // A read takes little of the log, but a guest that takes no events keeps each result.
  if ((log_.GetSizeBytes() < context.options.send_log_bytes ||
       log_.GetSizeBytes() < GetLogLimitBytes()) &&
      (GetUnexportedOperationBytes() < endpoint_.GetUnexportedLogLimit() || TryStartPacing()) &&
      log_.GetReadBytes() < context.options.GetFullWindowBytes() &&
      (log_.IsEmpty() || ChargeGrowth(log_.GetGrowthBytes(payload_bytes)))) {
    return ResultCode::kOk;
  }
  if (!std::exchange(is_blocked_, true)) context.counters.Add(Counter::kSendLogFull);
  return ResultCode::kWouldBlock;
}

// A log grows only with what it has in flight, so a link's streams share its bandwidth-delay
// product, and a stream toward a silent host stops growing.
uint32_t Stream::GetLogLimitBytes() const {
  const ChannelOptions& options = endpoint_.GetContext().options;
  if (route_.link == nullptr) return options.send_log_bytes;
  const uint32_t size_bytes =
      std::min(2 * log_.GetTransmittedBytes(), route_.link->GetStreamWindowBytes());
  return size_bytes > options.GetFullWindowBytes() ? size_bytes : options.send_log_bytes;
}

bool Stream::TryStartPacing() {
  if (is_paced_ || !endpoint_.IsLogLimitByPacing()) return is_paced_;
  const TimePoint now = endpoint_.GetContext().timers.Now();
  // A log at its limit is not empty. By Little's law, its size and latency give its throughput.
  const Duration latency = std::max(now - send_times_.GetOldest(), kMinLatencySample);
  has_fast_receiver_ |= log_.GetSizeBytes() >= kFastBytesPerSecond * ToSeconds(latency);
  is_paced_ = !has_fast_receiver_ || latency > kMaxUnpacedLatency || log_.GetReadBytes() > 0 ||
              !endpoint_.GetRefusalMonitor().TryRefuseCall(now);
  return is_paced_;
}

void Stream::Send(const Caller& caller, const Operation& operation, ByteSpan payload) {
  log_.Append(caller, operation, payload);
  sent_bytes_since_export_ += sizeof(LoggedOperation) + payload.size();
  endpoint_.GetRefusalMonitor().OnCallAccepted(sizeof(LoggedOperation) + payload.size());
  send_times_.OnIssued(log_.GetLastAppended(), endpoint_.GetSliceTime());
  if (IsMutated(endpoint_.GetContext().mutation, Mutation::kAcknowledgeFromSendLog)) {
    endpoint_.GetHandler().OnOperationsEnded(route_, log_.GetOperations().last(1), ResultCode::kOk,
                                             {});
  }
  if (queued_link_ == nullptr) QueueOnLink();
  if (log_.GetUntransmittedBytes() >= kBulkBytes) SkipBatch();
}

void Stream::Receive(const StreamFrame& frame, TimePoint now) {
  ReceiveAcknowledgment(frame, now);
  ReceiveOperations(frame, now);
  QueueOnLink();
  if (log_.GetUntransmittedBytes() >= kBulkBytes ||
      frame.operations.size() > kMaxPacketBytes - kMinFrameBytes) {
    SkipBatch();
  }
}

void Stream::SkipBatch() {
  if (queued_link_ != nullptr && (HasRoom(*queued_link_) || is_acknowledgment_due_)) {
    queued_link_->ScheduleFlush(Urgency::kUrgent);
  }
}

void Stream::ReceiveAcknowledgment(const StreamFrame& frame, TimePoint now) {
  const StreamHeader& header = frame.header;
  if (header.acknowledged > log_.GetLastAppended()) return;
  // The receiver repeats results that are not confirmed.
  if (!frame.results.empty() && endpoint_.IsOpen() &&
      !ChargeGrowth(endpoint_.GetHandler().GetResultGrowthBytes(frame.results.size()))) {
    return;
  }
  // The results become events. Those that the host cannot hold are fetched again, like lost ones.
  if (frame.results.size() > kMaxSmallResultBytes && endpoint_.IsOpen() &&
      !endpoint_.GetContext().memory.Charge(2 * frame.results.size(), MemoryUse::kEssential).ok()) {
    return;
  }
  if (header.result_base > log_.GetAcknowledged()) {
    HoldAcknowledgment(frame, now);
  } else if (header.acknowledged > log_.GetAcknowledged()) {
    if (sampled_sequence_ != 0 && sampled_sequence_ <= header.acknowledged) {
      route_.link->AddRoundTripSample(now - timer_start_, now);
    }
    EndAcknowledgedOperations(header.acknowledged, frame.results, now);
  }
  if (held_acknowledgments_ != nullptr) ApplyHeldAcknowledgments(now);
  if (header.has_gap != 0 && header.acknowledged == log_.GetAcknowledged()) {
    RetransmitOldest(log_.GetLastTransmitted());
  }
}

void Stream::EndAcknowledgedOperations(Sequence acknowledged, ByteSpan results, TimePoint now) {
  route_.longest_latency = std::max(route_.longest_latency, now - send_times_.GetOldest());
  send_times_.OnAcknowledged(log_.GetAcknowledged() + 1, acknowledged, now,
                             endpoint_.GetContext().send_latency);
  if (endpoint_.IsLogLimitByPacing()) recent_result_bytes_ += results.size();
  ResultView result;
  for (ByteReader reader(results); ReadResult(reader, result);) {
    if (result.header.sequence <= log_.GetAcknowledged()) continue;
    EndOperations(result.header.sequence - 1, ResultCode::kOk);
    EndOperations(result.header.sequence, static_cast<ResultCode>(result.header.code), result.data);
  }
  EndOperations(acknowledged, ResultCode::kOk);
  if (log_.IsEmpty()) send_times_.Clear();
  sampled_sequence_ = 0;
  timer_start_ = now;
  unanswered_since_ = log_.IsEmpty() ? kNever : now;
  timeout_count_ = 0;
  if (std::exchange(is_timeout_probe_due_, false)) lost_ranges_.clear();
  if (is_blocked_ && log_.GetSizeBytes() + (endpoint_.GetContext().options.send_log_bytes / 2) <=
                         GetLogLimitBytes()) {
    is_blocked_ = false;
    endpoint_.GetHandler().OnWritable();
  }
}

void Stream::EndOperations(Sequence last, ResultCode code, ByteSpan data) {
  const auto count = static_cast<uint32_t>(last - log_.GetAcknowledged());
  if (count == 0) return;
  if (!IsMutated(endpoint_.GetContext().mutation, Mutation::kAcknowledgeFromSendLog)) {
    endpoint_.GetHandler().OnOperationsEnded(route_, log_.GetOperations().first(count), code, data);
  }
  log_.RemoveOldest(count);
}

void Stream::ReceiveOperations(const StreamFrame& frame, TimePoint now) {
  const StreamHeader& header = frame.header;
  const ChannelContext& context = endpoint_.GetContext();
  results_.DropConfirmed(header.confirmed);
  if (kHasMutations && context.skips_missing_operations) {
    applied_ = std::max(applied_, header.confirmed);
  }
  if (header.first_sequence > applied_ + 1 &&
      !IsMutated(context.mutation, Mutation::kApplyOutOfOrder)) {
    HoldFrame(frame, now);
  } else if (header.operation_count > 0) {
    is_acknowledgment_due_ = true;
    const SequenceRange range{header.first_sequence,
                              header.first_sequence + header.operation_count - 1};
    // The sender has not seen our results, or it would not repeat itself.
    if (range.first <= applied_) RepeatResults(range, now);
    if (!ApplyOperations(range, frame.operations)) return;
  }
  if (held_frames_ != nullptr) ApplyHeldFrames();
}

bool Stream::HasRoomForResult(const Operation& operation) const {
  if (results_.GetRecords().size() >= endpoint_.GetContext().options.send_log_bytes) return false;
  // During a handoff both copies must apply the same operations, whatever their hosts' memory.
  if (operation.kind != OperationKind::kRead || results_.GetRecords().empty() ||
      !endpoint_.IsOpen()) {
    return true;
  }
  if (endpoint_.HasDeferredResults() && results_.GetRecords().size() >= kMaxDeferredResultBytes) {
    return false;
  }
  return ChargeGrowth(results_.GetGrowthBytes(operation.length));
}

bool Stream::ApplyOperations(SequenceRange range, ByteSpan operations) {
  const ChannelContext& context = endpoint_.GetContext();
  ByteReader reader(operations);
  OperationView view;
  ByteSpan remaining = operations;
  for (Sequence sequence = range.first; ReadOperation(reader, view); ++sequence) {
    const ByteSpan unapplied = remaining;
    remaining = remaining.subspan(sizeof(Operation) + view.payload.size());
    if (sequence <= applied_ && !IsMutated(context.mutation, Mutation::kNoDeduplication)) {
      context.counters.Add(Counter::kDuplicateOperations);
      continue;
    }
    if (!HasRoomForResult(view.operation)) return true;
    const OperationResult result = endpoint_.GetHandler().ApplyOperation(GetRemote(), view);
    if (result.code == ResultCode::kWouldBlock) [[unlikely]] {
      HoldOperations({sequence, range.last}, unapplied);
      return false;
    }
    context.counters.Add(Counter::kOperationsApplied);
    if (sequence <= applied_) continue;
    applied_ = sequence;
    has_gap_ = false;
    if (result.code != ResultCode::kOk || !result.data.empty()) {
      results_.Append(sequence, result.code, result.data);
    }
  }
  return true;
}

uint32_t Stream::GetWindowBytes() const {
  const uint32_t window_bytes = route_.link->GetStreamWindowBytes();
  const uint64_t limit_bytes = endpoint_.GetUnexportedLogLimit();
  if (limit_bytes == UINT64_MAX || !endpoint_.IsLogLimitByPacing()) return window_bytes;
  // Only pacing limits the results of reads.
  if (!is_paced_ && log_.GetReadBytes() == 0) return window_bytes;
  return GetPacedBytes() >= limit_bytes ? 0 : std::min<uint64_t>(window_bytes, limit_bytes);
}

uint64_t Stream::GetPacedBytes() const {
  return GetUnexportedOperationBytes() + (log_.GetReadBytes() > 0 ? recent_result_bytes_ : 0);
}

void Stream::ResumeTransmission() {
  recent_result_bytes_ = 0;
  QueueOnLink();
}

bool Stream::WriteQueuedFrames(uint32_t turn_bytes, TimePoint now) {
  // Thousands may wait, and most flushes have room for few.
  if (is_watched_ && unanswered_since_ != kNever && !HasRoom(*queued_link_) && !HasReplyDue() &&
      log_.CanTransmit(UINT32_MAX))
    return false;
  if (!WriteFrames(turn_bytes, now)) return false;
  queued_link_ = nullptr;
  return true;
}

bool Stream::WriteFrames(uint32_t turn_bytes, TimePoint now) {
  if (!endpoint_.IsOpen() || route_.link == nullptr) return true;
  Link& link = *route_.link;
  const uint32_t window_bytes = GetWindowBytes();
  const bool has_gap_report = held_frames_ != nullptr && is_acknowledgment_due_;
  if (HasOperationsDue(window_bytes)) WriteOperations(link, window_bytes, turn_bytes, now);
  while (is_acknowledgment_due_ || (link.HasRoom() && results_.HasUntransmitted())) {
    WriteNextFrame(endpoint_.GetEpoch(), /*window_bytes=*/0, now);
  }
  if (has_gap_report) ReportGaps(now);
  if (!HasOperationsDue(window_bytes)) return !results_.HasUntransmitted();
  // While it waits, its timeouts probe the link and repair the route.
  if (unanswered_since_ == kNever) timer_start_ = now;
  WatchForTimeout(now);
  return false;
}

void Stream::WriteOperations(Link& link, uint32_t window_bytes, uint32_t turn_bytes,
                             TimePoint now) {
  behind_since_ = std::min(behind_since_, send_times_.GetOldest());
  is_late_ = link.IsLate(behind_since_, now) ||
             (link.IsPeerOverloaded(now) && log_.GetSizeBytes() > kMaxLightBytes);
  if (is_late_) link.OnLateStream(now);
  // A flood stays on time for as long as the late streams yield to it.
  is_late_ |= link.HasLateStreams(now) &&
              log_.GetSizeBytes() >= endpoint_.GetContext().options.window_bytes;
  if (!lost_ranges_.empty()) WriteRetransmissions(now);
  const uint32_t start_bytes = log_.GetWindowUsedBytes();
  while (HasRoom(link) && log_.CanTransmit(window_bytes) &&
         log_.GetWindowUsedBytes() - start_bytes < turn_bytes) {
    if (!log_.HasTransmitted()) {
      timer_start_ = now;
      // Karn's rule: an acknowledgment after a retransmission could be for either copy.
      sampled_sequence_ = unanswered_since_ == kNever ? log_.GetAcknowledged() + 1 : 0;
      WatchForTimeout(now);
    }
    if (!is_late_) {
      WriteNextFrame(endpoint_.GetEpoch(), window_bytes, now);
      continue;
    }
    const uint32_t read_bytes = log_.GetTransmittedReadBytes();
    WriteNextFrame(endpoint_.GetEpoch(),
                   std::min(window_bytes, log_.GetWindowUsedBytes() + link.GetBacklogFrameBytes()),
                   now);
    link.AddBacklogBytes(log_.GetTransmittedReadBytes() - read_bytes, /*is_late=*/true);
  }
  if (!is_blocked_ && !HasOperationsDue(UINT32_MAX)) OnCaughtUp();
}

void Stream::WriteAcknowledgment(Epoch epoch) {
  if (!is_acknowledgment_due_ || route_.link == nullptr) return;
  route_.link->ScheduleFlush(Urgency::kUrgent);
  const TimePoint now = endpoint_.GetContext().timers.Now();
  while (HasReplyDue()) WriteNextFrame(epoch, /*window_bytes=*/0, now);
}

void Stream::WriteNextFrame(Epoch epoch, uint32_t window_bytes, TimePoint now) {
  is_acknowledgment_due_ = false;
  WriteFrame(
      epoch, log_.GetLastTransmitted() + 1, now, [&](ByteQueue& packet, StreamHeader& header) {
        WriteResults(packet, header);
        header.operation_count =
            log_.Transmit(packet, route_.link->GetPacketHoles(), kMaxPacketBytes, window_bytes);
      });
}

void Stream::WriteResults(ByteQueue& packet, StreamHeader& header) {
  // An endpoint that is not open writes frames only as part of a handoff.
  const bool has_room = route_.link->HasRoom() || !endpoint_.IsOpen();
  results_.Transmit(applied_, packet,
                    has_room ? kMaxPacketBytes : packet.GetSize() + kMaxSmallResultBytes, header);
}

void Stream::WriteFrame(Epoch epoch, Sequence first_sequence, TimePoint now,
                        absl::FunctionRef<void(ByteQueue&, StreamHeader&)> write_body) {
  StreamHeader header{.sender = endpoint_.GetVmId(),
                      .receiver = GetRemote(),
                      .sender_epoch = epoch,
                      .first_sequence = first_sequence,
                      .confirmed = log_.GetAcknowledged(),
                      .has_gap = std::exchange(has_gap_, false) ? 1U : 0U};
  ByteQueue& packet = route_.link->ReservePacketSpace(kMinFrameBytes);
  const size_t start = packet.GetSize();
  packet.Extend(sizeof(FramePrefix) + sizeof(header));
  write_body(packet, header);

  const FramePrefix prefix{FrameKind::kStream,
                           static_cast<uint16_t>(packet.GetSize() - start - sizeof(FramePrefix))};
  uint8_t* frame = packet.GetMutableBytes().data() + start;
  std::memcpy(frame, &prefix, sizeof(prefix));
  std::memcpy(frame + sizeof(prefix), &header, sizeof(header));
  const bool has_content = header.operation_count > 0 || header.result_bytes > kMaxSmallResultBytes;
  route_.link->OnFrameWritten(prefix.body_bytes, has_content,
                              is_late_ && header.operation_count > 0, now);
}

void Stream::OnRouteChanged() {
  LeaveLinkQueue();
  held_frames_ = nullptr;
  held_acknowledgments_ = nullptr;
  lost_ranges_.clear();
  if (endpoint_.IsClosed()) return;
  if (route_.is_gone) {
    FailLog();
    return;
  }
  if (route_.link != nullptr && !log_.IsEmpty() && !is_late_)
    route_.link->InheritWindow(log_.GetSizeBytes(), endpoint_.GetContext().timers.Now());
  log_.Rewind();
  sampled_sequence_ = last_retransmitted_ = last_fetched_ = 0;
  timeout_count_ = 0;
  QueueOnLink();
  SkipBatch();
}

void Stream::FailLog() {
  if (std::exchange(is_remote_gone_, true)) return;
  endpoint_.GetContext().counters.Add(Counter::kPeersLost);
  StreamHandler& handler = endpoint_.GetHandler();
  EndOperations(log_.GetLastAppended(), ResultCode::kOutcomeUnknown);
  send_times_.Clear();
  results_.DropConfirmed(applied_);
  handler.OnRemoteGone(GetRemote());
  if (std::exchange(is_blocked_, false)) handler.OnWritable();
}

void Stream::ForgetExports() {
  exported_sequence_ = exported_version_ = exported_applied_ = prefix_last_result_ = 0;
  sent_bytes_since_export_ = log_.GetSizeBytes();
  is_paced_ = has_fast_receiver_ = false;
}

uint64_t Stream::GetUnexportedOperationBytes() const {
  return std::min<uint64_t>(sent_bytes_since_export_, log_.GetSizeBytes());
}

// Only an applied operation adds a result. The sender's next frame drops those that it has seen.
bool Stream::AreResultsExported() const {
  return applied_ == exported_applied_ && !results_.GetRecords().empty();
}

uint64_t Stream::GetUnexportedBytes() const {
  if (!HasUnexportedChanges()) return 0;
  return GetUnexportedOperationBytes() + (AreResultsExported() ? 0 : results_.GetRecords().size());
}

void Stream::FillRecord(StreamRecord& record) const {
  record.remote = GetRemote();
  record.route_epoch = route_.epoch;
  record.acknowledged = log_.GetAcknowledged();
  record.applied = applied_;
  record.is_remote_gone = is_remote_gone_ ? 1 : 0;
}

ByteSpan Stream::TakeResultPart(uint64_t max_bytes, StreamRecord& record) {
  if (AreResultsExported()) {
    record.result_bytes = StreamRecord::kUnchangedResults;
    return {};
  }
  // Unless it continues the last one, the record replaces the destination's cache.
  record.result_bytes = 0;
  exported_applied_ = 0;
  if (std::exchange(prefix_applied_, applied_) != applied_) prefix_last_result_ = 0;
  if (prefix_last_result_ != 0) record.result_bytes = StreamRecord::kContinuedResults;
  const ResultCache::Part part = results_.GetPart(prefix_last_result_, max_bytes);
  record.result_bytes |= static_cast<uint32_t>(part.records.size());
  prefix_last_result_ = part.last_sequence;
  if (part.is_last) exported_applied_ = applied_;
  return part.records;
}

void Stream::ExportPrefix(StreamRecord record, uint64_t max_bytes, std::string& output) {
  const ByteSpan results = TakeResultPart(max_bytes, record);
  std::string operations;
  exported_sequence_ = log_.Export(exported_sequence_, operations,
                                   max_bytes - std::min<uint64_t>(max_bytes, results.size()));
  FillRecord(record);
  record.log_bytes = static_cast<uint32_t>(operations.size());
  AppendRecord(output, record);
  output += operations;
  output += AsText(results);
  exported_version_ = 0;
  sent_bytes_since_export_ = log_.GetExportBytes(exported_sequence_);
}

void Stream::Export(StreamRecord record, std::string& output) {
  const Mutation mutation = endpoint_.GetContext().mutation;
  const bool omits_log = IsMutated(mutation, Mutation::kOmitSendLog);
  const bool omits_results = AreResultsExported() || IsMutated(mutation, Mutation::kForgetResults);
  const ByteSpan results = omits_results ? ByteSpan{} : results_.GetRecords();
  FillRecord(record);
  if (omits_log) record.acknowledged = log_.GetLastAppended();
  record.log_bytes = omits_log ? 0 : log_.GetExportBytes(exported_sequence_);
  record.result_bytes = AreResultsExported() ? StreamRecord::kUnchangedResults
                                             : static_cast<uint32_t>(results.size());
  AppendRecord(output, record);
  if (!omits_log) log_.Export(exported_sequence_, output);
  output += AsText(results);
  exported_sequence_ = log_.GetLastAppended();
  exported_version_ = GetVersion();
  exported_applied_ = applied_;
  prefix_last_result_ = 0;
  sent_bytes_since_export_ = 0;
}

bool Stream::Import(const StreamRecord& record, ByteSpan log_records, ByteSpan results) {
  if (std::max({record.acknowledged, record.applied, record.route_epoch}) > kMaxCounter ||
      std::max<uint64_t>(log_.GetSizeBytes(), results_.GetRecords().size()) >
          kMaxImportedLogBytes) {
    return false;
  }
  // kUnchangedResults has this bit too.
  const bool keeps_results = (record.result_bytes & StreamRecord::kContinuedResults) != 0;
  if (keeps_results && record.applied != applied_) return false;
  applied_ = record.applied;
  is_remote_gone_ = record.is_remote_gone != 0;
  const bool keeps_operations = record.acknowledged < log_.GetLastAppended();
  if (!log_.Import(record.acknowledged, log_records)) return false;
  // The source's clock means nothing here, so an operation's latency counts from its arrival.
  if (!keeps_operations) {
    send_times_.Clear();
    if (!log_.IsEmpty())
      send_times_.OnIssued(record.acknowledged + 1, endpoint_.GetContext().timers.Now());
  }
  return results_.Import(results, applied_, keeps_results) && (!is_remote_gone_ || log_.IsEmpty());
}

void Stream::QueueOnLink() {
  if (!endpoint_.IsOpen()) return;
  if (queued_link_ != nullptr) {
    // It may be waiting for room, which an acknowledgment does not need.
    if (is_acknowledgment_due_) queued_link_->ScheduleFlush(Urgency::kBatched);
  } else if (route_.link == nullptr) {
    if (HasReplyDue() || HasOperationsDue(UINT32_MAX))
      WatchForTimeout(endpoint_.GetContext().timers.Now());
  } else if (HasReplyDue() || HasOperationsDue(GetWindowBytes())) {
    queued_link_ = route_.link;
    queued_link_->QueueStream(*this);
  }
}

void Stream::LeaveLinkQueue() {
  if (queued_link_ != nullptr) std::exchange(queued_link_, nullptr)->ForgetStream(*this);
}

// Each term only grows, so the sum changes whenever one does.
uint64_t Stream::GetVersion() const {
  return 1 + log_.GetAcknowledged() + log_.GetLastAppended() + applied_ + route_.epoch +
         (is_remote_gone_ ? 1 : 0);
}

}  // namespace cutover
