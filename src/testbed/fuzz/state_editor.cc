#include "fuzz/state_editor.h"

#include "base/check.h"
#include "channel/frame.h"
#include "cutover/internal/wire.pb.h"

namespace cutover::fuzz {

bool StateEditor::EditPacket(std::string& packet) {
  std::string edited;
  bool has_edited = false;
  for (ByteReader reader(AsBytes(packet)); !reader.IsEmpty();) {
    FramePrefix prefix;
    ByteSpan original_body;
    CUTOVER_CHECK(reader.Read(prefix) && reader.ReadBytes(prefix.body_bytes, original_body));
    std::string body(AsText(original_body));
    if (prefix.kind == FrameKind::kControl) has_edited |= EditControlBody(body);
    prefix.body_bytes = static_cast<uint16_t>(body.size());
    AppendRecord(edited, prefix);
    edited += body;
  }
  packet = std::move(edited);
  return has_edited;
}

bool StateEditor::EditControlBody(std::string& body) {
  wire::Control control;
  wire::VmState state;
  CUTOVER_CHECK(control.ParseFromString(body));
  const wire::AttemptMessage& chunk = control.to_destination();
  if (chunk.kind() != wire::AttemptMessage::STATE_CHUNK ||
      chunk.state_bytes() != chunk.data().size() || !state.ParseFromString(chunk.data())) {
    return false;
  }
  final_count_ += state.is_final() ? 1 : 0;

  bool has_edited = false;
  for (std::string* table :
       {state.mutable_ports(), state.mutable_grants(), state.mutable_mappings(),
        state.mutable_rebinds(), state.mutable_streams(), state.mutable_memory(),
        state.mutable_vcpu(), state.mutable_events(), state.mutable_references()}) {
    has_edited |= edits_.Apply(next_target_++, *table);
  }
  std::string data = state.SerializeAsString();
  has_edited |= edits_.Apply(next_target_++, data);
  control.mutable_to_destination()->set_state_bytes(static_cast<uint32_t>(data.size()));
  control.mutable_to_destination()->set_data(std::move(data));
  body = control.SerializeAsString();
  return has_edited;
}

}  // namespace cutover::fuzz
