#include "client/migrate_operation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <tuple>

#include "base/host_port.h"
#include "client/vm_operations.h"
#include "directory/recovery/generation.h"
#include "rpc/rpc_server.h"

namespace cutover {
namespace {

constexpr uint64_t kAttemptEpoch = 2;

v1::GetVmReply CreateRecord(v1::VmInfo::State state, const std::string& host, uint64_t epoch) {
  v1::GetVmReply reply;
  reply.mutable_vm()->mutable_spec()->set_name("web");
  reply.mutable_vm()->set_host(host);
  reply.mutable_vm()->set_state(state);
  reply.mutable_vm()->set_epoch(epoch);
  if (state == v1::VmInfo::MIGRATING) reply.mutable_vm()->set_source("a");
  return reply;
}

// A request to move a VM from a to b.
class MigrateOperationTest : public testing::Test {
 protected:
  // The source breaks the call. The directory then
  // answers with each of `records`, and repeats the last.
  absl::StatusOr<MigrateResult> Migrate(
      const std::vector<absl::StatusOr<v1::GetVmReply>>& records) {
    std::atomic<bool> has_attempt_ended = false;
    read_count_ = 0;
    const auto server = RpcServer::Create("127.0.0.1:0", nullptr).value();
    const std::string address = HostPort{"127.0.0.1", server->GetPort()}.Format();
    server->SetExecutor([](const std::function<void()>& task) { task(); });
    server->AddMethod<v1::FindLocalVmRequest, v1::FindLocalVmReply>(
        [](const auto&, const auto& responder) { responder.Send(v1::FindLocalVmReply()); });
    server->AddMethod<v1::MigrateVmRequest, v1::MigrateVmReply>(
        [&](const auto&, const auto&) { has_attempt_ended = true; });
    server->AddMethod<v1::GetVmRequest, v1::GetVmReply>([&](const auto&, const auto& responder) {
      if (has_attempt_ended)
        return responder.Send(records[std::min(read_count_++, records.size() - 1)]);
      v1::GetVmReply reply = CreateRecord(v1::VmInfo::RUNNING, "a", 1);
      reply.add_api_addresses(address);
      responder.Send(reply);
    });
    server->Start();
    ClusterClient client({}, {.endpoints = {address}, .tls = false}, std::nullopt);
    return MigrateVm(client, "web", {.destination = "b"});
  }

  static void ExpectResult(const absl::StatusOr<MigrateResult>& result, bool has_moved,
                           const std::string& host, uint64_t epoch) {
    ASSERT_EQ(result.status(), absl::OkStatus());
    EXPECT_EQ(std::tie(result->has_moved, result->host, result->epoch),
              std::tie(has_moved, host, epoch));
  }

  static void ExpectUnknownResult(const absl::StatusOr<MigrateResult>& result) {
    EXPECT_THAT(result.status().ToString(), testing::HasSubstr("not yet known"));
  }

