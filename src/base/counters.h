#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

// X(enumerator, name, help)
#define CUTOVER_FOR_EACH_COUNTER(X)                                                                \
  X(kPacketsSent, "packets_sent", "Channel packets sent to other hosts.")                          \
  X(kPacketsReceived, "packets_received", "Channel packets received from other hosts.")            \
  X(kMalformedPackets, "malformed_packets", "Packets dropped because they could not be decoded.")  \
  X(kOperationsApplied, "operations_applied", "Operations of peers applied to VMs on this host.")  \
  X(kDuplicateOperations, "duplicate_operations",                                                  \
    "Operations ignored because they had been applied.")                                           \
  X(kSequenceGaps, "sequence_gaps", "Times that a frame arrived before an earlier one.")           \
  X(kFramesReordered, "frames_reordered", "Frames applied after waiting for an earlier one.")      \
  X(kRetransmissions, "retransmissions", "Timeouts after which a stream sent operations again.")   \
  X(kLinkOutages, "link_outages", "Times that a link to another host fell silent.")                \
  X(kPageRateDecreases, "page_rate_decreases", "Reductions of the page rate because of a queue.")  \
  X(kPagesCompressed, "pages_compressed", "Pages that were sent in compressed form.")              \
  X(kCongestionEvents, "congestion_events", "Reductions of a link's congestion window.")           \
  X(kFencedFrames, "fenced_frames", "Frames dropped because their sender's epoch was stale.")      \
  X(kRedirects, "redirects", "Routes sent to hosts that asked or used a stale one.")               \
  X(kRouteLookups, "route_lookups", "Routes read from the directory.")                             \
  X(kSendLogFull, "send_log_full", "Times that a full send log blocked a guest.")                  \
  X(kPeersLost, "peers_lost", "Streams ended because the peer was lost or destroyed.")             \
  X(kDirectAccesses, "direct_accesses", "Grant accesses applied directly to a VM on this host.")   \
  X(kFramesLogged, "frames_logged", "Frames stored for a VM that had not yet arrived.")            \
  X(kFramesAppliedByBoth, "frames_applied_by_both", "Frames applied by both sides of a handoff.")  \
  X(kFrameLogFull, "frame_log_full", "Frames for an arriving VM dropped for lack of space.")       \
  X(kRepeatedMarkers, "repeated_markers",                                                          \
    "Rounds of markers repeated for peers that had not replied.")                                  \
  X(kRepeatedGuestCalls, "repeated_guest_calls",                                                   \
    "Repeated guest API calls that were not run again.")                                           \
  X(kPrepareVetoes, "prepare_vetoes",                                                              \
    "Attempts aborted as a peer could not reach the destination.")                                 \
  X(kPrepareTimeouts, "prepare_timeouts",                                                          \
    "Attempts that went on without a reply from every peer.")                                      \
  X(kThrottleSteps, "throttle_steps", "Times that a guest's dirty rate was limited.")              \
  X(kPausesBeforeSeal, "pauses_before_seal", "Pre-copy rounds sent while the guest was paused.")   \
  X(kInlineRounds, "inline_rounds", "Pre-copy rounds sent over the channel transport.")            \
  X(kStagedWritesApplied, "staged_writes_applied", "Peers' staged writes stored by reference.")    \
  X(kStagedWritesMissed, "staged_writes_missed", "References that found no staged write.")         \
  X(kPeerHolds, "peer_holds", "Times that the peers of a VM were held just before its cut.")       \
  X(kPauseTimeouts, "pause_timeouts", "Pauses ended because their round took too long.")           \
  X(kUnchangedMappedPages, "unchanged_mapped_pages",                                               \
    "Directly mapped pages not sent again at the cut.")                                            \
  X(kHandoffTimeouts, "handoff_timeouts", "Handoffs that asked the directory for a decision.")     \
  X(kAbortsByReject, "aborts_by_reject", "Handoffs aborted by the destination's refusal.")         \
  X(kAbortsByDirectory, "aborts_by_directory", "Handoffs aborted through the directory.")          \
  X(kAbortsLostToCommit, "aborts_lost_to_commit", "Aborts that lost to the destination's commit.") \
  X(kCommitsByDirectory, "commits_by_directory", "Handoffs committed through the directory.")      \
  X(kGatesOpenedByDirectory, "gates_opened_by_directory",                                          \
    "Gates opened without the source's confirmation.")                                             \
  X(kCopiesFreedByDirectory, "copies_freed_by_directory",                                          \
    "Sealed copies freed without the destination's reply.")                                        \
  X(kReclaims, "reclaims", "VMs resumed here after their destination was fenced.")                 \
  X(kReservationsExpired, "reservations_expired",                                                  \
    "Reservations freed because their source was silent.")                                         \
  X(kTakeovers, "handoff_takeovers", "Handoffs that witnesses decided for the surviving side.")    \
  X(kTombstonesForgotten, "tombstones_forgotten",                                                  \
    "Results of incoming attempts dropped to bound memory.")                                       \
  X(kDuplicatesStopped, "duplicate_vms_stopped", "Copies stopped as another host ran their VM.")   \
  X(kStreamsForgotten, "streams_forgotten", "Streams to lost or destroyed VMs freed.")             \
  X(kOrphanedAttempts, "orphaned_attempts", "Attempts ended here because their source was fenced.")

namespace cutover {

// Events that a host counts. The daemon exports them as metrics, and the simulator reports them
// to show which rare branches its seeds reach.
enum class Counter : uint8_t {
#define CUTOVER_COUNTER_ENUMERATOR(enumerator, name, help) enumerator,
  CUTOVER_FOR_EACH_COUNTER(CUTOVER_COUNTER_ENUMERATOR)
#undef CUTOVER_COUNTER_ENUMERATOR
};

inline constexpr std::array kCounterNames = {
#define CUTOVER_COUNTER_NAME(enumerator, name, help) std::string_view(name),
    CUTOVER_FOR_EACH_COUNTER(CUTOVER_COUNTER_NAME)
#undef CUTOVER_COUNTER_NAME
};

inline constexpr std::array kCounterHelpTexts = {
#define CUTOVER_COUNTER_HELP(enumerator, name, help) std::string_view(help),
    CUTOVER_FOR_EACH_COUNTER(CUTOVER_COUNTER_HELP)
#undef CUTOVER_COUNTER_HELP
};

struct Counters {
  std::array<uint64_t, kCounterNames.size()> values{};

  void Add(Counter counter, uint64_t count = 1) { values[static_cast<size_t>(counter)] += count; }
  uint64_t Get(Counter counter) const { return values[static_cast<size_t>(counter)]; }
};

}  // namespace cutover
