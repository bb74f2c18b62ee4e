#include "drain/commands/drain_operation.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Several copies of one request, as a client that hedges or retries sends them.
class LateCopyTest : public DrainFixture {
 protected:
  // The VM has no destination, so a drain of rack 0 keeps running.
  void AddHosts(int host_count) {
    fleet_.AddRack(0, host_count);
    fleet_.CreateVms("r0h0", 1, kMiB);
  }

  template <typename Request>
  static Request AddIdentity(Request request) {
    request.set_request_id(7);
    request.set_log_segment(1);
    return request;
  }

  static Update CreateUpdate(Update::Action action) {
    Update request;
    request.set_action(action);
    return AddIdentity(request);
  }

  records::HostDirective ReadDirective(const std::string& host) {
    records::HostDirective directive;
    directive.ParseFromString(
        fleet_.GetDatabase().Get(GetDirectiveKey(host)).value_or(KeyValue()).value);
    return directive;
  }

  bool IsCordoned(const std::string& host) { return ReadDirective(host).cordon_generation() != 0; }
};

TEST_F(LateCopyTest, PauseDoesNotUndoTheResume) {
  AddHosts(1);
  const uint64_t id = StartDrain(SelectRack(0));
  const Update pause = CreateUpdate(Update::ACTION_PAUSE);
  ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, pause).ok());
  UpdateDrains(Update::ACTION_RESUME);

  EXPECT_THAT(fleet_.Call(&DrainClient::UpdateDrains, pause).value().ids(), ElementsAre(id));
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_RUNNING);
}

TEST_F(LateCopyTest, CordonWaitsForAFencedHostThatRestartsBeforeItsWrite) {
  for (int delay_ms = 0;; ++delay_ms) {
    const std::string name = "host" + std::to_string(delay_ms);
    fleet_.StartHost(name);
    fleet_.KillHost(name);
    fleet_.FenceHost(name);
    std::optional<absl::Status> result;
    fleet_.GetClient().SetCordon(CreateCordonRequest({name}, true),
                                 [&](const auto& reply) { result = reply.status(); });
    fleet_.RunFor(delay_ms * 1ms);
    const bool is_written = IsCordoned(name);
    if (!is_written) {
      records::HostRecord successor = fleet_.GetHost(name).record;
      successor.mutable_ref()->set_incarnation(successor.ref().incarnation() + 1);
      const StoreOperation put = StoreOperation::Put(GetHostKey(name), EncodeHost({successor}));
      ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());
    }
    ASSERT_TRUE(fleet_.RunUntil([&] { return result.has_value(); }));
    EXPECT_EQ(IsUnconfirmed(result.value_or(absl::OkStatus())), !is_written) << delay_ms;
    if (is_written) break;
  }
}

TEST_F(LateCopyTest, CancelWithoutLogSegmentDoesNotCancelTheNextDrain) {
  AddHosts(1);
  const uint64_t first_id = StartDrain(SelectRack(0));
  Update cancel = CreateUpdate(Update::ACTION_CANCEL);
  cancel.clear_log_segment();
  ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, cancel).ok());
  const uint64_t id = StartDrain(SelectRack(0));

  EXPECT_THAT(fleet_.Call(&DrainClient::UpdateDrains, cancel).value().ids(), ElementsAre(first_id));
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_RUNNING);
}

TEST_F(LateCopyTest, CancelThatMatchedNoDrainDoesNotCancelTheNextDrain) {
  AddHosts(1);
  const Update cancel = CreateUpdate(Update::ACTION_CANCEL);
  ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, cancel).ok());
  const uint64_t id = StartDrain(SelectRack(0));

  EXPECT_THAT(fleet_.Call(&DrainClient::UpdateDrains, cancel).value().ids(), IsEmpty());
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_RUNNING);
}

TEST_F(LateCopyTest, StartDoesNotUndoTheCancelAndUncordon) {
  AddHosts(1);
  const v1::StartDrainRequest start = AddIdentity(SelectRack(0));
  const uint64_t id = fleet_.Call(&DrainClient::StartDrain, start).value().id();
  UpdateDrains(Update::ACTION_CANCEL);
  ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, false).ok());

  const v1::StartDrainResponse reply = fleet_.Call(&DrainClient::StartDrain, start).value();
  EXPECT_EQ(reply.id(), id);
  EXPECT_FALSE(reply.was_joined());
  EXPECT_FALSE(IsCordoned("r0h0"));
}

