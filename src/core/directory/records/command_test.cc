#include "directory/records/command.h"

#include <fmt/format.h>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr int64_t kLogCapacity = kCommandsPerLogSegment * kRetainedLogSegmentCount;

class CommandTest : public DirectoryTest {
 protected:
  // Puts `key_count` keys, and replies with the number of plans that the test has made.
  Command CreateCommand(const CommandId& id, int key_count = 1, size_t padding_bytes = 0) {
    return {id, [=, this](const ResultCallback<CommandPlan>& done) {
              CommandPlan plan{std::to_string(++plan_count_)};
              for (int index = 0; index < key_count; ++index) {
                const std::string key = fmt::format("key{}", index);
                plan.writes.push_back(
                    {StoreOperation::Put(key, *plan.result + std::string(padding_bytes, ' ')),
                     database_.Get(key).value_or(KeyValue()).revision});
              }
              return host_.client.Schedule(0s, [done, plan] { done(plan); });
            }};
  }

  CommandResult RunToEnd(const Command& command, StoreClient* client = nullptr) {
    StoreClient& store = client != nullptr ? *client : host_.client;
    std::optional<CommandResult> result;
    const RequestHandle request = RunCommand(store, command, 10s, [&](const auto& outcome) {
      result = outcome.ok() ? outcome->result : outcome.status();
    });
    RunUntil([&] { return result.has_value(); });
    return result.value_or(absl::UnknownError("no result"));
  }

  void RunOtherCommands(int64_t command_count) {
    for (int64_t index = 0; index < command_count; ++index) {
      ASSERT_TRUE(RunToEnd(CreateCommand({}, 0)).ok());
    }
  }

  Challenge CreateChallenge(const HostRef& host) {
    std::optional<Challenge> challenge;
    const RequestHandle request =
        StartChallenge(host_.client, host, "activity", 10s,
                       [&](const auto& result) { challenge = result.value(); });
    RunUntil([&] { return challenge.has_value(); });
    return challenge.value_or(Challenge());
  }

  CommandResult RunFence(
      const CommandId& id, const Challenge& challenge, const CommandResult& result,
      const std::function<void()>& before_write = [] {}) {
    const FenceCommand command{id, result, result.ok() ? std::optional(challenge) : std::nullopt,
                               [&] {
                                 before_write();
                                 return absl::OkStatus();
                               }};
    return Await<CommandResult>(RegisterHost(fmt::format("requester{}", hosts_.size())).GetFleet(),
                                &FleetDirectory::RunFenceCommand, command);
  }

  bool IsFenced(const HostRef& host) const {
    return IsIncarnationFenced(database_.Get(GetHostKey(host.name)), host.incarnation);
  }

  TestHost& host_ = CreateHost();
  int plan_count_ = 0;
};

TEST_F(CommandTest, CopyGetsTheResultUntilItsSegmentIsDeletedAndIsThenRefused) {
  const Command command = CreateCommand({.request_id = 7, .first_segment = 1});
  ASSERT_EQ(RunToEnd(command).value(), "1");
  RunOtherCommands(kLogCapacity - 2);
  EXPECT_EQ(RunToEnd(command).value(), "1");

  RunOtherCommands(1);
  EXPECT_TRUE(absl::IsAborted(RunToEnd(command).status()));
  EXPECT_EQ(database_.Get("key0").value_or(KeyValue()).value, "1");
  const StoreOperation get = StoreOperation::GetRange("/cutover/commands/", "/cutover/commands0");
  EXPECT_EQ(database_.Execute({.on_success = {get}})->results[0].entries.size(),
            kLogCapacity - kCommandsPerLogSegment);
}

