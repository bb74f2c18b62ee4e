#include "fuzz/corrupted_run.h"

#include <gtest/gtest.h>

#include "fuzz/state_editor.h"

namespace cutover::fuzz {
namespace {

// If this fails, the fuzzers no longer reach the code that they are meant to test.
TEST(CorruptedRunTest, WithoutEditsBothMigrationsCompleteAndEveryPacketCanBeATarget) {
  const EditList no_edits({});
  StateEditor editor(no_edits);
  size_t packet_count = 0;
  const size_t completed_count = RunWithCorruptedPackets([&](std::string& packet) {
    ++packet_count;
    editor.EditPacket(packet);
    return true;
  });
  EXPECT_EQ(completed_count, 2);
  EXPECT_EQ(editor.GetFinalCount(), 2);
  EXPECT_LE(packet_count, UINT8_MAX);
}

TEST(CorruptedRunTest, WithoutEditsStagedWritesAreAppliedAndEachOfTheirPacketsCanBeATarget) {
  size_t packet_count = 0;
  EXPECT_GT(
      RunWithCorruptedStagedWrites([&](std::string& /*packet*/) { return ++packet_count > 0; }), 0);
  EXPECT_LE(packet_count, UINT8_MAX);
}

}  // namespace
}  // namespace cutover::fuzz
