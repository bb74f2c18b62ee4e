#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/bitmap.h"
#include "migration/attempt.h"
#include "migration/batch_pipeline.h"
#include "migration/bottleneck_tracker.h"
#include "migration/egress_scheduler.h"
#include "migration/log_convergence.h"
#include "migration/mapping_fence.h"
#include "migration/session_transfer.h"
#include "migration/state_transfer.h"

namespace cutover {

class PrecopyListener {
 public:
  virtual ~PrecopyListener() = default;

  // Neither of these may start a round or destroy the Precopy.
  virtual void OnFirstBatch() = 0;
  virtual void OnFirstRoundSent() = 0;

  // The destination has acknowledged the whole round, or a batch has failed.
  virtual void OnRoundEnded(const absl::Status& status) = 0;
};

// What a round carries, besides the pages that the guest has dirtied.
enum class RoundContent : uint8_t {
  kEveryPage,        // The first round.
  kPagesAndTables,   // The pages that peers have written to, and changes to tables and streams.
  kWritesAndTables,  // Those changes, and only the bytes that peers have written.
  kInlinePages,      // Like kWritesAndTables, with no batch: some guest pages are in the state.
  kMappedPages,      // Like kPagesAndTables, and the pages that the MappingFence exports.
};

// Copies a VM's memory and tables in rounds. A round starts only when the last is acknowledged, and
// holds each page once, so no copy of a page can overtake another.
class Precopy final : private PageSource, private BatchPipeline::Source {
 public:
  // Starts the VM's dirty logs. They stay on until the caller stops them.
  Precopy(const Attempt& attempt, Vm& vm, StateSender& state_sender, PrecopyListener& listener,
          TimePoint rank);
  Precopy(const Precopy&) = delete;
  Precopy& operator=(const Precopy&) = delete;
  ~Precopy() override;

  // The first round sends every page but those that the guest has already dirtied again: hot pages
  // would only be sent twice. Tables that take several exports then go first, in rounds without
  // memory.
  void StartRound(RoundContent content);
  void OnStateAcknowledged();
  void LimitResults(const RoundResult& round) { log_convergence_.LimitResults(round); }

  bool ClearLinkForHandoff() { return attempt_.GetContext().scheduler.ClearLinkForHandoff(*this); }

  bool IsInRound() const { return is_in_round_; }
  bool HasSentAllPages() const { return is_sweep_done_ && pipeline_.GetQueuedPageCount() == 0; }
  bool HasSentTables() const { return has_sent_tables_; }
  uint32_t GetRoundCount() const { return round_count_; }
  uint64_t GetWireBytes() const { return wire_bytes_; }
  const BottleneckTracker& GetBottlenecks() const { return bottlenecks_; }
  uint64_t GetRemainingBytes() const;

  // The pages in the last round, and the time from its first batch to its end.
  uint64_t GetRoundPageBytes() const { return round_page_bytes_; }
  Duration GetRoundDuration() const { return round_duration_; }

  MappingFence& GetMappingFence() { return *mapping_fence_; }
  // Starts a round if none is in flight and the fence requests one. Returns whether it did.
  bool StartMappingRound(bool is_pause_due);

  // All that has changed since the last round. The VM must be paused, and HasSentTables() true.
  wire::VmState ExportFinal();
  uint64_t GetUnexportedSessionBytes() const {
    return sessions_.GetUnexportedBytes(vm_.GetSessions());
  }

 private:
  bool HasPages() const override;
  bool IsUrgent() const override { return is_urgent_; }
  bool IsGuestPaused() const override { return vm_.IsPaused(); }
  PageBatch TakeBatch(uint32_t max_pages) override;
  void OnBatchEnded(const absl::StatusOr<uint64_t>& wire_bytes) override;
  void OnBottleneck(v1::Bottleneck bottleneck, TimePoint now) override {
    bottlenecks_.SetCurrent(bottleneck, now);
  }
  std::optional<PageBatch> SweepBatch(uint32_t max_pages) override;
  bool IsWritableByPeer(PageIndex page) const override {
    return vm_.GetDomain().IsWritableByPeer(page);
  }

  PageIndex FindNextPage(PageIndex start) const;
  void EndMeteredBatch(uint64_t wire_bytes);
  // Returns the exported bytes.
  ByteSpan ExportExtent(const Extent& extent, wire::VmState& state);
  void ExportGuestPages(uint64_t max_bytes, wire::VmState& state);
  void ExportMappedPages(wire::VmState& state);
  void ExportPeerWrites(uint64_t max_bytes, wire::VmState& state);
  void EndRoundIfAcknowledged();
  TrackedMemory& GetMemory() const { return vm_.GetDomain().GetMemory(); }
  DirtyLog& GetDirtyLog() const { return GetMemory().GetDirtyLog(); }

  const Attempt& attempt_;
  Vm& vm_;
  StateSender& state_sender_;
  SessionSender sessions_;
  PrecopyListener& listener_;
  PageIndex page_count_;
  std::unique_ptr<MappingFence> mapping_fence_ = CreateMappingFence(attempt_, vm_);
  LogConvergence log_convergence_{attempt_, vm_.GetDomain()};
  BatchPipeline pipeline_;

  uint32_t round_count_ = 0;
  RoundContent content_ = RoundContent::kEveryPage;
  bool is_in_round_ = false;
  bool is_sweep_done_ = true;
  bool is_urgent_ = false;
  bool has_sent_tables_ = false;
  uint32_t urgent_batch_pages_ = 0;
  PageIndex cursor_ = 0;
  uint32_t batches_in_flight_ = 0;
  // The sizes of the first round's batches in flight.
  std::deque<uint64_t> metered_batch_bytes_;
  // Pages with bytes in this round's state, which could arrive after a newer copy of the page.
  Bitmap pages_in_state_;

  uint64_t wire_bytes_ = 0;
  BottleneckTracker bottlenecks_;
  uint64_t round_page_bytes_ = 0;
  TimePoint round_start_;
  Duration round_duration_{};
};

}  // namespace cutover
