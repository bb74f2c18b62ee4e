#include "simulator/virtual_store.h"

namespace cutover::simulator {
namespace {

constexpr Duration kRequestTimeout = 3s;

std::string_view GetFirstKey(const Transaction& transaction) {
  if (transaction.on_success.empty()) return "";
  return transaction.on_success.front().key;
}

}  // namespace

struct VirtualStore::Request {
  Request(TimerQueue& timers, CommitCallback callback)
      : done(std::move(callback)),
        timeout(timers, [this] { Finish(absl::DeadlineExceededError("the request timed out")); }) {}

  void Finish(absl::StatusOr<TransactionResult> result) {
    timeout.Stop();
    if (done) std::exchange(done, nullptr)(std::move(result));
  }

  CommitCallback done;
  Timer timeout;
};

struct VirtualStore::Subscription {
  WatchCallback on_change;
  // The restore count and the revision of the latest report.
  std::pair<uint64_t, Revision> version;
};

RequestHandle VirtualStore::Commit(Transaction transaction, CommitCallback done) {
  ++request_count_;
  auto request = std::make_shared<Request>(process_.GetTimers(), std::move(done));
  request->timeout.StartAfter(kRequestTimeout);
  process_.Emit(
      [this, transaction = std::move(transaction), weak = std::weak_ptr(request)]() mutable {
        SendRequest(std::move(transaction), weak);
      });
  return request;
}

void VirtualStore::SendRequest(Transaction transaction, std::weak_ptr<Request> request) {
  Machine& client = process_.GetMachine();
  Machine& server = directory_.GetMachine();
  const std::optional<Duration> delay = fabric_.DrawDatagramDelay(client, server);
  fabric_.Trace(client, "{} directory: {} {}", delay ? "to" : "lost to",
                transaction.IsPlainRead() ? "read" : "write", GetFirstKey(transaction));
  if (!delay) return;
  client.scheduler.ScheduleOn(
      server.scheduler, *delay,
      [this, transaction = std::move(transaction), request = std::move(request)]() mutable {
        directory_.Execute(std::move(transaction),
                           [this, request](absl::StatusOr<TransactionResult> result) {
                             SendReply(std::move(result), request);
                           });
      });
}

void VirtualStore::SendReply(absl::StatusOr<TransactionResult> result,
                             std::weak_ptr<Request> request) {
  Machine& client = process_.GetMachine();
  Machine& server = directory_.GetMachine();
  const std::optional<Duration> delay = fabric_.DrawDatagramDelay(server, client);
  if (!delay) return;
  Action finish = [this, result = std::move(result), request = std::move(request)]() mutable {
    const std::shared_ptr<Request> live_request = request.lock();
    if (!live_request) return;
    if (result.ok()) {
      for (const StoreOperationResult& part : result->results) record_count_ += part.entries.size();
      fabric_.Trace(process_.GetMachine(), "from directory: succeeded {} at revision {}",
                    result->succeeded, result->revision);
    }
    live_request->Finish(std::move(result));
  };
  server.scheduler.ScheduleOn(
      client.scheduler, *delay,
      [this, finish = std::move(finish)]() mutable { process_.Dispatch(std::move(finish)); });
}

RequestHandle VirtualStore::Watch(std::string key, WatchCallback on_change) {
  ++request_count_;
  auto subscription = std::make_shared<Subscription>(Subscription{std::move(on_change)});
  VirtualDirectory::Watcher watcher = [this,
                                       weak = std::weak_ptr(subscription)](const auto& entry) {
    if (weak.expired()) return false;
    SendChange(entry, weak);
    return true;
  };
  fabric_.SendReliably(process_.GetMachine(), directory_.GetMachine(), {},
                       [this, key = std::move(key), watcher = std::move(watcher)] {
                         directory_.Watch(key, watcher);
                       });
  return subscription;
}

void VirtualStore::SendChange(std::optional<KeyValue> entry,
                              std::weak_ptr<Subscription> subscription) {
  Action report =
      [entry = std::move(entry), subscription = std::move(subscription),
       version = std::pair(directory_.GetRestoreCount(), directory_.GetDatabase().GetRevision())] {
        const std::shared_ptr<Subscription> live_subscription = subscription.lock();
        if (!live_subscription || version < live_subscription->version) return;
        live_subscription->version = version;
        live_subscription->on_change(entry);
      };
  fabric_.SendReliably(
      directory_.GetMachine(), process_.GetMachine(), {},
      [this, report = std::move(report)]() mutable { process_.Dispatch(std::move(report)); });
}

}  // namespace cutover::simulator
