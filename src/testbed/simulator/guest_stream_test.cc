// Pipelined API calls take effect once and in order, whenever their stream breaks or their VM
// moves.
#include "vm/guest_stream.h"

#include <gtest/gtest-spi.h>

#include "base/guest_api_limits.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using v1::GuestCall;

constexpr uint64_t kClientId = 77;

// What a host has sent on one stream.
struct StreamOutput {
  std::vector<v1::GuestReply> replies;
  std::optional<absl::Status> status;
  bool has_challenge = false;
  int lookup_count = 0;
};

class RecordingClient final : public GuestStreamClient {
 public:
  RecordingClient(std::shared_ptr<StreamOutput> output, VmId remote)
      : output_(std::move(output)), remote_(remote) {}

  void SendReplies(const v1::GuestReplyBatch& batch) override {
    output_->replies.insert(output_->replies.end(), batch.replies().begin(), batch.replies().end());
    output_->has_challenge |= batch.is_challenge();
  }
  void Finish(const absl::Status& status) override { output_->status = status; }
  bool IsCancelled() const override { return false; }
  void ResolveVmName(const std::string& /*name*/, NameCallback done) override {
    ++output_->lookup_count;
    done(remote_);
  }

 private:
  std::shared_ptr<StreamOutput> output_;
  VmId remote_;
};

// The stream acts for `peer_`, which has mapped a page of `guest_`.
class GuestStreamTest : public TranscriptTest {
 protected:
  // Repeats the calls that have no reply in `replies_`. The earlier stream is left open.
  void OpenStream() {
    host_ = FindOwner(peer_);
    if (host_ == nullptr) return;
    output_ = std::make_shared<StreamOutput>();
    stream_ = std::make_shared<GuestStream>(std::make_unique<RecordingClient>(output_, guest_));
    written_count_ = replies_.size();
    const std::shared_ptr<v1::GuestCallBatch> batch = CreateBatch();
    host_->GetProcess().Post([host = host_, stream = stream_, batch, vm = peer_] {
      stream->AddBatch(batch);
      if (!stream->HasEnded()) host->GetCore().AddGuestStream(vm, stream);
    });
  }

  std::shared_ptr<v1::GuestCallBatch> CreateBatch() {
    auto batch = std::make_shared<v1::GuestCallBatch>();
    batch->set_client_id(kClientId);
    batch->set_first_new_sequence(sent_count_ + 1);
    batch->set_allow_reordering(allows_reordering_);
    batch->set_confirmed_sequence(replies_.size());
    for (; written_count_ < std::min(calls_.size(), replies_.size() + window_); ++written_count_) {
      *batch->add_calls() = calls_[written_count_];
    }
    sent_count_ = std::max(sent_count_, written_count_);
    return batch;
  }

  void ConfirmReplies() {
    for (v1::GuestReply& reply : std::exchange(output_->replies, {})) replies_.push_back(reply);
    host_->GetProcess().Post(
        [stream = stream_, batch = CreateBatch()] { stream->AddBatch(batch); });
  }

  void AddCall(const GuestCall& call, v1::GuestReply expected_reply = {}) {
    calls_.push_back(call);
    expected_replies_.push_back(std::move(expected_reply));
  }

  // A repeated or reordered call would change a reply.
  void AddRandomCall(Random& random) {
    v1::GuestReply reply;
    const std::string data(1 + random.DrawBelow(kPageSize), static_cast<char>(calls_.size()));
    const uint64_t choice = random.DrawBelow(32);
    if (choice == 0) {
      reply.set_port(++last_port_);
      AddCall(calls::AllocatePort(guest_).call, reply);
    } else if (choice == 1) {
      AddCall(calls::WriteMemory(0, data).call);
      reply.set_data(data);
      AddCall(calls::ReadMemory(0, data.size()).call, reply);
    } else if (choice < 12) {
      AddCall(calls::WriteGrant(handle_, 0, data).call);
      reply.set_data(data);
      AddCall(CreateRead(data.size()), reply);
    } else {
      AddCall(calls::Notify(peer_port_).call);
    }
  }

