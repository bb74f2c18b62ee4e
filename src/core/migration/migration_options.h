#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/mutation.h"

namespace cutover {

enum class CutMode : uint8_t {
  kUnaligned,
  // Waits for every peer's reply to the marker before the seal, so the destination logs fewer
  // duplicates. Off, because one slow peer then stalls all the others; use it only to measure that
  // (journal/cut-alignment.md).
  kAligned,
  // An ordinary snapshot that ignores peers and loses their changes. It proves the checkers.
  kOneSided,
};

// Like a mutation, it is not compiled into cutoverd.
static constexpr bool IsOneSided(CutMode mode) {
  return kHasMutations && mode == CutMode::kOneSided;
}

// When the pages that same-host peers map directly are sent for the last time.
enum class DirectMappingPolicy : uint8_t {
  kFenceAtPrepare,
  // Same-host peers keep their plain stores until the pause. Off, because every mapped page is then
  // sent during the blackout; use it only to measure that (journal/direct-mappings.md).
  kResendAtCut,
  // Like kResendAtCut, but only the pages whose hash has changed since a late copy are sent again.
  // Off, because the blackout still grows with the mapped memory; use it if a same-host peer must
  // keep its plain stores until the pause (journal/direct-mappings.md).
  kHashAtCut,
};

// What becomes of the frames that reach the source after the cut (journal/late-frames.md).
enum class LateFramePolicy : uint8_t {
  // The source applies each to its copy and forwards it. The destination, once it has applied it
  // too, acknowledges it without waiting for the gate. Markers leave with RELEASE.
  kBothApply,
  // The source drops them, and its markers make the peers send their logs to the destination. It
  // forwards no bytes. Off, because it adds a round trip to the stall; use it if the link between
  // source and destination cannot carry a VM's channel traffic.
  kPeersResend,
  // The source forwards them, and they wait for the gate. Off, because it has the cost of
  // kBothApply and the stall of kPeersResend; use it only to measure that.
  kSourceForwards,
};

// How the congestion controller's decision limits pages (journal/page-pacing.md).
enum class PageControl : uint8_t {
  kPacedRate,
  // A window of unpaced batches, which needs no timers. Off, because its bursts queue ahead of the
  // channels; use it only to measure that.
  kDelayWindow,
};

// How a host shares its link among its migrations (journal/pre-copy.md).
enum class LinkSharing : uint8_t {
  kOldestFirst,
  // Every attempt makes progress. Off, because each guest then has longer to dirty its pages and
  // all cut at once; use it only to measure that.
  kEqual,
};

// Which copies of a page may be compressed. Sizes on the wire leak content (docs/security.md).
enum class CompressionPolicy : uint8_t {
  kOff,
  kFirstCopies,
  // Shrinks the later rounds too. Off, because an observer who can change a guest's input then sees
  // the effect of each change; use it where nobody can observe the network
  // (journal/page-compression.md).
  kAll,
};

// How the writes of fast peers reach the destination (journal/write-stream.md).
enum class PeerWritePolicy : uint8_t {
  // The source forwards them in a stream. While that does not keep up, peers stage them.
  kStageWhenNeeded,
  // Peers stage them from the start. Off, because it doubles every peer's egress and mostly gains
  // nothing; use it only to test staging.
  kStage,
  // They are never staged. Off, because peers that outrun the source's path are then slowed; use it
  // only to measure that.
  kForward,
  // Each round's state carries a part of them, as toward version 0.6.0. Off, because the path idles
  // between rounds; use it only to measure that.
  kInRounds,
};

// docs/protocol.md gives the timer budget.
struct MigrationOptions {
  CutMode cut_mode = CutMode::kUnaligned;
  DirectMappingPolicy direct_mapping_policy = DirectMappingPolicy::kFenceAtPrepare;
  // For an unaligned cut. The others have no late frames to forward.
  LateFramePolicy late_frame_policy = LateFramePolicy::kBothApply;
  PageControl page_control = PageControl::kPacedRate;
  LinkSharing link_sharing = LinkSharing::kOldestFirst;
  CompressionPolicy compression = CompressionPolicy::kFirstCopies;
  PeerWritePolicy peer_write_policy = PeerWritePolicy::kStageWhenNeeded;
  // A reference to a smaller write would save too little.
  uint32_t min_staged_write_bytes = 128;
  // The first round skips the pages that the guest has dirtied since the attempt began.
  bool sends_hot_pages_last = true;
  // Late rounds carry only the bytes that peers wrote, and not their whole pages.
  bool sends_peer_writes_as_ranges = true;
  // The last short rounds carry their pages as FINAL does (journal/blackout.md).
  bool sends_last_rounds_inline = true;
  // While the link has copies queued, introductions pause, the tables wait for them, and the VMs
  // that were copied meanwhile cut at intervals (journal/handshakes.md).
  bool spreads_handshakes = true;

  // The least time between the starts of a host's attempts, and so about between their cuts. It
  // binds only for VMs that are copied faster than this (journal/scheduling.md).
  Duration attempt_interval = 5ms;
  // Interval between copies of an unanswered handoff message, until a round trip is measured.
  Duration repeat_interval = 10ms;
  // The longest that either side waits for the other during the handoff before it asks the
  // directory. The timeout follows the link's round trip and jitter up to this bound.
  Duration handoff_timeout = 100ms;
  // How long after a handoff message a host with idle cores polls for the reply, and does not sleep
  // (journal/blackout.md).
  Duration reply_poll_time = 500us;
  // How long the vCPU may stay paused before the seal. Then it runs again and pre-copy continues.
  Duration pause_timeout = 40ms;
  // How long the source waits for silent peers after PREPARE.
  Duration prepare_timeout = 600ms;
  // How long either side tolerates the other's silence before the seal.
  Duration silence_timeout = 2s;
  // How long a peer may be unreachable under require_peers or an aligned cut.
  Duration peer_timeout = 5s;

  // The most memory that FINAL may carry, for one VM and for all sealed VMs of a host.
  uint64_t final_budget_bytes = uint64_t{128} << 10;
  uint64_t host_final_budget_bytes = uint64_t{512} << 10;
  // The most that a destination logs for one VM. Senders repeat the frames that it drops.
  uint64_t frame_log_bytes = uint64_t{8} << 20;
  uint32_t max_batch_pages = 512;
  // How many VMs' ended attempts a destination remembers. Once it has forgotten one, each
  // reservation costs a request to the directory.
  uint32_t max_tombstones = 16384;
};

// The choices of one migration.
struct MigrationRequest {
  // Refuse or abort if a peer stays unreachable for peer_timeout.
  bool require_peers = false;
  // Delays the callback until the directory has recorded how the attempt ended.
  bool waits_for_record = false;
};

}  // namespace cutover
