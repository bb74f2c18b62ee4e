#pragma once

#include <utility>
#include <vector>

#include "migration/peer_broadcast.h"

namespace cutover {

// The wait before the seal of CutMode::kAligned: each peer fences and names its last operation, and
// the source applies them all.
class AlignedCut {
 public:
  // Sends the markers.
  AlignedCut(const Attempt& attempt, const Endpoint& endpoint);

  void OnMarkerReply(const wire::PeerReply& reply);
  bool IsAligned() const;
  const PeerBroadcast& GetMarkers() const { return markers_; }

 private:
  const MigrationContext& context_;
  const Endpoint& endpoint_;
  PeerBroadcast markers_;
  std::vector<std::pair<VmId, Sequence>> last_sequences_;
  TimePoint last_reply_;
};

}  // namespace cutover
