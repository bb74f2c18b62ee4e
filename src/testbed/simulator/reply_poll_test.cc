// When a host asks its loop to poll for a reply. All times are virtual.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class ReplyPollTest : public testing::Test, protected Testbed {
 protected:
  ReplyPollTest() : Testbed(CreateWorldOptions(4)) {}

  bool IsPolling(uint32_t host_index) {
    return GetHost(host_index).GetCore().GetReplyPollEnd() > GetHost(host_index).GetProcess().Now();
  }
};

TEST_F(ReplyPollTest, OnlyTheTwoSidesOfAHandoffPollAndOnlyDuringIt) {
  const auto migration = StartMigration(CreateVm(kSource), kDestination);
  EXPECT_FALSE(IsPolling(kSource));
  RunUntilPhase(MigrationPhase::kCut);
  EXPECT_TRUE(IsPolling(kSource));
  RunUntilPhase(MigrationPhase::kResumed);
  EXPECT_TRUE(IsPolling(kDestination));
  EXPECT_FALSE(IsPolling(kSpareHost));

  EXPECT_THAT(Await(migration), IsCompleted());
  GetWorld().RunFor(MigrationOptions().reply_poll_time);
  EXPECT_FALSE(IsPolling(kSource));
  EXPECT_FALSE(IsPolling(kDestination));
}

}  // namespace
}  // namespace cutover::simulator