TEST_F(LateCopyTest, CordonAndUncordonDoNotUndoEachOther) {
  AddHosts(1);
  for (const bool is_cordoned : {false, true}) {
    const auto request = AddIdentity(CreateCordonRequest({"r0h0"}, is_cordoned));
    ASSERT_TRUE(fleet_.Call(&DrainClient::SetCordon, request).ok());
    ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, !is_cordoned).ok());

    EXPECT_TRUE(fleet_.Call(&DrainClient::SetCordon, request).ok());
    EXPECT_EQ(IsCordoned("r0h0"), !is_cordoned);
  }
}

TEST_F(LateCopyTest, RefusedCordonStaysRefusedAfterTheHostRegisters) {
  AddHosts(1);
  const auto request = AddIdentity(CreateCordonRequest({"r0h0", "new"}, true));
  ASSERT_TRUE(absl::IsNotFound(fleet_.Call(&DrainClient::SetCordon, request).status()));
  fleet_.StartHost("new");

  EXPECT_TRUE(absl::IsNotFound(fleet_.Call(&DrainClient::SetCordon, request).status()));
  EXPECT_FALSE(IsCordoned("r0h0"));
}

// The slow copy reads the drains before the pause, and the directives after the resume.
TEST_F(LateCopyTest, PauseOfSeveralTransactionsDoesNotUndoTheResume) {
  AddHosts(130);
  StartDrain(SelectRack(0));
  const Update pause = CreateUpdate(Update::ACTION_PAUSE);
  TimerQueue& timers = fleet_.GetHost("r0h0").client.GetTimers();
  MemoryStore slow_store(fleet_.GetDatabase(), timers, 180ms);
  StoreClient slow_store_client(slow_store, timers, 1);
  const auto slow_client =
      DrainClient::Create({timers, slow_store_client, [this] { return fleet_.GetUnixMs(); }}, 10s);

  for (Duration delay = 10ms; delay < 1s; delay += 180ms) {
    Update request = pause;
    request.set_request_id(delay.count());
    bool has_returned = false;
    slow_client->UpdateDrains(request, [&](const auto&) { has_returned = true; });
    fleet_.RunFor(delay);
    ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, request).ok());
    UpdateDrains(Update::ACTION_RESUME);
    ASSERT_TRUE(fleet_.RunUntil([&] { return has_returned; }));
    for (const auto& [name, host] : fleet_.GetHosts()) {
      ASSERT_FALSE(ReadDirective(name).is_paused()) << name << " after " << delay / 1ms << " ms";
    }
  }
}

TEST_F(LateCopyTest, CopyOfARecordedCordonSucceedsOnlyOnceTheHostEnforcesIt) {
  AddHosts(1);
  fleet_.KillHost("r0h0");
  const auto request = AddIdentity(CreateCordonRequest({"r0h0"}, true));
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(IsUnconfirmed(fleet_.Call(&DrainClient::SetCordon, request).status()));
  }

  fleet_.StartHost("r0h0");
  EXPECT_TRUE(fleet_.Call(&DrainClient::SetCordon, request).ok());
}

// Version 0.4.0 keeps this field when it rewrites a record, so an upgraded fleet still has it.
TEST_F(LateCopyTest, DrainRecordWithRequestIdsOfVersion030IsReadAndUpdated) {
  AddHosts(1);
  const uint64_t id = StartDrain(SelectRack(0));
  // Field 5, packed, with the one id 7.
  const std::string request_ids("\x2a\x08\x07\0\0\0\0\0\0\0", 10);
  MemoryDatabase& database = fleet_.GetDatabase();
  const std::string value = database.Get(GetDrainKey(id)).value().value + request_ids;
  ASSERT_TRUE(database.Execute({.on_success = {StoreOperation::Put(GetDrainKey(id), value)}}).ok());

  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_RUNNING);
  EXPECT_THAT(UpdateDrains(Update::ACTION_CANCEL), ElementsAre(id));
}

}  // namespace
}  // namespace cutover
