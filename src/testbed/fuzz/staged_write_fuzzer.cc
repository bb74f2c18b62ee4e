#include "fuzz/corrupted_run.h"
#include "fuzz/edit_list.h"

// An edit's target is the ordinal of a packet among those that staged writes need.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const cutover::fuzz::EditList edits({data, size});
  size_t packet_index = 0;
  cutover::fuzz::RunWithCorruptedStagedWrites(
      [&](std::string& packet) { return edits.Apply(packet_index++, packet); });
  return 0;
}