// The slow copy has planned a refusal before the other one writes its first transaction.
TEST_F(CommandTest, RefusalAfterAPartOfTheCommandSaysSo) {
  const CommandId id = {.request_id = 7, .first_segment = 1};
  const auto refuse = [&](const ResultCallback<CommandPlan>& done) {
    return host_.client.Schedule(1s, [done] { done(CommandPlan{absl::NotFoundError("no host")}); });
  };
  std::optional<absl::Status> result;
  const RequestHandle slow_copy =
      RunCommand(host_.client, {id, refuse}, 10s,
                 [&](const auto& outcome) { result = outcome.value().result.status(); });
  RequestHandle interrupted_copy = RunCommand(
      host_.client, CreateCommand(id, 200, kMaxTransactionBytes / 128), 10s, [](const auto&) {});
  RunUntil([&] { return database_.Get("key0").has_value(); });
  interrupted_copy = nullptr;
  RunUntil([&] { return result.has_value(); });

  ASSERT_FALSE(database_.Get("key199").has_value());
  EXPECT_EQ(result, absl::AbortedError("the command has changed only some of its hosts: no host"));
  EXPECT_EQ(result, RunToEnd(CreateCommand(id)).status());
}

TEST_F(CommandTest, WritesThousandsOfKeysAtOnce) {
  ASSERT_TRUE(RunToEnd(CreateCommand({}, 5000)).ok());
  for (int index = 0; index < 5000; ++index)
    ASSERT_EQ(database_.Get(fmt::format("key{}", index))->revision, database_.GetRevision());
}

// Another write follows the plan after each number of steps, up to the command's own write.
TEST_F(CommandTest, LargeCommandConflictsOnlyWithAWriteOfItsOwnKeys) {
  for (const std::string key : {"key0", "key99", "key299", "key1-unrelated"}) {
    for (Duration delay = 0s; delay < 5ms; delay += 250us) {
      Timer other_write(timers_, [&] {
        EXPECT_TRUE(database_.Execute({.on_success = {StoreOperation::Put(key, "other")}}).ok());
      });
      Command command = CreateCommand({}, 300);
      plan_count_ = 0;
      command.create_plan = [&, create_plan = command.create_plan](auto done) {
        if (plan_count_ == 0) other_write.StartAfter(delay);
        return create_plan(std::move(done));
      };
      ASSERT_TRUE(RunToEnd(command).ok());
      const bool has_conflicted = !other_write.IsActive() && database_.Get(key)->value != "other";
      EXPECT_EQ(plan_count_, has_conflicted ? 2 : 1) << key << " after " << delay / 1us << " us";
    }
  }
}

TEST_F(CommandTest, RefusesASegmentThatARestoredLogHasNotReached) {
  EXPECT_TRUE(absl::IsAborted(RunToEnd(CreateCommand({7, 2})).status()));
  EXPECT_EQ(plan_count_, 0);
}

TEST_F(CommandTest, LateCopyDoesNotRunAgainAfterARestoreHasErasedItsRecord) {
  StoreClient& client = CreateAttachedHost("a").client;
  const Command command =
      CreateCommand({.request_id = 7, .first_segment = 1, .generation = client.GetGenerationId()});
  const auto restore = [&](const MemoryDatabase::Backup& backup) {
    const GenerationId generation = client.GetGenerationId();
    database_.Restore(backup);
    RunUntil([&] { return client.GetGenerationId() != generation; });
  };
  const MemoryDatabase::Backup backup = database_.CreateBackup();
  ASSERT_EQ(RunToEnd(command, &client).value(), "1");
  restore(database_.CreateBackup());
  EXPECT_EQ(RunToEnd(command, &client).value(), "1");
  restore(backup);
  EXPECT_TRUE(absl::IsOutOfRange(RunToEnd(command, &client).status()));
  EXPECT_EQ(plan_count_, 1);
}

