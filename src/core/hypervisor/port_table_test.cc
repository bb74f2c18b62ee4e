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

TEST_F(PortTableTest, ReportsEachPortThatAPeerChangedOnce) {
  table_.EnableChangeReports();
  const Binding binding = AcceptBinding();
  const PortNumber offered = table_.Allocate(kRemote);
  table_.AcceptClose(binding);
  EXPECT_TRUE(table_.TakeInterrupt());
  EXPECT_THAT(table_.TakeChanged(), ElementsAre(binding.port));
  table_.UnbindAll(kRemote);
  table_.Free(binding.port);
  EXPECT_THAT(table_.TakeChanged(), ElementsAre(offered));
}

TEST_F(PortTableTest, CloseThatOvertakesTheResultOfABindIsReportedAfterIt) {
  table_.EnableChangeReports();
  const Binding binding = StartBinding();
  table_.AcceptClose(binding);
  table_.TakeChanged();
  table_.FinishBind(binding, /*is_accepted=*/true);
  EXPECT_THAT(table_.TakeChanged(), ElementsAre(binding.port));
}

class ListenerTest : public PortTableTest {
 protected:
  static constexpr uint32_t kBacklogPerVm = 2;

  ResultCode Connect(VmId remote, PortGeneration generation) {
    return table_.AcceptBind({listener_, remote, generation}, kRemotePort);
  }
  CallResult Accept(PortTable& table) const {
    return table.Accept(listener_, MemoryAccount::GetUnlimited());
  }

  PortNumber listener_ = table_.Listen(kBacklogPerVm, MemoryAccount::GetUnlimited());
};

TEST_F(ListenerTest, BacklogIsBoundedForEachVmAndInAll) {
  for (uint64_t id = 2; id < 2 + (ConnectionBacklog::kMaxSize / kBacklogPerVm); ++id) {
    ASSERT_EQ(Connect(VmId{id}, 1), ResultCode::kOk);
    ASSERT_EQ(Connect(VmId{id}, 2), ResultCode::kOk);
    ASSERT_EQ(Connect(VmId{id}, 3), ResultCode::kTableFull);
  }
  EXPECT_EQ(Connect(VmId{9999}, 1), ResultCode::kTableFull);
  // Otherwise the two copies of a VM in a handoff could give one bind different results.
  table_.UnbindAll(kRemote);
  EXPECT_EQ(Connect(VmId{9999}, 1), ResultCode::kTableFull);
  EXPECT_EQ(table_.GetStatus(Accept(table_).value).remote, kRemote);
  EXPECT_EQ(table_.GetStatus(Accept(table_).value).remote, VmId{3});
  EXPECT_EQ(Connect(VmId{9999}, 1), ResultCode::kOk);
}

TEST_F(ListenerTest, AcceptedPortOutlivesItsListenerAndIgnoresOtherGenerations) {
  Connect(kRemote, 10);
  EXPECT_THAT(TakePending(table_), ElementsAre(listener_));
  const PortNumber port = Accept(table_).value;
  EXPECT_EQ(Accept(table_).code, ResultCode::kWouldBlock);
  table_.Free(listener_);
  EXPECT_EQ(table_.AcceptNotify({listener_, kRemote, 12}), ResultCode::kPortNotBound);
  EXPECT_EQ(table_.AcceptNotify({listener_, VmId{3}, 10}), ResultCode::kPortNotBound);
  EXPECT_EQ(table_.AcceptNotify({listener_, kRemote, 10}), ResultCode::kOk);
  EXPECT_THAT(TakePending(table_), ElementsAre(port));
  table_.Free(port);
  EXPECT_EQ(table_.AcceptNotify({listener_, kRemote, 10}), ResultCode::kPortNotBound);
}

TEST_F(ListenerTest, ConnectionsAndTheirEventsMigrate) {
  Connect(kRemote, 10);
  const PortNumber accepted = Accept(table_).value;
  Connect(kRemote, 12);
  table_.AcceptNotify({listener_, kRemote, 12});
  table_.AcceptClose({listener_, kRemote, 12});
  TakePending(table_);
  std::string ports;
  std::string connections;
  std::string changed_ports;
  table_.StartTracking();
  table_.ExportChanges(ports);
  table_.ExportFinal(connections, changed_ports);

  PortTable copy(kOwner, Mutation::kNone);
  copy.EnableChangeReports();
  ASSERT_TRUE(copy.ImportChanges(AsBytes(ports)));
  ASSERT_TRUE(copy.ImportFinal(AsBytes(connections), AsBytes(changed_ports)));
  EXPECT_EQ(copy.AcceptNotify({listener_, kRemote, 10}), ResultCode::kOk);
  const PortNumber closed = Accept(copy).value;
  EXPECT_THAT(TakePending(copy), ElementsAre(listener_, accepted, closed));
  EXPECT_THAT(copy.TakeChanged(), ElementsAre(closed));
  EXPECT_EQ(copy.GetStatus(closed).state, PortState::kUnbound);
  EXPECT_FALSE(PortTable(kOwner, Mutation::kNone).ImportFinal(AsBytes(connections), {}));
}

}  // namespace
}  // namespace cutover
