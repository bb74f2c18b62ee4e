#include "hypervisor/port_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr VmId kOwner{1};
constexpr VmId kRemote{2};
constexpr PortNumber kRemotePort = 9;

std::vector<PortNumber> TakePending(PortTable& table) {
  std::vector<PortNumber> ports;
  table.TakePending(ports);
  return ports;
}

class PortTableTest : public testing::Test {
 protected:
  // Offers a port, which kRemote binds.
  Binding AcceptBinding(PortGeneration generation = 10) {
    const Binding binding{table_.Allocate(kRemote), kRemote, generation};
    EXPECT_EQ(table_.AcceptBind(binding, kRemotePort), ResultCode::kOk);
    return binding;
  }

  // Binds a new port to kRemote, whose result has not yet arrived.
  Binding StartBinding() {
    const PortNumber port = table_.Allocate(kRemote);
    return {port, kRemote, table_.StartBind(port, kRemote, kRemotePort)};
  }

  PortTable table_{kOwner, Mutation::kNone};
};

TEST_F(PortTableTest, BindNeedsAPortThatIsUnboundAndOfferedToTheCaller) {
  const PortNumber port = table_.Allocate(kRemote);
  EXPECT_EQ(table_.AcceptBind({port, VmId{3}, 1}, 1), ResultCode::kPortNotOffered);
  EXPECT_EQ(table_.AcceptBind({port + 1, kRemote, 1}, 1), ResultCode::kPortNotOffered);
  EXPECT_EQ(table_.AcceptBind({port, kRemote, 1}, 1), ResultCode::kOk);
  EXPECT_EQ(table_.AcceptBind({port, kRemote, 2}, 1), ResultCode::kPortNotOffered);
  EXPECT_EQ(table_.GetStatus(port).bind_count, 1);
}

TEST_F(PortTableTest, NotificationsCoalesceAndAMaskedPortStaysPending) {
  const Binding binding = AcceptBinding();
  table_.SetMasked(binding.port, true);
  table_.AcceptNotify(binding);
  table_.AcceptNotify(binding);
  EXPECT_FALSE(table_.TakeInterrupt());
  EXPECT_THAT(TakePending(table_), IsEmpty());

  table_.SetMasked(binding.port, false);
  EXPECT_TRUE(table_.TakeInterrupt());
  EXPECT_THAT(TakePending(table_), ElementsAre(binding.port));
  EXPECT_THAT(TakePending(table_), IsEmpty());
}

TEST_F(PortTableTest, CountOfCoalescedNotificationsIsExactUntilItSaturates) {
  constexpr uint32_t kMaxCount = 255 * 255;
  const Binding binding = AcceptBinding();
  for (int round = 0; round < 2; ++round) {
    for (uint32_t count = 1; count < kMaxCount + 300; ++count) {
      table_.AcceptNotify(binding);
      ASSERT_EQ(table_.GetStatus(binding.port).notify_count,
                count < kMaxCount ? count : UINT32_MAX);
    }
    EXPECT_THAT(TakePending(table_), ElementsAre(binding.port));
  }
}

TEST_F(PortTableTest, CloseByTheOtherEndKeepsThePendingBit) {
  const Binding binding = AcceptBinding();
  table_.AcceptNotify(binding);
  table_.AcceptClose(binding);
  EXPECT_EQ(table_.GetStatus(binding.port).state, PortState::kUnbound);
  EXPECT_THAT(TakePending(table_), ElementsAre(binding.port));
}

TEST_F(PortTableTest, OperationsOfAnEarlierGenerationDoNotReachAReusedPort) {
  const Binding earlier = AcceptBinding(10);
  table_.Free(earlier.port);
  ASSERT_EQ(AcceptBinding(12).port, earlier.port);
  EXPECT_EQ(table_.AcceptNotify(earlier), ResultCode::kPortNotBound);
  table_.AcceptClose(earlier);
  EXPECT_EQ(table_.GetStatus(earlier.port).state, PortState::kBound);
  EXPECT_THAT(TakePending(table_), IsEmpty());
}

TEST_F(PortTableTest, CloseThatOvertakesTheResultOfABindStands) {
  const Binding binding = StartBinding();
  table_.AcceptClose(binding);
  table_.FinishBind(binding, /*is_accepted=*/true);
  EXPECT_EQ(table_.GetStatus(binding.port).state, PortState::kUnbound);
  EXPECT_EQ(table_.GetStatus(binding.port).bind_count, 1);
}

TEST_F(PortTableTest, RefusedBindFreesThePort) {
  const Binding binding = StartBinding();
  table_.FinishBind(binding, /*is_accepted=*/false);
  EXPECT_EQ(table_.GetStatus(binding.port).state, PortState::kFree);
}

TEST_F(PortTableTest, CopyFollowsTheExportsAndNeverRepeatsAGeneration) {
  const Binding notified = AcceptBinding();
  const Binding freed = StartBinding();
  PortTable copy(kOwner, Mutation::kNone);
  const auto copy_changes = [&] {
    std::string changes;
    table_.ExportChanges(changes);
    EXPECT_TRUE(copy.ImportChanges(AsBytes(changes)));
  };
  table_.StartTracking();
  copy_changes();
  EXPECT_EQ(table_.GetChangedBytes(), 0);
  table_.AcceptNotify(notified);
  table_.Free(freed.port);
  copy_changes();

  EXPECT_THAT(TakePending(copy), ElementsAre(notified.port));
  EXPECT_EQ(copy.Allocate(kRemote), freed.port);
  EXPECT_NE(copy.StartBind(freed.port, kRemote, kRemotePort), freed.generation);
}

TEST_F(PortTableTest, ImportRefusesAPortNumberOutOfRange) {
  for (const PortNumber port : {0U, kMaxTableIndex + 1}) {
    std::string changes;
    AppendRecord(changes, uint32_t{0});
    AppendRecord(changes, port);
    AppendRecord(changes, Port{});
    EXPECT_FALSE(table_.ImportChanges(AsBytes(changes))) << port;
  }
}

}  // namespace
}  // namespace cutover
