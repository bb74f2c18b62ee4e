#pragma once

#include <vector>

#include "migration/attempt.h"

namespace cutover {

// The peers' side of PREPARE and of an introduction: connects to the destination, and tells the
// source whether it answered.
class PrepareResponder {
 public:
  explicit PrepareResponder(MigrationContext& context);

  void OnPrepare(const Link& from, const wire::Announcement& prepare);
  // Call after a packet has arrived, which may be the destination's answer.
  void OnPacket() {
    if (!pending_.empty()) Reply();
  }

 private:
  struct Pending {
    HostRef source;
    HostRef destination;
    TimePoint start;
    wire::PeerReply reply;
  };

  void Reply();

  MigrationContext& context_;
  std::vector<Pending> pending_;
  Timer probe_timer_;
};

}  // namespace cutover