  std::atomic<size_t> read_count_ = 0;
};

TEST(CreateVmTest, RetryAfterARecoveryErrorHasANewId) {
  std::atomic<uint64_t> refused_id = 0;
  const auto server = RpcServer::Create("127.0.0.1:0", nullptr).value();
  v1::HostInfo host;
  host.set_api_address(HostPort{"127.0.0.1", server->GetPort()}.Format());
  server->SetExecutor([](const std::function<void()>& task) { task(); });
  server->AddMethod<v1::CreateVmRequest, v1::CreateVmReply>(
      [&](const auto& request, const auto& responder) {
        const uint64_t previous_id = refused_id.exchange(request.spec().id());
        if (previous_id == 0) return responder.Send(CreateRecoveryError("web is not created"));
        if (previous_id == request.spec().id())
          return responder.Send(absl::AlreadyExistsError("the id has been used before"));
        responder.Send(v1::CreateVmReply());
      });
  server->Start();
  ClusterClient client({}, {.endpoints = {host.api_address()}, .tls = false}, std::nullopt);
  EXPECT_EQ(CreateVm(client, v1::VmSpec(), host, {}).status(), absl::OkStatus());
}

TEST_F(MigrateOperationTest, ResultIsUnknownIfTheRecordCannotBeRead) {
  ExpectUnknownResult(Migrate({absl::NotFoundError("destroyed")}));
}

TEST_F(MigrateOperationTest, LossBeforeTheRecordIsNotAMove) {
  ExpectResult(Migrate({CreateRecord(v1::VmInfo::LOST, "a", 1)}), false, "a", 1);
}

TEST_F(MigrateOperationTest, LossAfterTheRecordIsAMove) {
  ExpectResult(Migrate({CreateRecord(v1::VmInfo::LOST, "b", kAttemptEpoch)}), true, "b",
               kAttemptEpoch);
}

TEST_F(MigrateOperationTest, CommitThatIsReclaimedIsNotAMove) {
  ExpectResult(Migrate({CreateRecord(v1::VmInfo::MIGRATING, "b", kAttemptEpoch),
                        CreateRecord(v1::VmInfo::RUNNING, "a", kAttemptEpoch + 1)}),
               false, "a", kAttemptEpoch + 1);
}

TEST_F(MigrateOperationTest, ResultIsUnknownAfterALaterAttempt) {
  for (const char* host : {"a", "c"}) {
    ExpectUnknownResult(Migrate({CreateRecord(v1::VmInfo::RUNNING, host, kAttemptEpoch + 2)}));
  }
}

// An owner that stays alive, while the caller of a change gets no answer.
class UnansweredRequestTest : public testing::Test {
 protected:
  UnansweredRequestTest() {
    server_->SetExecutor([](const std::function<void()>& task) { task(); });
    server_->AddMethod<v1::FindLocalVmRequest, v1::FindLocalVmReply>(
        [](const auto&, const auto& responder) {
          v1::FindLocalVmReply reply;
          reply.set_presence(v1::VM_PRESENCE_OWNED);
          reply.set_epoch(3);
          responder.Send(reply);
        });
    server_->AddMethod<v1::GetVmRequest, v1::GetVmReply>(
        [this](const auto&, const auto& responder) {
          v1::GetVmReply reply = CreateRecord(v1::VmInfo::RUNNING, "a", 1);
          reply.add_api_addresses(address_);
          responder.Send(reply);
        });
  }

  std::unique_ptr<RpcServer> server_ = RpcServer::Create("127.0.0.1:0", nullptr).value();
  std::string address_ = HostPort{"127.0.0.1", server_->GetPort()}.Format();
  ClusterClient client_{{}, {.endpoints = {address_}, .tls = false}, std::nullopt};
};

TEST_F(UnansweredRequestTest, MigrateReportsAnUnknownResult) {
  server_->AddMethod<v1::MigrateVmRequest, v1::MigrateVmReply>(
      [](const auto& request, const auto&) { EXPECT_EQ(request.max_epoch(), 3); });
  server_->Start();

  EXPECT_THAT(MigrateVm(client_, "web", {}).status().ToString(),
              testing::HasSubstr("not yet known"));
}

TEST_F(UnansweredRequestTest, DestroyReportsAnUnknownResultIfItsRetryIsRefused) {
  server_->AddMethod<v1::DestroyVmRequest, v1::DestroyVmReply>(
      [call_count = 0](const auto&, const auto& responder) mutable {
        if (call_count++ > 0) responder.Send(absl::FailedPreconditionError("the VM is migrating"));
      });
  server_->Start();

  EXPECT_THAT(DestroyVm(client_, "web").ToString(), testing::HasSubstr("not yet known"));
}

TEST_F(UnansweredRequestTest, ListIsRepeatedIfItsHostGoesSilent) {
  // The first list and the probe that follows it get no reply.
  std::optional<Responder<v1::ListVmsReply>> pending_list;
  std::optional<Responder<v1::HostStatus>> pending_probe;
  server_->AddMethod<v1::ListVmsRequest, v1::ListVmsReply>([&](const auto&, const auto& responder) {
    if (pending_list) return responder.Send(v1::ListVmsReply());
    pending_list = responder;
  });
  server_->AddMethod<v1::GetHostStatusRequest, v1::HostStatus>(
      [&](const auto&, const auto& responder) {
        if (!pending_list || pending_probe) return responder.Send(v1::HostStatus());
        pending_probe = responder;
      });
  server_->Start();

  EXPECT_EQ(ListVms(client_).status(), absl::OkStatus());
}

}  // namespace
}  // namespace cutover
