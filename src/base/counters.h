#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

// X(enumerator, name)
#define CUTOVER_FOR_EACH_COUNTER(X)                       \
  X(kPacketsSent, "packets_sent")                         \
  X(kPacketsReceived, "packets_received")                 \
  X(kMalformedPackets, "malformed_packets")               \
  X(kOperationsApplied, "operations_applied")             \
  X(kDuplicateOperations, "duplicate_operations")         \
  X(kSequenceGaps, "sequence_gaps")                       \
  X(kFramesReordered, "frames_reordered")                 \
  X(kRetransmissions, "retransmissions")                  \
  X(kLinkOutages, "link_outages")                         \
  X(kCongestionEvents, "congestion_events")               \
  X(kFencedFrames, "fenced_frames")                       \
  X(kRedirects, "redirects")                              \
  X(kRouteLookups, "route_lookups")                       \
  X(kSendLogFull, "send_log_full")                        \
  X(kPeersLost, "peers_lost")                             \
  X(kDirectAccesses, "direct_accesses")                   \
  X(kFramesLogged, "frames_logged")                       \
  X(kFramesAppliedByBoth, "frames_applied_by_both")       \
  X(kFrameLogFull, "frame_log_full")                      \
  X(kRepeatedMarkers, "repeated_markers")                 \
  X(kRepeatedGuestCalls, "repeated_guest_calls")          \
  X(kPrepareVetoes, "prepare_vetoes")                     \
  X(kPrepareTimeouts, "prepare_timeouts")                 \
  X(kThrottleSteps, "throttle_steps")                     \
  X(kPausesBeforeSeal, "pauses_before_seal")              \
  X(kInlineRounds, "inline_rounds")                       \
  X(kPauseTimeouts, "pause_timeouts")                     \
  X(kUnchangedMappedPages, "unchanged_mapped_pages")      \
  X(kHandoffTimeouts, "handoff_timeouts")                 \
  X(kAbortsByReject, "aborts_by_reject")                  \
  X(kAbortsByDirectory, "aborts_by_directory")            \
  X(kAbortsLostToCommit, "aborts_lost_to_commit")         \
  X(kCommitsByDirectory, "commits_by_directory")          \
  X(kGatesOpenedByDirectory, "gates_opened_by_directory") \
  X(kCopiesFreedByDirectory, "copies_freed_by_directory") \
  X(kReclaims, "reclaims")                                \
  X(kReservationsExpired, "reservations_expired")         \
  X(kTombstonesForgotten, "tombstones_forgotten")         \
  X(kStreamsForgotten, "streams_forgotten")               \
  X(kOrphanedAttempts, "orphaned_attempts")

namespace cutover {

// Events that a host counts. The daemon exports them as metrics, and the simulator reports them
// to show which rare branches its seeds reach.
enum class Counter : uint8_t {
#define CUTOVER_COUNTER_ENUMERATOR(enumerator, name) enumerator,
  CUTOVER_FOR_EACH_COUNTER(CUTOVER_COUNTER_ENUMERATOR)
#undef CUTOVER_COUNTER_ENUMERATOR
};

inline constexpr std::array kCounterNames = {
#define CUTOVER_COUNTER_NAME(enumerator, name) std::string_view(name),
    CUTOVER_FOR_EACH_COUNTER(CUTOVER_COUNTER_NAME)
#undef CUTOVER_COUNTER_NAME
};

struct Counters {
  std::array<uint64_t, kCounterNames.size()> values{};

  void Add(Counter counter, uint64_t count = 1) { values[static_cast<size_t>(counter)] += count; }
  uint64_t Get(Counter counter) const { return values[static_cast<size_t>(counter)]; }
};

}  // namespace cutover
