#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/timer.h"
#include "channel/link.h"
#include "congestion/rate_controller.h"
#include "congestion/token_bucket.h"
#include "cutover/v1/types.pb.h"
#include "migration/bottleneck_tracker.h"
#include "migration/flow_order.h"
#include "migration/migration_options.h"
#include "migration/page_regulator.h"
#include "migration/page_transport.h"
#include "migration/queue_locator.h"

namespace cutover {

// One attempt's supply of pages.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // True if TakeBatch may be called.
  virtual bool HasPages() const = 0;
  // True if the next batch is part of a short round, which is sent like VM state.
  virtual bool IsUrgent() const = 0;
  virtual bool IsGuestPaused() const = 0;
  // After that, only pages that are being written follow, of which few are zero.
  virtual bool HasSentColdPages() const = 0;
  virtual PageBatch TakeBatch(uint32_t max_pages) = 0;
  // Batches end in any order. `first_page` says which one has.
  virtual void OnBatchEnded(PageIndex first_page, const absl::StatusOr<uint64_t>& wire_bytes) = 0;
  // For operators: what the next batch waits on from now on.
  virtual void OnBottleneck(v1::Bottleneck bottleneck, TimePoint now) = 0;
};

// Decides when a host's migrations send, so that they form no queue for its channels to wait in
// (journal/page-pacing.md). In order of priority:
//
// 1. Handoff messages and the data of a paused guest never wait, and paced pages wait for them.
// 2. Channels do not pass through here. Probes on their path set the rates of the rest.
// 3. VM state and short rounds leave in bursts, within the rates.
// 4. Pages are paced, and get what remains. The oldest attempt takes all that its path carries, so
//    that its guest has the least time to dirty pages, and other destinations get the rest. Only a
//    path that is far slower than the host goes ahead of it.
//
// There is a rate for each destination and one for the host. A queue on all probed paths is on the
// host's link or uplink, and any further delay is that path's own.
class EgressScheduler {
 public:
  EgressScheduler(const ChannelContext& context, PageTransport& transport, LinkTable& links,
                  const MigrationOptions& options);

  // The largest round that is bound by latency, and so goes ahead of other batches.
  uint64_t GetMaxUrgentBytes(const HostRef& destination);
  // The bytes per second that the path takes without a queue, whatever the bandwidth limit is.
  double GetUncappedRate(const HostRef& destination);

  // A lower `rank` is served first.
  void Add(PageSource& source, AttemptId attempt, const HostRef& destination, TimePoint rank);
  // From now on `source` precedes the attempts that are still in their first round.
  void OnFirstRoundEnded(const PageSource& source);
  // No call reaches `source` afterwards.
  void Remove(const PageSource& source);

  // The rate that a drain's deadline needs, in bytes per second, or 0.
  void SetRequiredRate(double rate) { required_rate_ = rate; }
  // See RateController::SetWeight.
  void SetWeight(double weight) { weight_ = weight; }
  // The bytes on the wire of all acknowledged batches.
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // The bytes on the wire for each byte of the non-zero pages that were lately sent a first time.
  double GetCompressedFraction() const { return compressed_fraction_; }
  // That of the attempt's path, since a short attempt shows little by itself.
  // BOTTLENECK_UNSPECIFIED until the attempt has sent a batch.
  v1::Bottleneck GetRecentBottleneck(AttemptId attempt) const;

  // Sends what the rates allow. Call it when a source has gained pages.
  void Dispatch();

  // Call it while `source` is about to cut. Paced pages then wait until Remove, or a timeout, so
  // that the handoff has an empty link. Returns false while earlier pages are still on their way.
  bool ClearLinkForHandoff(const PageSource& source);

  // The earliest time for further state of a running guest.
  TimePoint GetStateSendTime(const HostRef& destination);
  // The same for a continuous stream of states, which may run only `burst_time` ahead of the rate.
  TimePoint GetStateSendTime(const HostRef& destination, Duration burst_time);
  // State waits for that time. The rates then follow the path, as they do for pages.
  void OnStateDelayed(const HostRef& destination);
  void OnStateSent(const HostRef& destination, uint64_t size_bytes);

 private:
  // The host's link, or the rest of the path to one destination.
  struct Bottleneck {
    explicit Bottleneck(Duration round_trip) : controller(round_trip) {}

    void Advance(TimePoint now, double max_rate, Duration lateness);
    void AddSentBytes(double size_bytes, bool is_burst);

