#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "drain/commands/drain_client.h"
#include "drain/commands/drain_operation.h"
#include "simulator/testbed.h"

namespace cutover::swarm {

// Sends operator commands as a hedging client does: up to three copies, each but the first through
// a host that pauses before one of its transactions. It reports a violation of P6 if a copy writes
// after its command has returned, or if two copies return different results.
class HedgedCommands {
 public:
  HedgedCommands(simulator::Testbed& testbed, KeyValueStore& store, Mutation mutation,
                 uint64_t seed);
  ~HedgedCommands();

  // Call it from an event of the operator's process. `on_success`, unless null, runs for each copy
  // that succeeds.
  template <typename Request, typename Reply>
  void Send(void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>),
            Request request, const std::function<void()>& on_success = nullptr) {
    request.set_request_id(commands_.size() + 1);
    request.set_log_segment(1);
    request.set_issue_generation(GetGenerationId());
    SendCopies([method, request, on_success](DrainClient& client, const CopyCallback& done) {
      (client.*method)(request, [done, on_success](const absl::StatusOr<Reply>& reply) {
        if (IsUnconfirmed(reply.status())) return done({.is_final = true});
        if (absl::IsUnavailable(reply.status()) || absl::IsOutOfRange(reply.status()))
          return done({});
        if (reply.ok() && on_success) on_success();
        done({true, reply.ok() ? reply->ShortDebugString() : reply.status().ToString()});
      });
    });
  }

  // The one that a command sent now would name.
  GenerationId GetGenerationId() const { return store_.GetAttachment().generation.id; }
  bool HaveAllCommandsReturned() const { return pending_command_count_ == 0; }
  bool HaveAllCopiesEnded() const { return pending_copy_count_ == 0; }

 private:
  struct CopyResult {
    // False if the client would try again, as while the directory recovers.
    bool is_final = false;
    // Nullopt also if the command is recorded, but a host has not confirmed it.
    std::optional<std::string> text;
  };
  using CopyCallback = std::function<void(const CopyResult&)>;
  struct Command;
  class Copy;

  void SendCopies(const std::function<void(DrainClient&, const CopyCallback&)>& send_copy);
  void CheckResult(Command& command, const CopyResult& result);

  simulator::Testbed& testbed_;
  KeyValueStore& store_;
  Mutation mutation_;
  Random random_;
  std::vector<std::unique_ptr<Command>> commands_;
  std::vector<std::unique_ptr<Copy>> copies_;
  uint32_t pending_command_count_ = 0;
  uint32_t pending_copy_count_ = 0;
};

}  // namespace cutover::swarm
