#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cutover/internal/wire.pb.h"

namespace cutover {

// A source of version 0.5.0 sends each large reply once, and its session only names it.
class ReplyReceiver {
 public:
  // Takes the replies out of `state`, and puts them into its changed sessions. Returns false if one
  // of those names a reply that has not arrived.
  bool Import(wire::VmState& state);

 private:
  bool RestoreReply(wire::GuestSessions::Session& session) const;

  // By client id and sequence.
  std::map<std::pair<uint64_t, uint64_t>, v1::GuestReply> replies_;
};

}  // namespace cutover
