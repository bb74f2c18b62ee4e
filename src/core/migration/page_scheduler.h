#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <tuple>

#include "base/timer.h"
#include "channel/link.h"
#include "migration/migration_options.h"
#include "migration/page_transport.h"
#include "migration/page_window.h"

namespace cutover {

// One attempt's supply of pages.
class PageSource {
 public:
  virtual ~PageSource() = default;

  virtual bool HasPages() const = 0;
  // True if the next batch is part of a short round, which does not wait for the window.
  virtual bool IsUrgent() const = 0;
  virtual bool IsGuestPaused() const = 0;
  // Nullopt if there is nothing to send now.
  virtual std::optional<PageBatch> TakeBatch(uint32_t max_pages) = 0;
  virtual void OnBatchEnded(const absl::StatusOr<uint64_t>& wire_bytes) = 0;
};

// Shares a host's link among its migrations: the oldest gets all that it can use, and the rest fill
// the gaps. A guest then has the least time to dirty its pages, and cuts are spread over the drain.
// While the destinations of the main window take less than the host's bandwidth cap, spare windows
// give the rest to other destinations (journal/pre-copy.md).
class PageScheduler {
 public:
  PageScheduler(TimerQueue& timers, PageTransport& transport, LinkTable& links,
                const MigrationOptions& options);

  // The largest round that is bound by latency, and so goes ahead of other batches.
  uint64_t GetMaxUrgentBytes() const;

  // A lower `rank` is served first.
  void Add(PageSource& source, AttemptId attempt, const HostRef& destination, TimePoint rank);
  // From now on `source` precedes the attempts that are still in their first round.
  void OnFirstRoundEnded(const PageSource& source);
  // No call reaches `source` afterwards.
  void Remove(const PageSource& source);

  // Sends what the window allows. Call it when a source has gained pages.
  void Dispatch();

 private:
  static constexpr size_t kMainWindow = 0;
  // Bounds how many attempts share the link if the cap is above what the link can carry.
  static constexpr size_t kWindowCount = 3;

  struct Flow {
    PageSource* source;
    AttemptId attempt;
    HostRef destination;
    TimePoint rank;
    bool is_in_first_round = true;
    std::array<uint64_t, kWindowCount> bytes_in_flight{};
    TimePoint last_progress;

    bool HasBytesInFlight() const { return bytes_in_flight != decltype(bytes_in_flight){}; }
    bool Precedes(const Flow& other) const {
      return std::tie(is_in_first_round, rank) < std::tie(other.is_in_first_round, other.rank);
    }
  };

  struct SentBatch {
    uint64_t size_bytes;
    TimePoint time;
    bool is_urgent;
    size_t window_index;
  };

  bool IsStalled(const Flow& flow, TimePoint now) const;
  uint64_t CountBytesInFlight(size_t window_index, TimePoint now) const;
  void FillMainWindow(TimePoint now);
  void FillSpareWindow(size_t window_index, TimePoint now);
  bool SendBatch(Flow& flow, size_t window_index, TimePoint now);
  void OnBatchEnded(Flow& flow, const SentBatch& batch, const absl::StatusOr<uint64_t>& result);

  TimerQueue& timers_;
  PageTransport& transport_;
  LinkTable& links_;
  uint32_t max_batch_pages_;
  LinkSharing sharing_;
  std::list<Flow> flows_;
  std::array<PageWindow, kWindowCount> windows_;
  std::array<bool, kWindowCount> is_window_full_{};
  Timer dispatch_timer_;
};

}  // namespace cutover
