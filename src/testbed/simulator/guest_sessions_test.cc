// No API call runs twice, however many clients a VM has.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"
#include "vm/guest_session_table.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kMaxGuestSessions = ChannelOptions().max_guest_sessions;
constexpr Duration kGuestSessionRetention = ChannelOptions().guest_session_retention;

using Replies = std::vector<absl::StatusOr<v1::GuestReply>>;

class GuestSessionsTest : public TranscriptTest {
 protected:
  static constexpr uint64_t kFirstClient = 1000;
  static constexpr uint64_t kBatchSize = 1024;

  // Makes `call` as each of `client_count` clients.
  Replies CallAs(uint64_t first_client, uint64_t client_count, uint64_t sequence,
                 v1::GuestCall call) {
    Replies replies(client_count);
    VirtualHost& host = *FindOwner(guest_);
    host.GetProcess().Post([&] {
      call.set_sequence(sequence);
      for (uint64_t index = 0; index < client_count; ++index) {
        call.set_client_id(first_client + index);
        host.GetCore().CallGuest(
            guest_, call, peer_, [&replies, index](const auto& reply) { replies[index] = reply; },
            nullptr);
      }
    });
    RunFor(100ms);
    return replies;
  }

  absl::StatusOr<v1::GuestReply> AllocatePortAs(uint64_t client, uint64_t sequence) {
    return CallAs(client, 1, sequence, calls::AllocatePort(peer_).call).front();
  }

  // Returns how many of kMaxGuestSessions new clients were refused.
  size_t FillTable(uint64_t first_client) {
    size_t refused_count = 0;
    for (uint64_t offset = 0; offset < kMaxGuestSessions; offset += kBatchSize) {
      refused_count += std::ranges::count_if(
          CallAs(first_client + offset, kBatchSize, 1, calls::TakePending().call),
          [](const auto& reply) { return absl::IsResourceExhausted(reply.status()); });
    }
    return refused_count;
  }

  void MoveGuest(uint32_t host) {
    ASSERT_THAT(Await(StartMigration(guest_, host)), IsCompleted());
    ASSERT_EQ(WaitForOwner(guest_), host);
  }
};

TEST_F(GuestSessionsTest, FullTableRefusesNewClientsAndAnswersRepeatsAfterAMigration) {
  const uint32_t port = AllocatePortAs(kFirstClient, 1)->port();
  EXPECT_GT(FillTable(kFirstClient + 1), 0);
  MoveGuest(kDestination);
  EXPECT_TRUE(absl::IsResourceExhausted(AllocatePortAs(1'000'000, 1).status()));
  EXPECT_EQ(AllocatePortAs(kFirstClient, 1)->port(), port);
  EXPECT_EQ(AllocatePortAs(kFirstClient, 2)->port(), port + 1);

  v1::GuestCall end_session;
  end_session.set_operation(v1::GuestCall::END_SESSION);
  CallAs(kFirstClient, 1, 3, end_session);
  EXPECT_EQ(AllocatePortAs(1'000'000, 1)->port(), port + 2);
}

TEST_F(GuestSessionsTest, RepeatByAForgottenClientDoesNotRun) {
  AllocatePortAs(kFirstClient, 1).IgnoreError();
  const uint32_t port = AllocatePortAs(kFirstClient, 2)->port();
  FillTable(kFirstClient + 1);
  RunFor(kGuestSessionRetention / 2);
  MoveGuest(kDestination);
  RunFor(kGuestSessionRetention / 2);
  EXPECT_EQ(FillTable(1'000'000), 0);
  RunFor(kGuestSessionRetention);

  const v1::GuestReply reply = AllocatePortAs(kFirstClient, 2).value();
  EXPECT_EQ(reply.error(), "outcome_unknown");
  EXPECT_TRUE(reply.is_session_forgotten());
  EXPECT_EQ(AllocatePortAs(kFirstClient, 3)->port(), port + 1);
}

TEST_F(GuestSessionsTest, RepeatOfCallOneByAForgottenClientDoesNotRun) {
  const uint32_t port = AllocatePortAs(kFirstClient, 1)->port();
  FillTable(kFirstClient + 1);
  RunFor(kGuestSessionRetention);
  // These push the client out of the list of ended sessions too.
  for (const auto& reply : CallAs(1'000'000, kBatchSize, 1, calls::TakePending().call)) {
    EXPECT_THAT(reply.value(), Succeeded());
  }
  MoveGuest(kDestination);

  EXPECT_TRUE(AllocatePortAs(kFirstClient, 1)->is_session_forgotten());
  EXPECT_EQ(AllocatePortAs(2'000'000, 1)->port(), port + 1);
}