  GuestCall CreateRead(uint32_t length) const {
    GuestCall call;
    call.set_operation(GuestCall::READ_GRANT);
    call.set_handle(handle_);
    call.set_length(length);
    return call;
  }

  // Adds a notification of a third VM after one of `guest_`, whose host does not answer.
  VmId NotifyStalledAndHealthyPeer() {
    const VmId third = CreateVm(kSpareHost, kPageCount);
    const uint32_t offer = Call(third, calls::AllocatePort(peer_)).port();
    const uint32_t port = Call(peer_, calls::Bind(third, offer)).port();
    FilterStreamFramesFrom(kSource, FilterAction::kHold);
    AddCall(calls::Notify(peer_port_).call);
    AddCall(calls::Notify(port).call);
    OpenStream();
    RunFor(10ms);
    return third;
  }

  std::vector<GuestCall> calls_;
  std::vector<v1::GuestReply> expected_replies_;
  std::vector<v1::GuestReply> replies_;
  size_t window_ = 512;
  bool allows_reordering_ = false;
  size_t written_count_ = 0;
  size_t sent_count_ = 0;
  uint32_t last_port_ = peer_port_;
  VirtualHost* host_ = nullptr;
  std::shared_ptr<GuestStream> stream_;
  std::shared_ptr<StreamOutput> output_;
};

class RandomGuestStreamTest : public GuestStreamTest, public testing::WithParamInterface<int> {};

