#include "simulator/virtual_store.h"

namespace cutover::simulator {
namespace {

constexpr Duration kRequestTimeout = 3s;

std::string_view GetFirstKey(const Transaction& transaction) {
  if (transaction.on_success.empty()) return "";
  return transaction.on_success.front().key;
}

// Events hold the connection, and outlive the product's objects. Only the client's scheduler uses
// the fields that change.
class VirtualContinuityStream final : public ContinuityStream {
 public:
  VirtualContinuityStream(Fabric& fabric, Process& process, VirtualDirectory& directory)
      : connection_(std::make_shared<Connection>(fabric, process, directory)) {}
  VirtualContinuityStream(const VirtualContinuityStream&) = delete;
  VirtualContinuityStream& operator=(const VirtualContinuityStream&) = delete;
  ~VirtualContinuityStream() override {
    connection_->on_change = [](bool /*is_open*/) {};
    connection_->waiters.clear();
  }

  void Start(std::function<void(bool)> on_change) override {
    connection_->on_change = std::move(on_change);
    Open(connection_);
  }

  void Confirm(std::function<void()> done) override {
    const uint64_t sequence = connection_->next_sequence++;
    connection_->waiters.emplace(sequence, std::move(done));
    connection_->Send(
        [connection = connection_, sequence, outage_count = connection_->outage_count] {
          if (outage_count != connection->directory.GetOutageCount()) return;
          connection->Reply([connection, sequence] {
            auto& waiters = connection->waiters;
            while (!waiters.empty() && waiters.begin()->first <= sequence) {
              waiters.extract(waiters.begin()).mapped()();
            }
          });
        });
  }

 private:
  struct Connection {
    Connection(Fabric& fabric, Process& process, VirtualDirectory& directory)
        : fabric(fabric), process(process), directory(directory) {}

    void Send(Action arrival) const {
      process.Emit([&fabric = fabric, &from = process.GetMachine(), &to = directory.GetMachine(),
                    arrival = std::move(arrival)]() mutable {
        fabric.SendReliably(from, to, {}, std::move(arrival));
      });
    }

    void Reply(Action arrival) const {
      fabric.SendReliably(directory.GetMachine(), process.GetMachine(), {},
                          [&process = process, arrival = std::move(arrival)]() mutable {
                            process.Dispatch(std::move(arrival));
                          });
    }

    Fabric& fabric;
    Process& process;
    VirtualDirectory& directory;
    std::function<void(bool)> on_change;
    // The directory's when the stream was opened. Empty while it is not open.
    std::optional<uint64_t> outage_count;
    uint64_t end_count = 0;
    std::map<uint64_t, std::function<void()>> waiters;
    uint64_t next_sequence = 0;
  };

  // The fabric may deliver the end of a stream before its opening.
  static void Open(const std::shared_ptr<Connection>& connection) {
    const auto on_open = [connection, end_count = connection->end_count] {
      connection->Reply([connection, end_count, count = connection->directory.GetOutageCount()] {
        if (end_count != connection->end_count) return;
        connection->outage_count = count;
        connection->on_change(true);
      });
    };
    const auto on_end = [connection] {
      connection->Reply([connection] {
        ++connection->end_count;
        connection->waiters.clear();
        if (std::exchange(connection->outage_count, std::nullopt)) connection->on_change(false);
        Open(connection);
      });
    };
    connection->Send([connection, on_open, on_end] {
      connection->directory.OpenStream(connection->process.GetMachine(), on_open, on_end);
    });
  }

  std::shared_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<ContinuityStream> VirtualStore::CreateContinuityStream() {
  return std::make_unique<VirtualContinuityStream>(fabric_, process_, directory_);
}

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