// An open bug: the filter of forgotten clients has a fixed size, and is never cleared.
TEST_F(GuestSessionsTest, NewClientsAreTakenForForgottenOnes) {
  for (const uint64_t first_client : {kFirstClient, kFirstClient + kMaxGuestSessions}) {
    FillTable(first_client);
    RunFor(kGuestSessionRetention);
  }
  const auto forgotten_count =
      std::ranges::count_if(CallAs(1'000'000, kBatchSize, 1, calls::TakePending().call),
                            [](const auto& reply) { return reply.value().is_session_forgotten(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(forgotten_count, kBatchSize / 100), "forgotten_count");
}

TEST_F(GuestSessionsTest, LateCallsOfEndedSessionsDoNotRunAfterMoves) {
  // More than one round carries.
  constexpr uint64_t kClientCount = 10 * kBatchSize;
  v1::GuestCall end_session;
  end_session.set_operation(v1::GuestCall::END_SESSION);
  const v1::GuestCall write = calls::WriteMemory(0, "old").call;
  for (const uint64_t sequence : {1, 2, 3}) {
    for (uint64_t offset = 0; offset < kClientCount; offset += kBatchSize) {
      CallAs(kFirstClient + offset, kBatchSize, sequence, write);
    }
  }
  // The sessions end on a host that has run none of their calls.
  MoveGuest(kDestination);
  for (uint64_t offset = 0; offset < kClientCount; offset += kBatchSize) {
    CallAs(kFirstClient + offset, kBatchSize, 4, end_session);
  }
  Call(guest_, calls::WriteMemory(0, "new"));
  EXPECT_LT(Migrate(guest_, kSource).final_bytes(), 2 * kPageSize);
  ASSERT_EQ(WaitForOwner(guest_), kSource);

  for (const uint64_t sequence : {1, 2, 3}) {
    for (uint64_t offset = 0; offset < kClientCount; offset += kBatchSize) {
      CallAs(kFirstClient + offset, kBatchSize, sequence, write);
    }
  }
  EXPECT_EQ(Call(guest_, calls::ReadMemory(0, 3)).data(), "new");
  EXPECT_THAT(AllocatePortAs(1'000'000, 1).value(), Succeeded());
}

TEST_F(GuestSessionsTest, FinalCarriesOnlyTheSessionsThatChangedSinceTheLastRound) {
  FillTable(kFirstClient);
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), kPageSize);
}

TEST_F(GuestSessionsTest, SessionsThatChangeAfterTheirRoundArriveChanged) {
  const uint32_t port = AllocatePortAs(kFirstClient, 1)->port();
  FillTable(kFirstClient + 1);
  // A peer that does not answer PREPARE holds the cut, and not the rounds.
  const uint64_t fault = PartitionOneWay(kPeerHost, kSource);
  const Future<v1::AttemptSummary> migration =
      StartMigration(guest_, kDestination, {.require_peers = true});
  RunFor(500ms);
  EXPECT_EQ(AllocatePortAs(kFirstClient, 2)->port(), port + 1);
  v1::GuestCall end_session;
  end_session.set_operation(v1::GuestCall::END_SESSION);
  CallAs(kFirstClient + 1, 1, 2, end_session);
  ASSERT_FALSE(migration->has_value());
  GetFabric().RemoveFault(fault);
  ASSERT_THAT(Await(migration), IsCompleted());

  ASSERT_EQ(WaitForOwner(guest_), kDestination);
  EXPECT_EQ(AllocatePortAs(kFirstClient, 2)->port(), port + 1);
  EXPECT_EQ(AllocatePortAs(1'000'000, 1)->port(), port + 2);
  EXPECT_TRUE(absl::IsResourceExhausted(AllocatePortAs(1'000'001, 1).status()));
}

TEST_F(GuestSessionsTest, RefusesAFieldThatTheOperationWouldIgnore) {
  ApiCall read = calls::ReadMemory(0, 1);
  read.call.set_offset(8);
  const v1::GuestReply reply = Call(guest_, read);
  EXPECT_EQ(reply.error(), "invalid_request");
  EXPECT_EQ(reply.message(), "offset does not apply to READ_MEMORY");
}

TEST_F(GuestSessionsTest, RefusesAReadWhoseReplyCannotBeStored) {
  v1::GuestCall read;
  read.set_operation(v1::GuestCall::READ_GRANT);
  read.set_handle(
      Call(guest_, calls::Map(peer_, Call(peer_, calls::Grant(guest_, 0)).ref())).handle());
  read.set_length(kPageSize);
  constexpr uint64_t kMaxCount = kMaxStoredReplyBytes / kPageSize;
  size_t stored_count = 0;
  bool has_refused = false;
  for (uint64_t offset = 0; offset < 2 * kMaxCount; offset += 128) {
    for (const auto& reply : CallAs(kFirstClient + offset, 128, 1, read)) {
      has_refused |= absl::IsResourceExhausted(reply.status());
      if (has_refused) {
        ASSERT_TRUE(absl::IsResourceExhausted(reply.status())) << "refused below the limit";
        continue;
      }
      ASSERT_EQ(reply.value().data().size(), kPageSize);
      ++stored_count;
    }
  }
  // The limit also counts what a reply takes besides its data.
  EXPECT_GE(stored_count, kMaxStoredReplyBytes / (kPageSize + 256));
  EXPECT_LT(stored_count, kMaxCount);
  EXPECT_TRUE(absl::IsResourceExhausted(CallAs(1'000'000, 1, 1, read).front().status()));
  EXPECT_EQ(CallAs(kFirstClient, 1, 2, read).front().status(), absl::OkStatus());
}

}  // namespace
}  // namespace cutover::simulator
