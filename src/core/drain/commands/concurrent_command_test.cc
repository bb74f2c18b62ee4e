#include <fmt/format.h>

#include "directory/records/planning_lease.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

// Passes `pass_count` transactions on, and holds the later ones until Release.
class HoldingStore final : public KeyValueStore {
 public:
  HoldingStore(KeyValueStore& store, size_t pass_count) : store_(store), pass_count_(pass_count) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    if (pass_count_ > 0) {
      --pass_count_;
      return store_.Commit(std::move(transaction), std::move(done));
    }
    const auto handle = std::make_shared<RequestHandle>();
    held_.emplace_back([this, transaction, done, weak_handle = std::weak_ptr(handle)] {
      if (const auto live = weak_handle.lock()) *live = store_.Commit(transaction, done);
    });
    return handle;
  }
  RequestHandle Watch(std::string key, WatchCallback on_change) override {
    return store_.Watch(std::move(key), std::move(on_change));
  }

  bool IsHolding() const { return !held_.empty(); }
  void Release() {
    pass_count_ = SIZE_MAX;
    for (const auto& commit : std::exchange(held_, {})) commit();
  }

 private:
  KeyValueStore& store_;
  size_t pass_count_;
  std::vector<std::function<void()>> held_;
};

// Starts a command, and sets the flag once it has succeeded.
using StartCommand = std::function<void(DrainClient&, bool&)>;

template <typename Request, typename Reply>
StartCommand BindCommand(void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>),
                         const Request& request) {
  return [=](DrainClient& client, bool& has_succeeded) {
    (client.*method)(request, [&](const auto& reply) { has_succeeded = reply.ok(); });
  };
}

StartCommand BindDrain() {
  v1::StartDrainRequest request;
  request.add_racks(0);
  return BindCommand(&DrainClient::StartDrain, request);
}

StartCommand BindCancel() {
  v1::UpdateDrainsRequest request;
  request.set_action(v1::UpdateDrainsRequest::ACTION_CANCEL);
  return BindCommand(&DrainClient::UpdateDrains, request);
}

StartCommand BindCordon(const std::vector<std::string>& hosts, bool is_cordoned) {
  return BindCommand(&DrainClient::SetCordon, CreateCordonRequest(hosts, is_cordoned));
}

void RunCommandToEnd(FakeFleet& fleet, const StartCommand& start) {
  bool has_succeeded = false;
  start(fleet.GetClient(), has_succeeded);
  ASSERT_TRUE(fleet.RunUntil([&] { return has_succeeded; }, 5s));
}

DrainSnapshot ReadRecords(FakeFleet& fleet) {
  Transaction read;
  for (const std::string_view prefix : {kDrainKeyPrefix, kDirectiveKeyPrefix}) {
    const std::string key(prefix);
    read.on_success.push_back(StoreOperation::GetRange(key, GetPrefixEnd(key)));
  }
  std::optional<TransactionResult> result;
  const RequestHandle request = fleet.GetHost("r0h0").store.Commit(
      read, [&](const absl::StatusOr<TransactionResult>& reply) { result = reply.value(); });
  fleet.RunUntil([&] { return result.has_value(); });
  DrainSnapshot snapshot;
  for (const StoreOperationResult& range : result.value().results) {
    for (const KeyValue& entry : range.entries) EXPECT_TRUE(snapshot.AddEntry(entry).ok());
  }
  return snapshot;
}

void ExpectDrainsToMatchDirectives(DrainSnapshot& snapshot) {
  for (const auto& [id, drain] : snapshot.drains) {
    for (const auto& member : drain.record.members()) {
      EXPECT_EQ(snapshot.hosts[member.host()].IsInDrain(id),
                member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED)
          << member.host() << " in drain " << id;
    }
  }
}

struct Race {
  int host_count = 1;
  StartCommand before;
  // `whole` runs between two transactions of `interrupted`.
  StartCommand interrupted;
  StartCommand whole;
  std::function<void(DrainSnapshot&)> check = ExpectDrainsToMatchDirectives;
};

// Returns false if the interrupted command has no more than `pass_count` transactions.
bool RunInterleaving(const Race& race, size_t pass_count) {
  SCOPED_TRACE(fmt::format("interrupted after {} transactions", pass_count));
  FakeFleet fleet;
  fleet.AddRack(0, race.host_count);
  // It has no destination, so a drain keeps running.
  fleet.CreateVms("r0h0", 1, kMiB);
  if (race.before) RunCommandToEnd(fleet, race.before);

  FakeFleet::Host& host = fleet.GetHost("r0h0");
  HoldingStore store(host.store, pass_count);
  StoreClient store_client(store, host.client.GetTimers(), 2);
  const auto client = DrainClient::Create(
      {host.client.GetTimers(), store_client, [&] { return fleet.GetUnixMs(); }}, 30s);
  bool has_succeeded = false;
  race.interrupted(*client, has_succeeded);
  fleet.RunUntil([&] { return has_succeeded || store.IsHolding(); });
  if (has_succeeded) return false;
  RunCommandToEnd(fleet, race.whole);
  store.Release();
  EXPECT_TRUE(fleet.RunUntil([&] { return has_succeeded; }, 30s));

  DrainSnapshot snapshot = ReadRecords(fleet);
  race.check(snapshot);
  return true;
}

void RunAllInterleavings(const Race& race) {
  size_t pass_count = 0;
  while (RunInterleaving(race, pass_count)) ++pass_count;
  EXPECT_GE(pass_count, 4);
}

TEST(ConcurrentCommandTest, DrainDuringAnUncordon) {
  RunAllInterleavings({.interrupted = BindCordon({"r0h0"}, false), .whole = BindDrain()});
}

