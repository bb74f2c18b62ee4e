#pragma once

#include <cstdint>

namespace cutover {

// Each value but kNone breaks one safety rule, to prove that the checkers notice. Only the testbed
// sets it. Compare it through IsMutated, so that the broken code is not compiled into cutoverd.
enum class Mutation : uint8_t {
  kNone,
  // Streams and ports.
  kAcknowledgeFromSendLog,
  kNoDeduplication,
  kApplyOutOfOrder,
  kForgetResults,
  kOmitSendLog,
  kNoResendOnResume,
  kAcceptStaleRoute,
  kIgnoreGeneration,
  kBindResultOverridesClose,
  kCloseClearsPending,
  kDirectMappingOvertakesStream,
  // Pre-copy and the cut.
  kNoPeerDirtyLog,
  kNoDirectMappingFence,
  kNoDirectMappingResend,
  kPageInFlightTwice,
  kSealWithPagesInFlight,
  kOmitPendingBits,
  kApplyAfterSeal,
  kAcknowledgeUnforwardedFrames,
  kNoDestinationMarker,
  // The handoff.
  kAbortWithoutDirectory,
  kCommitWithoutDirectory,
  kReleaseWhileAborting,
  kRejectAfterReady,
  kRejectForPredecessor,
  kNoOutputGate,
  kFreeCopyOnRelease,
  kReclaimWithoutFence,
  kConfirmWhileReclaiming,
  kNoReclaim,
  kUnknownResultIsSuccess,
  kAnswerBeforeRecord,
  // State that a host has forgotten.
  kTrustForgottenAttempts,
  kTrustForgottenPeers,
  kRunForgottenCalls,
  // Answers to operators.
  kAnswerBeforeHostsConfirm,
  kTrustAppliedCordon,
  kIgnoreLossesAfterMove,
  // A directory that was restored from a backup.
  kAttachWithoutVoucher,
  kActWithoutStreamCheck,
  kDecideWithOneClaim,
  kAbortWithOneClaim,
  kCommitWithOneClaim,
  kReclaimWithOneClaim,
  kTrustOldAbort,
  kKeepOldCommit,
  kDiscardWithoutClaim,
  kAcceptOldFinal,
  kReportBeforeClaim,
  kLostWhileRecovering,
  kLostOnlyIfFenced,
  kActWithoutVotes,
  kTakeOverWithoutVotes,
  kNoRecordRepair,
  kForgetNamesakes,
  kTrustRestoredHostRecord,
  // Rare faults that later traffic hides. A scenario sets them with the tuning key `mutation`.
  kDropNotifications,
  kWrongMapCount,
  // Pages that are sent in part.
  kKeepBlockHashes,
  // Listening ports, and reports of changed ones.
  kOmitConnections,
  kOmitPortChanges,
  // Forwarded and staged writes.
  kStateBesideBatch,
  kBatchBesideState,
  kIgnoreWriteDigest,
  kIgnoreMissingWrites,
  kReferenceKeepsBlockHashes,
  kCutBeforeAnswer,
  kCount,
  // It breaks no safety rule, so the swarm does not draw it. Retries keep their shortest intervals
  // and all handshakes start at once, which collapses an overloaded fleet.
  kNoBackoff,
};

// These have internal linkage, because their definitions differ between the objects of one program.
#ifdef CUTOVER_OMIT_MUTATIONS
static constexpr bool kHasMutations = false;
#else
static constexpr bool kHasMutations = true;
#endif

static constexpr bool IsMutated(Mutation active, Mutation mutation) {
  return kHasMutations && active == mutation;
}

}  // namespace cutover
