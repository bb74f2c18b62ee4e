#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "migration/cut.h"
#include "migration/peer_broadcast.h"

namespace cutover {

// CutMode::kAligned (journal/cut-alignment.md). Before the seal, each peer fences and names its
// last operation, and the source applies them all.
class AlignedCut final : public Cut {
 public:
  // Sends the markers.
  AlignedCut(const Attempt& attempt, Vm& vm);

  void OnMarkerReply(const wire::PeerReply& reply) override;
  absl::StatusOr<bool> CheckReadiness() const override;
  void Seal() override { vm_.Seal(); }
  void OnFinalSent() override;

 private:
  const Attempt& attempt_;
  const MigrationContext& context_;
  Vm& vm_;
  // Until the seal.
  std::optional<PeerBroadcast> markers_;
  std::vector<std::pair<VmId, Sequence>> last_sequences_;
  TimePoint last_reply_;
};

}  // namespace cutover