TEST(ConcurrentCommandTest, DrainDuringTheUncordonOfACordonedHost) {
  RunAllInterleavings({.before = BindCordon({"r0h0"}, true),
                       .interrupted = BindCordon({"r0h0"}, false),
                       .whole = BindDrain()});
}

TEST(ConcurrentCommandTest, UncordonDuringARepeatedDrain) {
  RunAllInterleavings(
      {.before = BindDrain(), .interrupted = BindDrain(), .whole = BindCordon({"r0h0"}, false)});
}

TEST(ConcurrentCommandTest, UncordonDuringADrain) {
  RunAllInterleavings({.interrupted = BindDrain(), .whole = BindCordon({"r0h0"}, false)});
}

TEST(ConcurrentCommandTest, RepeatedDrainDuringACancel) {
  RunAllInterleavings({.before = BindDrain(), .interrupted = BindCancel(), .whole = BindDrain()});
}

TEST(ConcurrentCommandTest, CancelDuringARepeatedDrain) {
  RunAllInterleavings({.before = BindDrain(), .interrupted = BindDrain(), .whole = BindCancel()});
}

TEST(ConcurrentCommandTest, UncordonDuringADrainOfSeveralTransactions) {
  RunAllInterleavings(
      {.host_count = 130, .interrupted = BindDrain(), .whole = BindCordon({"r0h99"}, false)});
}

TEST(ConcurrentCommandTest, CordonDuringAnUncordonLeavesBothHostsAlike) {
  RunAllInterleavings({.host_count = 2,
                       .before = BindCordon({"r0h1"}, true),
                       .interrupted = BindCordon({"r0h0", "r0h1"}, false),
                       .whole = BindCordon({"r0h0", "r0h1"}, true),
                       .check = [](DrainSnapshot& snapshot) {
                         EXPECT_EQ(snapshot.hosts["r0h0"].IsCordoned(),
                                   snapshot.hosts["r0h1"].IsCordoned());
                       }});
}

// Each client's plan probes the destinations, so the probes count the plans.
class StartCopyTest : public DrainFixture {
 protected:
  StartCopyTest() {
    fleet_.AddRack(0, 2);
    fleet_.AddRack(1, 40);
    fleet_.CreateVms("r0h0", 4, kGiB);
    fleet_.RunFor(1s);
    request_.set_request_id(7);
  }

  void SendCopy(const std::string& name, Duration probe_duration) {
    StoreClient& store = fleet_.GetHost(name).client;
    const auto probe = [=, this, &store](const HostProbe& /*probe*/, const ProbeCallback& done) {
      planners_.insert(name);
      probes_.push_back(store.Schedule(probe_duration, [done] { done(true); }));
    };
    clients_[name] = DrainClient::Create(
        {store.GetTimers(), store, [this] { return fleet_.GetUnixMs(); }, probe}, 10s);
    clients_[name]->StartDrain(request_,
                               [this](const auto& reply) { ids_.push_back(reply.value().id()); });
    fleet_.RunFor(100ms);
  }

  v1::StartDrainRequest request_ = SelectRack(0);
  std::vector<RequestHandle> probes_;
  std::map<std::string, std::unique_ptr<DrainClient>> clients_;
  std::set<std::string> planners_;
  std::vector<uint64_t> ids_;
};

TEST_F(StartCopyTest, OneHostPlansASlowStartAndAllAnswer) {
  for (int index = 0; index < 40; ++index) SendCopy(fmt::format("r1h{}", index), 3s);
  ASSERT_TRUE(fleet_.RunUntil([&] { return ids_.size() == 40; }));
  EXPECT_THAT(ids_, testing::Each(1));
  EXPECT_THAT(planners_, testing::ElementsAre("r1h0"));
}

TEST_F(StartCopyTest, OneOtherHostTakesOverFromAPlannerThatDies) {
  for (int index = 0; index < 8; ++index) SendCopy(fmt::format("r1h{}", index), 1s);
  clients_.erase("r1h0");
  ASSERT_TRUE(fleet_.RunUntil([&] { return ids_.size() == 7; }, 5s));
  EXPECT_EQ(planners_.size(), 2);
}

// Each start is repeated while it waits for its turn, as the clients do.
TEST(ConcurrentStartTest, ManyStartsTakeTurnsWithFewRequests) {
  constexpr int kHostCount = 100;
  FakeFleet fleet;
  fleet.AddRack(0, kHostCount);
  std::map<std::string, std::unique_ptr<DrainClient>> clients;
  int started_count = 0;
  const std::function<void(const std::string&)> start_drain = [&](const std::string& name) {
    v1::StartDrainRequest request;
    request.add_hosts(name);
    clients.at(name)->StartDrain(request, [&, name](const auto& reply) {
      if (IsPlannerBusy(reply.status())) return start_drain(name);
      EXPECT_EQ(reply.status(), absl::OkStatus());
      ++started_count;
    });
  };
  for (const auto& [name, host] : fleet.GetHosts()) {
    host->store.SetLatency(30ms);
    clients[name] = DrainClient::Create(
        {host->client.GetTimers(), host->client, [&] { return fleet.GetUnixMs(); }}, 10s);
    start_drain(name);
  }
  ASSERT_TRUE(fleet.RunUntil([&] { return started_count == kHostCount; }, 60s));
  uint64_t commit_count = 0;
  for (const auto& [name, host] : fleet.GetHosts()) commit_count += host->store.GetCommitCount();
  EXPECT_LT(commit_count, 70 * kHostCount);
}

}  // namespace
}  // namespace cutover
