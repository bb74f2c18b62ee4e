#include "client/migrate_operation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "base/host_port.h"
#include "client/vm_operations.h"
#include "rpc/rpc_server.h"

namespace cutover {
namespace {

constexpr uint64_t kAttemptEpoch = 2;

// A source whose attempt aborts, and a directory that answers `late_reply` to the next
// `late_read_count` reads before it shows the result.
class MigrateOperationTest : public testing::Test {
 protected:
  MigrateResult Migrate(int late_read_count, const absl::StatusOr<v1::GetVmReply>& late_reply) {
    const auto server = RpcServer::Create("127.0.0.1:0", nullptr).value();
    const std::string address = HostPort{"127.0.0.1", server->GetPort()}.Format();
    server->SetExecutor([](const std::function<void()>& task) { task(); });
    server->AddMethod<v1::FindLocalVmRequest, v1::FindLocalVmReply>(
        [](const auto&, const auto& responder) { responder.Send(v1::FindLocalVmReply()); });
    server->AddMethod<v1::MigrateVmRequest, v1::MigrateVmReply>(
        [this](const auto&, const auto& responder) {
          v1::MigrateVmReply reply;
          reply.mutable_attempt()->set_source("a");
          reply.mutable_attempt()->set_epoch(kAttemptEpoch);
          reply.mutable_attempt()->set_outcome(v1::MIGRATION_OUTCOME_ABORTED);
          has_attempt_ended_ = true;
          responder.Send(reply);
        });
    server->AddMethod<v1::GetVmRequest, v1::GetVmReply>([&](const auto&, const auto& responder) {
      if (has_attempt_ended_ && read_count_++ < late_read_count) return responder.Send(late_reply);
      v1::GetVmReply reply =
          CreateRecord(v1::VmInfo::RUNNING, has_attempt_ended_ ? kAttemptEpoch + 1 : 1);
      reply.add_api_addresses(address);
      responder.Send(reply);
    });
    server->Start();
    ClusterClient client({}, {.endpoints = {address}, .tls = false}, std::nullopt);
    return MigrateVm(client, "web", {}).value();
  }

  static v1::GetVmReply CreateRecord(v1::VmInfo::State state, uint64_t epoch) {
    v1::GetVmReply reply;
    reply.mutable_vm()->set_host("a");
    reply.mutable_vm()->set_state(state);
    reply.mutable_vm()->set_epoch(epoch);
    if (state != v1::VmInfo::RUNNING) reply.mutable_vm()->set_source("a");
    return reply;
  }

  std::atomic<bool> has_attempt_ended_ = false;
  std::atomic<int> read_count_ = 0;
};

// The reads are 20 ms apart, so these outlast the 2 s for which a silent directory is waited for.
TEST_F(MigrateOperationTest, WaitsUntilTheRecordShowsTheResult) {
  const MigrateResult result = Migrate(120, CreateRecord(v1::VmInfo::MIGRATING, 1));
  EXPECT_EQ(read_count_, 121);
  EXPECT_FALSE(result.has_moved);
  EXPECT_EQ(result.epoch, kAttemptEpoch + 1);
}

TEST_F(MigrateOperationTest, ReturnsTheSourcesResultIfTheRecordCannotBeRead) {
  const MigrateResult result = Migrate(1, absl::NotFoundError("the VM was destroyed"));
  EXPECT_EQ(read_count_, 1);
  EXPECT_EQ(result.attempt.value().outcome(), v1::MIGRATION_OUTCOME_ABORTED);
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
          v1::GetVmReply reply;
          reply.mutable_vm()->set_state(v1::VmInfo::RUNNING);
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

}  // namespace
}  // namespace cutover
