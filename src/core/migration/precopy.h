#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "migration/attempt.h"
#include "migration/batch_pipeline.h"
#include "migration/bottleneck_tracker.h"
#include "migration/egress_scheduler.h"
#include "migration/guest_throttle.h"
#include "migration/log_convergence.h"
#include "migration/mapping_fence.h"
#include "migration/page_sweep.h"
#include "migration/session_transfer.h"
#include "migration/write_forwarder.h"

namespace cutover {

class PrecopyListener {
 public:
  virtual ~PrecopyListener() = default;

  // Neither of these may start a round or destroy the Precopy.
  virtual void OnFirstBatch() = 0;
  // Its cold pages, that is.
  virtual void OnFirstRoundSent() = 0;

  // The destination has acknowledged the whole round, or a batch has failed.
  virtual void OnRoundEnded(const absl::Status& status) = 0;
};

// What a round carries, besides the pages that the guest has dirtied.
enum class RoundContent : uint8_t {
  kEveryPage,        // The first round.
  kPagesAndTables,   // The pages that peers have written to, and changes to tables and streams.
  kWritesAndTables,  // Those changes, and only the bytes that peers have written.
  kWritesBacklog,    // Like kWritesAndTables, while the guest's pages wait.
  kInlinePages,      // Like kWritesAndTables, with no batch: some guest pages are in the state.
  kTables,           // Only those changes.
  kMappedPages,      // Like kPagesAndTables, and the pages that the MappingFence exports.
};

// Copies a VM's memory and tables in rounds. A round starts only when the last is acknowledged.
class Precopy final : private PageSource,
                      private BatchPipeline::Source,
                      private WriteForwarder::Owner {
 public:
  // Starts the VM's dirty logs. They stay on until the caller stops them.
  Precopy(const Attempt& attempt, Vm& vm, StateSender& state_sender, PrecopyListener& listener,
          TimePoint rank);
  Precopy(const Precopy&) = delete;
  Precopy& operator=(const Precopy&) = delete;
  ~Precopy() override;

  // Tables that take several exports follow the first round, in rounds without memory.
  void StartRound(RoundContent content, uint64_t padding_bytes = 0);
  void OnStateAcknowledged(const wire::AttemptMessage& acknowledgment);
  void LimitResults(const RoundResult& round) { log_convergence_.LimitResults(round); }

  bool ClearLinkForHandoff() { return attempt_.GetContext().scheduler.ClearLinkForHandoff(*this); }

  bool IsInRound() const { return is_in_round_; }
  bool IsStateAcknowledged() const {
    return state_sender_.GetAcknowledgedSequence() >= state_sequence_;
  }
  bool HasSentAllPages() const override {
    return sweep_.GetPass() == PageSweep::Pass::kDone && pipeline_.GetQueuedPageCount() == 0;
  }
  bool HasSentColdPages() const override { return has_sent_cold_pages_; }
  bool HasSentTables() const { return has_sent_tables_; }
  uint32_t GetRoundCount() const { return round_count_; }
  uint64_t GetWireBytes() const { return wire_bytes_ + forwarder_.GetWireBytes(); }
  // The same, with a staged write at its own size.
  uint64_t GetCopiedBytes() const { return wire_bytes_ + forwarder_.GetForwardedBytes(); }
  uint64_t GetUncompressedBytes() const { return wire_bytes_ + pipeline_.GetSavedBytes(); }
  const BottleneckTracker& GetBottlenecks() const { return bottlenecks_; }
  uint64_t GetRemainingBytes() const;
  WriteForwarder& GetForwarder() { return forwarder_; }
  GuestThrottle& GetThrottle() { return throttle_; }
  const GuestThrottle& GetThrottle() const { return throttle_; }
  // The bytes per second on the wire of the fastest round; infinite if none was large enough.
  double GetPeakRate() const {
    return peak_rate_ > 0 ? peak_rate_ : std::numeric_limits<double>::infinity();
  }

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
  struct SentBatch {
    std::vector<PageIndex> pages;
    // What the PageRateMeter has been told, if these are first copies.
    std::optional<uint64_t> metered_bytes;
  };

  bool HasPages() const override;
  bool IsUrgent() const override { return is_urgent_; }
  bool IsGuestPaused() const override { return vm_.IsPaused(); }
  PageBatch TakeBatch(uint32_t max_pages) override;
  void OnBatchEnded(PageIndex first_page, const absl::StatusOr<uint64_t>& wire_bytes) override;
  void OnBottleneck(v1::Bottleneck bottleneck, TimePoint now) override {
    bottlenecks_.SetCurrent(bottleneck, now);
  }
  std::optional<PageBatch> SweepBatch(uint32_t max_pages) override;
  bool IsWritableByPeer(PageIndex page) const override {
    return vm_.GetDomain().IsWritableByPeer(page);
  }
  bool MayNetworkBeTheLimit() const override;
  const DirtyLog& CollectDirtyPages() override {
    vm_.GetHypervisor().CollectDirtyPages();
    return GetDirtyLog();
  }
  bool IsPageInFlight(PageIndex page) const override { return sweep_.IsInFlight(page); }
  void OnWritesForwarded() override { EndRoundIfAcknowledged(); }

  void ExportMemory(wire::VmState& state);
  PageSweep::Pass ChoosePass() const;
  void EndMetering(const SentBatch& batch, uint64_t wire_bytes);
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
  PageSweep sweep_{vm_.GetDomain(), attempt_.GetContext().options.sends_hot_pages_last};
  BatchPipeline pipeline_;
  PageExporter exporter_{{vm_, sweep_, pipeline_, *mapping_fence_, state_sender_},
                         attempt_.GetContext().mutation};
  WriteForwarder forwarder_{attempt_, vm_.GetDomain(), state_sender_, exporter_, *this};
  // By their first page, the skipped runs whose batch has yet to protect them.
  std::map<PageIndex, PageIndex> unprotected_run_ends_;
  GuestThrottle throttle_{attempt_.GetContext(), vm_};

  uint32_t round_count_ = 0;
  RoundContent content_ = RoundContent::kEveryPage;
  bool is_in_round_ = false;
  bool has_sent_cold_pages_ = false;
  bool is_urgent_ = false;
  bool has_sent_tables_ = false;
  uint32_t urgent_batch_pages_ = 0;
  // By their first pages.
  std::multimap<PageIndex, SentBatch> batches_in_flight_;
  // Of the round's own state.
  uint64_t state_sequence_ = 0;

  uint64_t wire_bytes_ = 0;
  BottleneckTracker bottlenecks_;
  uint64_t round_page_bytes_ = 0;
  uint64_t wire_bytes_before_round_ = 0;
  double peak_rate_ = 0;
  TimePoint round_start_;
  Duration round_duration_{};
};

}  // namespace cutover
