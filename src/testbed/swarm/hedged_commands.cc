#include "swarm/hedged_commands.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "swarm/draw.h"

namespace cutover::swarm {
namespace {

constexpr Duration kCallTimeout = 1000s;
// A command's reads and its write are about this many transactions.
constexpr uint32_t kMaxPauseIndex = 7;

}  // namespace

struct HedgedCommands::Command {
  size_t request_id = 0;
  std::optional<std::string> result;
  uint32_t pending_copy_count = 0;
  // Once a copy has a final result, or all have ended.
  bool has_returned = false;
  // The number of restores and the revision at the first final result.
  std::optional<std::pair<uint64_t, Revision>> return_version;
};

// The host that executes one copy, and its connection to the directory.
class HedgedCommands::Copy final : public KeyValueStore {
 public:
  Copy(simulator::Testbed& testbed, KeyValueStore& store, const Command& command, Random& random,
       Duration pause_duration, Mutation mutation)
      : testbed_(testbed),
        store_(store),
        command_(command),
        pause_index_(DrawBetween(random, 0, kMaxPauseIndex)),
        pause_duration_(pause_duration),
        store_client_(*this, testbed.GetWorld().GetOperator().GetTimers(), random.DrawBits()),
        drain_client_(
            DrainClient::Create(simulator::CreateDrainEnvironment(testbed.GetWorld().GetOperator(),
                                                                  store_client_, mutation),
                                kCallTimeout)) {}

  DrainClient& GetClient() { return *drain_client_; }

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    const Duration delay = commit_count_++ == pause_index_ ? pause_duration_ : 0s;
    const auto live_callback = std::make_shared<CommitCallback>(std::move(done));
    // The transaction is sent and checked even if its caller has dropped the handle.
    testbed_.GetWorld().GetOperator().Post(
        [this, transaction = std::move(transaction), callback = std::weak_ptr(live_callback)] {
          SendTransaction(transaction, callback);
        },
        delay);
    return live_callback;
  }

  RequestHandle Watch(std::string key, WatchCallback on_change) override {
    return store_.Watch(std::move(key), std::move(on_change));
  }

  Attachment GetAttachment() const override { return store_.GetAttachment(); }
  RequestHandle WatchAttachment(const std::function<void()>& on_change) override {
    return store_.WatchAttachment(on_change);
  }

 private:
  void SendTransaction(const Transaction& transaction,
                       const std::weak_ptr<CommitCallback>& callback) {
    const bool is_write = std::ranges::any_of(transaction.on_success, [](const auto& operation) {
      return operation.kind != StoreOperation::Kind::kGet;
    });
    const uint64_t restore_count = testbed_.GetWorld().GetDirectory().GetRestoreCount();
    requests_.push_back(
        store_.Commit(transaction, [=, this](absl::StatusOr<TransactionResult> result) {
          if (is_write && result.ok() && result->succeeded && command_.return_version &&
              std::pair(restore_count, result->revision) > *command_.return_version) {
            testbed_.GetViolations().Add(
                "P6: command {} returned at revision {}, and a copy wrote revision {}",
                command_.request_id, command_.return_version->second, result->revision);
          }
          if (const auto done = callback.lock()) (*done)(std::move(result));
        }));
  }

  simulator::Testbed& testbed_;
  KeyValueStore& store_;
  const Command& command_;
  uint32_t pause_index_;
  Duration pause_duration_;
  uint32_t commit_count_ = 0;
  std::vector<RequestHandle> requests_;
  StoreClient store_client_;
  std::unique_ptr<DrainClient> drain_client_;
};

HedgedCommands::HedgedCommands(simulator::Testbed& testbed, KeyValueStore& store, Mutation mutation,
                               uint64_t seed)
    : testbed_(testbed), store_(store), mutation_(mutation), random_(seed) {}

HedgedCommands::~HedgedCommands() = default;

void HedgedCommands::SendCopies(
    const std::function<void(DrainClient&, const CopyCallback&)>& send_copy) {
  Command& command = *commands_.emplace_back(std::make_unique<Command>());
  command.request_id = commands_.size();
  ++pending_command_count_;
  const uint32_t copy_count = DrawBetween(random_, 1, 3);
  command.pending_copy_count = copy_count;
  for (uint32_t index = 0; index < copy_count; ++index) {
    const Duration pause_duration = index == 0 ? 0s : DrawLogDuration(random_, 100us, 300ms);
    copies_.push_back(
        std::make_unique<Copy>(testbed_, store_, command, random_, pause_duration, mutation_));
    ++pending_copy_count_;
    send_copy(copies_.back()->GetClient(),
              [this, &command](const CopyResult& result) { CheckResult(command, result); });
  }
}

void HedgedCommands::CheckResult(Command& command, const CopyResult& result) {
  --pending_copy_count_;
  if (--command.pending_copy_count == 0 || result.is_final) {
    if (!std::exchange(command.has_returned, true)) --pending_command_count_;
  }
  if (result.is_final && !command.return_version) {
    const simulator::VirtualDirectory& directory = testbed_.GetWorld().GetDirectory();
    command.return_version = {directory.GetRestoreCount(), directory.GetDatabase().GetRevision()};
  }
  if (!command.result) {
    command.result = result.text;
  } else if (result.text && result.text != command.result) {
    testbed_.GetViolations().Add("P6: copies of command {} returned '{}' and '{}'",
                                 command.request_id, *command.result, *result.text);
  }
}

}  // namespace cutover::swarm
