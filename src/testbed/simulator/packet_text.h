#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "channel/frame.h"
#include "cutover/internal/wire.pb.h"

namespace cutover::simulator {

// The frames of a packet. Stream frames refer to its bytes.
struct DecodedPacket {
  std::vector<wire::Control> controls;
  std::vector<StreamFrame> stream_frames;

  bool Contains(wire::AttemptMessage::Kind kind) const;
  bool Contains(wire::Control::MessageCase message) const;
};

// `packet` is from a host, so it is well formed.
DecodedPacket DecodePacket(ByteSpan packet);

// The frames of a packet, on one line.
std::string DescribePacket(ByteSpan packet);

}  // namespace cutover::simulator
