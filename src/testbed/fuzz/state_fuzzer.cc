#include "fuzz/corrupted_run.h"
#include "fuzz/state_editor.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const cutover::fuzz::EditList edits({data, size});
  cutover::fuzz::StateEditor editor(edits);
  cutover::fuzz::RunWithCorruptedPackets(
      [&](std::string& packet) { return editor.EditPacket(packet); });
  return 0;
}