TEST_F(CommandTest, CopyThatWasPausedAcrossASegmentChangeWritesNothing) {
  const CommandId id{7, 1};
  ResultCallback<CommandPlan> resume;
  std::optional<CommandOutcome> late_outcome;
  const Command paused_copy = {id, [&](ResultCallback<CommandPlan> done) {
                                 resume = std::move(done);
                                 return RequestHandle();
                               }};
  const RequestHandle request = RunCommand(
      host_.client, paused_copy, 10s, [&](const auto& outcome) { late_outcome = outcome.value(); });
  RunUntil([&] { return resume != nullptr; });
  RunOtherCommands(kCommandsPerLogSegment);
  const std::string reply = RunToEnd(CreateCommand(id)).value();

  resume(CommandPlan{"late", {{StoreOperation::Put("late", "value")}}});
  RunUntil([&] { return late_outcome.has_value(); });
  EXPECT_EQ(late_outcome.value_or(CommandOutcome()).result.value(), reply);
  EXPECT_FALSE(database_.Get("late"));
}

TEST_F(CommandTest, CommandWithoutIdRecognizesItsWriteAfterALostReply) {
  Command command = CreateCommand({});
  Timer healing(timers_, [this] { host_.store.SetFault(MemoryStore::Fault::kNone); });
  command.create_plan = [&, create_plan = command.create_plan](ResultCallback<CommandPlan> done) {
    host_.store.SetFault(MemoryStore::Fault::kLoseReplies);
    healing.StartAfter(500us);
    return create_plan(std::move(done));
  };

  EXPECT_EQ(RunToEnd(command).value(), "1");
  EXPECT_EQ(plan_count_, 1);
}

TEST_F(CommandTest, WritesAnyNumberOfKeysAtASegmentChange) {
  for (int key_count = 122; key_count <= 128; ++key_count) {
    RunOtherCommands(kCommandsPerLogSegment - 1);
    const std::string reply = RunToEnd(CreateCommand({}, key_count)).value();
    for (int index = 0; index < key_count; ++index) {
      ASSERT_EQ(database_.Get(fmt::format("key{}", index)).value_or(KeyValue()).value, reply);
    }
  }
}

TEST_F(CommandTest, RefusedFenceStaysRefusedIfALateCopyFindsTheHostSilent) {
  const HostRef host = RegisterHost("a").session->GetSelf();
  const Challenge challenge = CreateChallenge(host);
  const absl::Status refusal = absl::FailedPreconditionError("the host still answers");
  ASSERT_EQ(RunFence({7, 1}, challenge, refusal).status(), refusal);

  EXPECT_EQ(RunFence({7, 1}, challenge, "fenced").status(), refusal);
  EXPECT_FALSE(IsFenced(host));
  EXPECT_EQ(RunFence({8, 1}, challenge, "fenced").value(), "fenced");
  EXPECT_TRUE(IsFenced(host));
}

TEST_F(CommandTest, FenceFailsIfTheHostWritesAfterTheLastRead) {
  const HostRef host = RegisterHost("a").session->GetSelf();
  for (const StoreOperation& write :
       {StoreOperation::Delete("/cutover/challenges/a"), StoreOperation::Put("activity", "1")}) {
    const CommandResult result = RunFence({}, CreateChallenge(host), "fenced", [&] {
      EXPECT_TRUE(database_.Execute({.on_success = {write}}).ok());
    });
    EXPECT_EQ(result.status(), CreateFenceRefusal("a", "through etcd"));
    EXPECT_FALSE(IsFenced(host));
  }
}

TEST_F(CommandTest, ConcurrentChallengeHidesNoAnswerAndIsNoAnswer) {
  TestHost& target = RegisterHost("a");
  const HostRef host = target.session->GetSelf();
  const Challenge answered = CreateChallenge(host);
  RequestHandle responder = AnswerChallenges(target.client, host);
  RunFor(100ms);
  responder = nullptr;
  const Challenge unanswered = CreateChallenge(host);
  EXPECT_EQ(RunFence({}, answered, "fenced").status(), CreateFenceRefusal("a", "through etcd"));

  CreateChallenge(host);
  EXPECT_EQ(RunFence({}, unanswered, "fenced").value(), "fenced");
  EXPECT_TRUE(IsFenced(host));
}

}  // namespace
}  // namespace cutover
