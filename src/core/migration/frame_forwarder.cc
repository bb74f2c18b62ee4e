#include "migration/frame_forwarder.h"

#include <string>
#include <utility>

namespace cutover {

Endpoint::FrameTap CreateFrameForwarder(const Attempt& attempt) {
  return [&attempt, frame_count = uint64_t{0}](const Link& from, ByteSpan body) mutable {
    wire::AttemptMessage message;
    message.set_kind(wire::AttemptMessage::FORWARD);
    message.set_forward_sequence(++frame_count);
    *message.mutable_forwarded_from() = from.GetHost().ToProto();
    message.set_data(std::string(AsText(body)));
    // A frame that is left out is like one that is lost: its sender repeats it after the marker.
    if (message.ByteSizeLong() <= kMaxAttemptMessageBytes) {
      attempt.Send(std::move(message), Urgency::kUrgent);
    }
  };
}

}  // namespace cutover