TEST_P(RandomGuestStreamTest, RepliesAreThoseOfOneSequentialRun) {
  constexpr size_t kMigrationCount = 12;
  Random random(GetParam());
  window_ = size_t{1} << random.DrawBelow(13);
  size_t migration_count = 0;
  Future<v1::AttemptSummary> migration;
  OpenStream();
  for (int step = 0; migration_count < kMigrationCount || replies_.size() < calls_.size(); ++step) {
    ASSERT_LT(step, 100'000);
    while (migration_count < kMigrationCount && calls_.size() < replies_.size() + window_) {
      AddRandomCall(random);
    }
    if (migration_count < kMigrationCount && (migration == nullptr || migration->has_value())) {
      if (migration != nullptr) {
        ASSERT_THAT(Await(migration), IsCompleted());
      }
      const VmId vm = random.DrawBelow(4) == 0 ? guest_ : peer_;
      migration = StartMigration(vm, (FindOwner(vm)->GetIndex() + 1 + random.DrawBelow(3)) % 4);
      ++migration_count;
    }
    RunFor(random.DrawBelow(300) * 1us);
    if (host_ == nullptr || output_->status.has_value() || random.DrawBelow(20) == 0) {
      OpenStream();
    } else if (random.DrawBelow(2) == 0) {
      ConfirmReplies();
    }
  }
  for (size_t index = 0; index < calls_.size(); ++index) {
    ASSERT_EQ(replies_[index].ShortDebugString(), expected_replies_[index].ShortDebugString())
        << "call " << index + 1 << " of operation " << calls_[index].operation();
  }
  EXPECT_EQ(Call(peer_, calls::AllocatePort(guest_)).port(), last_port_ + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomGuestStreamTest, testing::Range(0, 24));

TEST_F(GuestStreamTest, CallsOfOneSliceShareTheLookupOfTheirName) {
  for (int count = 0; count < 300; ++count) AddCall(calls::AllocatePort(guest_).call);
  OpenStream();
  RunFor(10ms);
  EXPECT_EQ(output_->replies.size(), 300);
  EXPECT_EQ(output_->lookup_count, 2);
}

TEST_F(GuestStreamTest, CallLooksUpAnotherNameAndAfterAWait) {
  GuestCall other_name = calls::AllocatePort(guest_).call;
  other_name.set_remote("other");
  const uint32_t offer = Call(guest_, calls::AllocatePort(peer_)).port();
  AddCall(other_name);
  AddCall(calls::Bind(guest_, offer).call);
  AddCall(calls::AllocatePort(guest_).call);
  OpenStream();
  RunFor(10ms);
  EXPECT_EQ(output_->replies.size(), 3);
  EXPECT_EQ(output_->lookup_count, 3);
}

TEST_F(GuestStreamTest, CallToAnotherVmWaitsForEarlierCalls) {
  const VmId third = NotifyStalledAndHealthyPeer();
  EXPECT_THAT(TakePending(third), testing::IsEmpty());
  Deliver();
  RunFor(100ms);
  EXPECT_THAT(TakePending(third), testing::SizeIs(1));
}

TEST_F(GuestStreamTest, ReorderingPassesAStalledPeerAndKeepsTheOrderOfReplies) {
  allows_reordering_ = true;
  EXPECT_THAT(TakePending(NotifyStalledAndHealthyPeer()), testing::SizeIs(1));
  EXPECT_THAT(output_->replies, testing::IsEmpty());
  Deliver();
  RunFor(100ms);
  EXPECT_THAT(output_->replies, testing::SizeIs(2));
}

TEST_F(GuestStreamTest, ReadsWaitWhileTheClientConfirmsNothing) {
  for (size_t index = 0; index < window_; ++index) AddCall(CreateRead(kPageSize));
  OpenStream();
  RunFor(100ms);
  EXPECT_EQ(output_->replies.size(), 64);
  ASSERT_THAT(Await(StartMigration(peer_, kSpareHost)), IsCompleted());
  ASSERT_EQ(WaitForOwner(peer_), kSpareHost);
  EXPECT_TRUE(absl::IsUnavailable(output_->status.value()));
}

// Further clients of `peer_`, each with one stream.
class ManyStreamsTest : public GuestStreamTest {
 protected:
  struct Client {
    std::shared_ptr<GuestStream> stream;
    std::shared_ptr<StreamOutput> output = std::make_shared<StreamOutput>();
  };

  void SendBatch(const Client& client, v1::GuestCallBatch batch, const GuestCall& call,
                 size_t call_count) {
    for (size_t index = 0; index < call_count; ++index) *batch.add_calls() = call;
    const bool is_first = batch.client_id() != 0;
    if (is_first) host_ = FindOwner(peer_);
    host_->GetProcess().Post([host = host_, stream = client.stream, is_first, vm = peer_,
                              message = std::make_shared<v1::GuestCallBatch>(std::move(batch))] {
      stream->AddBatch(message);
      if (is_first) host->GetCore().AddGuestStream(vm, stream);
    });
  }

  Client StartClient(const GuestCall& call, size_t call_count = 1, v1::GuestCallBatch batch = {}) {
    Client client;
    client.stream =
        std::make_shared<GuestStream>(std::make_unique<RecordingClient>(client.output, guest_));
    if (batch.client_id() == 0) batch.set_client_id(++last_client_id_);
    batch.set_first_new_sequence(batch.confirmed_sequence() + 1);
    SendBatch(client, std::move(batch), call, call_count);
    RunFor(10ms);
    return client;
  }

  // Also adds `call_count` calls.
  void Confirm(const Client& client, const GuestCall& call = {}, size_t call_count = 0) {
    v1::GuestCallBatch batch;
    batch.set_confirmed_sequence(client.output->replies.size());
    SendBatch(client, std::move(batch), call, call_count);
  }

  // Ends so many sessions that the VM forgets the first.
  void ForgetEndedClients() {
    for (int count = 0; count < 300; ++count) {
      StartClient(calls::GetPort(1).call);
      GuestCall end_session;
      end_session.set_operation(GuestCall::END_SESSION);
      end_session.set_client_id(last_client_id_);
      end_session.set_sequence(2);
      host_->GetProcess().Post([this, end_session] {
        host_->GetCore().CallGuest(peer_, end_session, guest_, [](const auto&) {}, nullptr);
      });
    }
  }

  // Opens a stream of kClientId, with one write as its call `sequence`.
  Client StartWrite(uint64_t sequence, bool supports_challenge) {
    v1::GuestCallBatch batch;
    batch.set_client_id(kClientId);
    batch.set_confirmed_sequence(sequence - 1);
    batch.set_supports_challenge(supports_challenge);
    return StartClient(calls::WriteGrant(handle_, 0, "old").call, 1, batch);
  }

  Client TakeWithoutConfirmation() {
    Call(guest_, calls::Notify(guest_port_));
    Client client = StartClient(calls::TakePending().call);
    EXPECT_THAT(client.output->replies.at(0).ports(), testing::ElementsAre(peer_port_));
    return client;
  }

  // The size of FINAL while each of 64 clients repeats `call` as fast as the VM allows.
  uint64_t MigrateWithBusyClients(const GuestCall& call) {
    constexpr size_t kWindow = 1024;
    std::vector<Client> clients(64);
    for (Client& client : clients) client = StartClient(call, kWindow);
    std::vector<size_t> confirmed_counts(clients.size());
    const Future<v1::AttemptSummary> migration = StartMigration(peer_, kSpareHost);
    for (int step = 0; step < 10'000 && !migration->has_value(); ++step) {
      for (size_t index = 0; index < clients.size(); ++index) {
        const size_t count = clients[index].output->replies.size();
        Confirm(clients[index], call, count - std::exchange(confirmed_counts[index], count));
      }
      RunFor(200us);
    }
    const v1::AttemptSummary summary = migration->value();
    EXPECT_THAT(summary, IsCompleted());
    return summary.final_bytes();
  }

  uint64_t last_client_id_ = 1000;
};

TEST_F(ManyStreamsTest, UnconfirmedPortsGoToAnotherClientOnceAfterAMigration) {
  TakeWithoutConfirmation();
  ASSERT_THAT(Migrate(peer_, kSpareHost), IsCompleted());
  ASSERT_EQ(WaitForOwner(peer_), kSpareHost);
  EXPECT_THAT(TakePending(peer_), testing::IsEmpty());
  RunFor(5s);
  const Client successor = StartClient(calls::TakePending().call);
  EXPECT_THAT(successor.output->replies.at(0).ports(), testing::ElementsAre(peer_port_));
  Confirm(successor);
  RunFor(10s);
  EXPECT_THAT(TakePending(peer_), testing::IsEmpty());
}

TEST_F(ManyStreamsTest, SilentClientsDelayANotificationOnceEach) {
  GuestCall take = calls::TakePending().call;
  take.set_timeout_ms(600'000);
  for (int count = 0; count < 2; ++count) StartClient(take, 100);
  const Client client = StartClient(take);
  Call(guest_, calls::Notify(guest_port_));
  RunFor(11s);
  EXPECT_THAT(client.output->replies, testing::SizeIs(1));
}

TEST_F(ManyStreamsTest, LateConfirmationLeavesNoPortPending) {
  const Client client = TakeWithoutConfirmation();
  RunFor(60s);
  Confirm(client);
  RunFor(10ms);
  EXPECT_THAT(TakePending(peer_), testing::IsEmpty());
}

TEST_F(ManyStreamsTest, CloseDiscardsAnUnconfirmedPort) {
  TakeWithoutConfirmation();
  Call(peer_, calls::Close(peer_port_));
  ASSERT_EQ(Call(peer_, calls::AllocatePort(guest_)).port(), peer_port_);
  RunFor(10s);
  EXPECT_THAT(TakePending(peer_), testing::IsEmpty());
}

TEST_F(ManyStreamsTest, PortsOfAMissedReplyBecomePendingAgain) {
  TakeWithoutConfirmation();
  v1::GuestCallBatch batch;
  batch.set_client_id(last_client_id_);
  batch.set_confirmed_sequence(1);
  batch.set_first_missed_sequence(1);
  EXPECT_THAT(StartClient(calls::TakePending().call, 1, batch).output->replies.at(0).ports(),
              testing::ElementsAre(peer_port_));
}

TEST_F(ManyStreamsTest, DelayedStreamsOfAForgottenClientRunNoCall) {
  WritePage(kSharedPage, "new");
  ForgetEndedClients();
  EXPECT_EQ(StartWrite(2, /*supports_challenge=*/false).output->replies.at(0).error(),
            "outcome_unknown");
  const Client client = StartWrite(3, /*supports_challenge=*/true);
  EXPECT_TRUE(client.output->has_challenge);
  EXPECT_EQ(ReadPage(kSharedPage), "new");

  v1::GuestCallBatch answer;
  answer.set_answers_challenge(true);
  SendBatch(client, answer, {}, 0);
  RunFor(10ms);
  EXPECT_THAT(client.output->replies, testing::ElementsAre(Succeeded()));
  EXPECT_EQ(ReadPage(kSharedPage), "old");
}

TEST_F(ManyStreamsTest, UnconfirmedErrorsStayWithinTheLimitAndBlockNoClient) {
  Call(guest_, calls::Close(guest_port_));
  size_t stored_bytes = 0;
  for (int count = 0; count < 128; ++count) {
    const Client client = StartClient(calls::Notify(peer_port_).call, kMaxStreamCalls);
    ASSERT_FALSE(client.output->replies.empty());
    for (const v1::GuestReply& reply : client.output->replies) stored_bytes += reply.ByteSizeLong();
  }
  EXPECT_LT(stored_bytes, kMaxStoredReplyBytes);
  ASSERT_THAT(Migrate(peer_, kSpareHost), IsCompleted());
  ASSERT_EQ(WaitForOwner(peer_), kSpareHost);
  const Client client = StartClient(calls::TakePending().call, 2);
  Confirm(client);
  RunFor(10ms);
  EXPECT_THAT(client.output->replies, testing::ElementsAre(Succeeded(), Succeeded()));
}

TEST_F(ManyStreamsTest, CallsThatWaitForSilentPeersDoNotEndPipelining) {
  std::vector<uint32_t> ports;
  for (int count = 0; count < 16; ++count) {
    const VmId vm = CreateVm(kSource, kPageCount);
    ports.push_back(
        Call(peer_, calls::Bind(vm, Call(vm, calls::AllocatePort(peer_)).port())).port());
  }
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  for (const uint32_t port : ports) StartClient(calls::Notify(port).call, kMaxStreamCalls);
  EXPECT_THAT(StartClient(calls::GetPort(1).call, 100).output->replies, testing::SizeIs(100));
}

TEST_F(ManyStreamsTest, BusyClientsDoNotGrowFinal) {
  EXPECT_LT(MigrateWithBusyClients(calls::GetPort(peer_port_).call),
            MigrationOptions().final_budget_bytes);
}

TEST_F(ManyStreamsTest, BusyReadersDoNotGrowFinal) {
  EXPECT_LT(MigrateWithBusyClients(CreateRead(kPageSize)), MigrationOptions().final_budget_bytes);
}

TEST_F(ManyStreamsTest, BusyReadersAreSlowedToTheRateOfASlowLink) {
  DuplexLink& link = GetWorld().GetMachine(kSpareHost).link;
  link.SetCapacity(uint64_t{10} << 30, 1 << 20);
  link.ingress.bytes_per_second = 4 << 20;
  const GuestCall call = CreateRead(kPageSize);
  std::vector<Client> clients(200);
  for (Client& client : clients) client = StartClient(call, 1);
  std::vector<size_t> confirmed_counts(clients.size());
  const Future<v1::AttemptSummary> migration = StartMigration(peer_, kSpareHost);
  // Each client reads every 100 ms, and the VM stores its reply until then.
  for (size_t step = 0; step < 20'000 && !migration->has_value(); ++step) {
    const size_t index = step % clients.size();
    const size_t count = clients[index].output->replies.size();
    Confirm(clients[index], call, count - std::exchange(confirmed_counts[index], count));
    RunFor(500us);
  }
  ASSERT_TRUE(migration->has_value());
  EXPECT_THAT(**migration, IsCompleted());
  // The replies take 0.8 MB.
  EXPECT_LT((*migration)->wire_bytes(), 4'000'000);
}

TEST_F(ManyStreamsTest, RoundThatStallsSlowsNoReader) {
  const GuestCall call = CreateRead(kPageSize);
  std::vector<Client> clients(64);
  for (Client& client : clients) client = StartClient(call, 1);
  RunFor(100ms);
  DuplexLink& link = GetWorld().GetMachine(kSpareHost).link;
  link.SetCapacity(uint64_t{10} << 30, 1 << 20);
  link.ingress.bytes_per_second = 1 << 20;
  const Future<v1::AttemptSummary> migration = StartMigration(peer_, kSpareHost);
  // The round that carries the replies takes 250 ms.
  RunFor(150ms);
  GetHost(kPeerHost).GetCore().SetMigrationsSuspended(true);
  GetHost(kSpareHost).GetProcess().Pause();
  RunFor(1500ms);
  GetHost(kSpareHost).GetProcess().Resume();
  RunFor(1s);
  ASSERT_FALSE(migration->has_value());

  for (Client& client : clients) Confirm(client, call, 1);
  RunFor(200ms);
  for (const Client& client : clients) ASSERT_THAT(client.output->replies, testing::SizeIs(2));
}

TEST_F(ManyStreamsTest, ClientsThatWaitForAPeerAreNotIdle) {
  const uint64_t fault = PartitionOneWay(kSource, kPeerHost);
  std::vector<Client> clients(6);
  for (Client& client : clients) client = StartClient(CreateRead(kPageSize), 60);
  RunFor(ChannelOptions().guest_session_retention + 10s);
  GetFabric().RemoveFault(fault);
  RunFor(10s);
  for (const Client& client : clients) {
    EXPECT_THAT(client.output->replies,
                testing::AllOf(testing::SizeIs(60), testing::Each(Succeeded())));
  }
}

TEST_F(GuestStreamTest, StreamEndsWhenItsClientExceedsTheWindow) {
  window_ = kMaxStreamCalls + 1;
  while (calls_.size() < window_) AddCall(calls::Notify(peer_port_).call);
  OpenStream();
  RunFor(10ms);
  EXPECT_TRUE(absl::IsResourceExhausted(output_->status.value()));
  EXPECT_THAT(TakePending(guest_), testing::IsEmpty());
}

class ForgottenClientTest : public GuestStreamTest {
 protected:
  // Three calls run, and the client confirms none of their replies.
  void RunCallsAndForgetClient() {
    GuestCall end_session;
    end_session.set_operation(GuestCall::END_SESSION);
    for (int count = 0; count < 3; ++count) AddCall(calls::AllocatePort(guest_).call);
    OpenStream();
    RunFor(10ms);
    // Enough sessions end to push the client's out of the VM's memory.
    for (uint64_t client_id = kClientId; client_id < kClientId + 300; ++client_id) {
      for (GuestCall call : {calls::TakePending().call, end_session}) {
        // The stream's call 4 must be new.
        if (client_id == kClientId && call.operation() != GuestCall::END_SESSION) continue;
        call.set_client_id(client_id);
        call.set_sequence(call.operation() == GuestCall::END_SESSION ? 9 : 4);
        host_->GetProcess().Post([this, call] {
          host_->GetCore().CallGuest(peer_, call, guest_, [](const auto&) {}, nullptr);
        });
        RunFor(1ms);
      }
    }
  }
};

TEST_F(ForgottenClientTest, RepeatsDoNotRun) {
  RunCallsAndForgetClient();
  AddCall(calls::AllocatePort(guest_).call);
  OpenStream();
  RunFor(10ms);
  ASSERT_EQ(output_->replies.size(), 4);
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(output_->replies[index].error(), "outcome_unknown");
  EXPECT_EQ(output_->replies[3].port(), peer_port_ + 4);
}

// An open bug: the VM has forgotten how far the client's calls had run.
TEST_F(ForgottenClientTest, QueuedCallThatNeverArrivedHasAnUnknownOutcome) {
  RunCallsAndForgetClient();
  AddCall(calls::AllocatePort(guest_).call);
  // The stalled client has written this batch to its old stream.
  CreateBatch();
  OpenStream();
  RunFor(10ms);
  ASSERT_EQ(output_->replies.size(), 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(output_->replies[3], Succeeded()), "outcome_unknown");
}

}  // namespace
}  // namespace cutover::simulator