    RateController controller;
    TokenBucket all_bytes;
    TokenBucket burst_bytes;
    TimePoint last_use_time;
    // When the latest probe that it has dropped was sent.
    TimePoint loss_time = TimePoint::min();
  };

  struct Path : Bottleneck {
    Path(HostRef host, Duration round_trip)
        : Bottleneck(round_trip), destination(std::move(host)) {}

    HostRef destination;
    uint32_t flow_count = 0;
    uint64_t bytes_in_flight = 0;
    // Acknowledged while the probes showed no queue.
    uint64_t unqueued_bytes = 0;
    TimePoint last_progress_time;
    // The probes have had no gap since then.
    TimePoint first_probe_time;
    // Of the latest probe whose result has been used.
    TimePoint last_result_time;
    // Of the latest lost probe that has been attributed to a bottleneck.
    TimePoint seen_loss_time = TimePoint::min();
    BottleneckTracker bottlenecks;
  };

  struct Flow {
    PageSource* source;
    AttemptId attempt;
    HostRef destination;
    Path* path;
    FlowPriority priority;
    // Estimates of the size on the wire, where a zero page takes almost none.
    uint64_t bytes_in_flight = 0;
    double cold_wire_fraction = 1;
    double hot_wire_fraction = 1;
    // The interval for which its handoff holds back the host's paced pages.
    TimePoint hold_start = kNever;
    TimePoint hold_end = TimePoint::min();
    bool has_sent_batch = false;

    bool Precedes(const Flow& other) const { return priority < other.priority; }
  };

  struct SentBatch {
    PageIndex first_page;
    uint64_t page_bytes;
    uint64_t estimated_bytes;
    bool is_compressed;
    // The flow's estimate that it was sized by.
    double* wire_fraction;
  };

  void SetPriority(Flow& flow, FlowPriority priority);
  Path& GetPath(const HostRef& destination);
  const QueueEstimator& GetEstimator(const Path& path);
  double GetHostRate() const;
  double GetRate(const Path& path) const;
  bool IsSlow(const Path& path) const;
  bool IsRateDoubling(const Path& path) const;
  uint64_t GetBatchBytes(const Path& path) const;
  Duration GetWindowTime(const Path& path);
  void AdvanceBuckets(Path& path, TimePoint now);
  bool MayTakeQueueForBase(const Path& path);
  TimePoint GetBurstTime(const Path& path) const;
  TimePoint GetHoldEnd() const;
  void SkipLateness(TimePoint now);
  void ReportLocalDelays(TimePoint now);
  // `send_time` is the result of ServeFlow.
  v1::Bottleneck FindBottleneck(const Flow& flow, TimePoint send_time);

  // When the next ordinary batch may leave, or kNever if the window is full.
  TimePoint GetBatchTime(Path& path, Duration window_time);
  // Returns when the flow can send again, or kNever if that depends on an acknowledgment.
  TimePoint ServeFlow(Flow& flow, TimePoint now);
  void SendBatch(Flow& flow, bool is_burst, TimePoint now);
  void OnBatchEnded(Flow& flow, const SentBatch& batch, const absl::StatusOr<uint64_t>& result);

  void SendProbes(TimePoint now);
  // `shared` is what all probed paths show.
  void AttributeLosses(const QueueSignal& shared);
  void UpdateRates(TimePoint now);

  const ChannelContext& context_;
  PageTransport& transport_;
  LinkTable& links_;
  uint32_t max_batch_pages_;
  std::unique_ptr<FlowOrder> flow_order_;
  std::unique_ptr<PageRegulator> regulator_;
  Bottleneck host_{Duration::zero()};
  std::map<HostId, Path> paths_;
  std::list<Flow> flows_;
  // Those of the latest probes.
  std::vector<Path*> probed_paths_;
  TimePoint next_probe_time_;
  // The earliest time for which a flow waits.
  TimePoint next_send_time_ = kNever;
  // True once several paths have shown the same queue. Until then the host's rate may be one
  // path's.
  bool has_seen_shared_queue_ = false;
  QueueLocator queue_locator_{links_};
  TimePoint next_hold_time_;
  double required_rate_ = 0;
  double weight_ = 1;
  uint64_t sent_bytes_ = 0;
  double compressed_fraction_ = 1;
  // How late this host's loop has been lately.
  Duration loop_delay_{};
  // When Dispatch last ran, and when its timer is due.
  TimePoint dispatch_time_;
  TimePoint due_time_ = kNever;
  Timer dispatch_timer_;
};

}  // namespace cutover
