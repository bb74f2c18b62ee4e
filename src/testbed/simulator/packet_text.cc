#include "simulator/packet_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "simulator/violations.h"

namespace cutover::simulator {
namespace {

// In the order of OperationKind.
constexpr std::array kOperationNames = {"notify", "bind", "close", "map", "unmap", "write", "read"};

std::string DescribeStreamFrame(const StreamFrame& frame) {
  const StreamHeader& header = frame.header;
  std::string text =
      fmt::format("stream {}@{} to {} ack {}{}", header.sender, header.sender_epoch,
                  header.receiver, header.acknowledged, header.has_gap != 0 ? " gap" : "");
  ResultView result;
  for (ByteReader reader(frame.results); ReadResult(reader, result);) {
    text += fmt::format(" #{}={}", result.header.sequence,
                        GetResultName(static_cast<ResultCode>(result.header.code)));
  }
  OperationView view;
  Sequence sequence = header.first_sequence;
  for (ByteReader reader(frame.operations); ReadOperation(reader, view); ++sequence) {
    text += fmt::format(" #{}:{}({})", sequence,
                        kOperationNames.at(static_cast<size_t>(view.operation.kind)),
                        view.operation.target);
  }
  return text;
}

}  // namespace

bool DecodedPacket::Contains(wire::AttemptMessage::Kind kind) const {
  return std::ranges::any_of(controls, [kind](const wire::Control& control) {
    return control.to_source().kind() == kind || control.to_destination().kind() == kind;
  });
}

bool DecodedPacket::Contains(wire::Control::MessageCase message) const {
  return std::ranges::count(controls, message, &wire::Control::message_case) > 0;
}

DecodedPacket DecodePacket(ByteSpan packet) {
  DecodedPacket decoded;
  for (ByteReader reader(packet); !reader.IsEmpty();) {
    FrameView frame;
    CUTOVER_CHECK(ReadFrame(reader, frame));
    if (frame.kind == FrameKind::kStream) {
      decoded.stream_frames.push_back(ParseStreamFrame(frame.body).value());
    } else {
      CUTOVER_CHECK(decoded.controls.emplace_back().ParseFromArray(
          frame.body.data(), static_cast<int>(frame.body.size())));
    }
  }
  return decoded;
}

std::string DescribePacket(ByteSpan packet) {
  DecodedPacket decoded = DecodePacket(packet);
  std::vector<std::string> frames;
  for (wire::Control& control : decoded.controls) {
    if (control.has_to_destination()) {
      control.mutable_to_destination()->clear_data();
      control.mutable_to_destination()->clear_spec();
    }
    frames.push_back(control.ShortDebugString());
  }
  for (const StreamFrame& frame : decoded.stream_frames)
    frames.push_back(DescribeStreamFrame(frame));
  return fmt::format("{}", fmt::join(frames, " | "));
}

}  // namespace cutover::simulator
