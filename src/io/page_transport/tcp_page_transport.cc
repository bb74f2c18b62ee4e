#include "page_transport/tcp_page_transport.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "memory/mapped_memory.h"

namespace cutover {
namespace {

// A handshake costs about as much CPU time as 2 MiB of pages, so it stays a small share.
constexpr uint64_t kBytesPerConnection = uint64_t{32} << 20;

std::pair<AttemptId, uint64_t> GetRegion(AttemptId attempt, PageIndex page) {
  return {attempt, page / (kHugePageSize / kPageSize)};
}

absl::Status CheckIncarnation(const HostRef& expected,
                              const absl::StatusOr<StreamHandshaker::StreamPtr>& stream) {
  if (!stream.ok() || (*stream)->session.peer.IsSameIncarnation(expected)) return stream.status();
  return absl::NotFoundError(fmt::format("the host has restarted as incarnation {}, expected {}",
                                         (*stream)->session.peer.incarnation,
                                         expected.incarnation));
}

// Runs `function` on the connection's thread, unless the connection has been closed.
template <typename Function>
void PostToSender(PageWorker& worker, uint64_t connection_id, Function function) {
  worker.thread.Post([&worker, connection_id, function = std::move(function)] {
    const auto found = worker.senders.find(connection_id);
    if (found != worker.senders.end()) function(found->second);
  });
}

void CloseSender(PageWorker& worker, uint64_t connection_id) {
  worker.thread.Post([&worker, connection_id] { worker.senders.erase(connection_id); });
}

}  // namespace

TcpPageTransport::TcpPageTransport(EventLoop& loop, LocalHost& local, LoopThread& handshake_thread,
                                   StreamHandshaker& handshaker)
    : loop_(loop),
      local_(local),
      handshake_thread_(handshake_thread),
      handshaker_(handshaker),
      mailbox_(loop),
      delayed_results_(loop.GetTimers()),
      idle_timer_(loop.GetTimers(), [this] { CloseIdleDestinations(); }),
      compressor_(loop.GetTimers(), *local.GetOptions().memory),
      workers_(/*uses_tls=*/local.GetOptions().credentials != nullptr) {}

void TcpPageTransport::AddStream(const StreamHandshaker::StreamPtr& stream) {
  PageWorker& worker = workers_.SelectWorker(stream->session.purpose);
  worker.thread.Post([this, &worker, stream, id = workers_.CreateConnectionId()] {
    worker.receivers.try_emplace(id, worker.thread.GetLoop(), std::move(*stream), local_,
                                 receive_limiter_, receive_table_, worker.decoder, [&worker, id] {
                                   worker.receivers.erase(id);
                                   if (worker.receivers.empty()) worker.decoder = {};
                                 });
  });
}

void TcpPageTransport::Connect(const HostRef& to) {
  Destination& destination = UseDestination(to);
  for (const Purpose purpose : {Purpose::kPages, Purpose::kUrgentPages}) {
    if (std::ranges::count(destination.connections, purpose, &Connection::purpose) == 0) {
      OpenConnection(destination, purpose);
    }
  }
}

void TcpPageTransport::Send(const HostRef& to, PageBatch batch, Callback done) {
  CUTOVER_CHECK(batch.pages.size() <= kMaxBatchPages && batch.memory->GetData() != nullptr);
  Connect(to);
  Destination& destination = UseDestination(to);
  if (NeedsAnotherConnection(destination, batch)) OpenConnection(destination, Purpose::kPages);
  Connection& connection = SelectConnection(destination, batch);
  destination.sent_bytes += batch.pages.size() * kPageSize;
  connection.pending_page_count += batch.pages.size();
  if (!batch.pages.empty()) connection.last_region = GetRegion(batch.attempt, batch.pages.back());

  const auto outbound = std::make_shared<OutboundBatch>();
  outbound->id = ++last_batch_id_;
  outbound->hashes = PrepareHashes(destination, batch);
  outbound->batch = std::move(batch);
  pending_batches_[outbound->id] = {
      {to.id, to.incarnation}, connection.id, outbound, std::move(done)};
  PostToSender(*connection.worker, connection.id,
               [outbound](PageSender& sender) { sender.Enqueue(outbound); });
}

bool TcpPageTransport::HasUnsentBatch(const HostRef& to) const {
  return std::ranges::any_of(pending_batches_, [&](const auto& entry) {
    return entry.second.destination.first == to.id && !entry.second.outbound->awaits_peer;
  });
}

bool TcpPageTransport::CanCompress(const HostRef& to) {
  const auto found = destinations_.find({to.id, to.incarnation});
  return found != destinations_.end() && found->second.path->accepts_encoded_pages &&
         compressor_.HasFreeSlot();
}

void TcpPageTransport::Compress(std::shared_ptr<PageCompression> compression) {
  const auto table = hash_tables_.find(compression->attempt);
  std::optional<BlockHashKey> hash_key;
  if (compression->records_hashes && table != hash_tables_.end())
    hash_key = table->second->GetKey();
  compressor_.Compress(std::move(compression), hash_key);
}

std::shared_ptr<BlockHashTable> TcpPageTransport::PrepareHashes(const Destination& destination,
                                                                PageBatch& batch) {
  const auto found = hash_tables_.find(batch.attempt);
  std::shared_ptr<BlockHashTable> table = found != hash_tables_.end() ? found->second : nullptr;
  if (!batch.records_hashes) return table;
  if (table == nullptr && destination.path->accepts_encoded_pages) {
    table = BlockHashTable::Create(batch.memory->GetPageCount(), reclaim_thread_);
    if (table != nullptr) hash_tables_[batch.attempt] = table;
  }
  batch.records_hashes =
      table != nullptr && table->ChargeEntries(batch.pages, *local_.GetOptions().memory);
  return table;
}

void TcpPageTransport::CancelSending(AttemptId attempt) {
  hash_tables_.erase(attempt);
  for (auto& [id, pending] : pending_batches_) {
    if (pending.outbound->batch.attempt != attempt) continue;
    pending.outbound->is_cancelled = true;
    pending.done = nullptr;
  }
}

void TcpPageTransport::StartReceiving(AttemptId attempt, HostId source,
                                      std::shared_ptr<GuestMemory> memory) {
  CUTOVER_CHECK(memory->GetData() != nullptr);
  receive_table_.Add(attempt, source, std::move(memory));
}

void TcpPageTransport::StopReceiving(AttemptId attempt) { receive_table_.Remove(attempt); }

void TcpPageTransport::SetBandwidthLimit(uint64_t bytes_per_second) {
  // The limiter runs on the page threads' clock, which need not be the host loop's.
  receive_limiter_.SetRate(bytes_per_second, SteadyClock().Now());
  workers_.SetBandwidthLimit(bytes_per_second);
  bandwidth_limit_ = bytes_per_second;
}

TcpPageTransport::Destination& TcpPageTransport::UseDestination(const HostRef& host) {
  const auto [entry, is_new] = destinations_.try_emplace({host.id, host.incarnation});
  Destination& destination = entry->second;
  if (is_new) destination.host = host;
  destination.last_use_time = loop_.Now();
  idle_timer_.StartNoLaterThan(destination.last_use_time + local_.GetOptions().page_idle_timeout);
  return destination;
}

TcpPageTransport::Connection* TcpPageTransport::FindConnection(const HostRef& host,
                                                               uint64_t connection_id) {
  const auto found = destinations_.find({host.id, host.incarnation});
  if (found == destinations_.end()) return nullptr;
  std::vector<Connection>& connections = found->second.connections;
  const auto connection = std::ranges::find(connections, connection_id, &Connection::id);
  return connection != connections.end() ? &*connection : nullptr;
}

TcpPageTransport::Connection& TcpPageTransport::SelectConnection(Destination& destination,
                                                                 const PageBatch& batch) const {
  const Purpose purpose = batch.is_urgent ? Purpose::kUrgentPages : Purpose::kPages;
  // One thread would bound a hot guest's last rounds, and the others are free to share them.
  const bool may_use_any =
      batch.is_urgent && std::ranges::all_of(pending_batches_, [](const auto& entry) {
        return entry.second.outbound->batch.is_urgent;
      });
  const auto get_rank = [&](const Connection& connection) {
    // Two threads that fault in the same huge page would each allocate and clear one.
    const bool has_region = batch.is_first_copy && !batch.pages.empty() &&
                            connection.last_region == GetRegion(batch.attempt, batch.pages.front());
    const bool has_other_purpose = connection.purpose != purpose;
    return std::tuple(has_other_purpose && !may_use_any, !connection.is_established, !has_region,
                      connection.is_established ? connection.pending_page_count : 0,
                      has_other_purpose);
  };
  return *std::ranges::min_element(destination.connections, {}, get_rank);
}

bool TcpPageTransport::NeedsAnotherConnection(const Destination& destination,
                                              const PageBatch& batch) const {
  const auto is_idle = [](const Connection& connection) {
    return connection.purpose == Purpose::kPages && connection.is_established &&
           connection.pending_page_count == 0;
  };
  // One is the urgent connection.
  const size_t count = destination.connections.size() - 1;
  return !batch.is_urgent && count < workers_.GetMaxConnectionCount() &&
         count * kBytesPerConnection <=
             std::max(destination.sent_bytes, batch.memory->GetSizeBytes()) &&
         std::ranges::none_of(destination.connections, is_idle);
}

void TcpPageTransport::OpenConnection(Destination& destination, Purpose purpose) {
  PageWorker& worker = workers_.SelectWorker(purpose);
  const uint64_t id = workers_.CreateConnectionId();
  const HostRef& host = destination.host;
  const PageSender::Callbacks callbacks = CreateCallbacks(host, id);
  worker.thread.Post([this, &worker, id, callbacks, path = destination.path] {
    worker.senders.try_emplace(id, worker.thread.GetLoop(), local_, host_pacer_, path, worker.pipe,
                               callbacks);
  });
  const auto done = [this, &worker, id, host, callbacks](const auto& stream) {
    if (const absl::Status status = CheckIncarnation(host, stream); !status.ok()) {
      callbacks.on_failed(status);
      return;
    }
    PostToSender(worker, id,
                 [stream](PageSender& sender) { sender.SetStream(std::move(**stream)); });
    mailbox_.Post([this, host, id] {
      Connection* const connection = FindConnection(host, id);
      if (connection != nullptr) connection->is_established = true;
    });
  };
  handshake_thread_.Post([=, this] { handshaker_.Connect(host, purpose, done); });
  destination.connections.push_back({id, purpose, &worker});
}

PageSender::Callbacks TcpPageTransport::CreateCallbacks(const HostRef& host,
                                                        uint64_t connection_id) {
  const auto on_batch_done = [this, host_id = host.id](uint64_t batch_id,
                                                       const absl::StatusOr<uint64_t>& result) {
    const auto finish = [=, this] { FinishBatch(batch_id, result); };
    const LinkFault fault = local_.GetFault(host_id);
    const Duration delay = fault.outbound_delay + fault.inbound_delay;
    if (delay == Duration::zero()) {
      mailbox_.Post(finish);
    } else {
      mailbox_.Post([=, this] { delayed_results_.Schedule(delay, finish); });
    }
  };
  const auto on_failed = [this, host, connection_id](const absl::Status& status) {
    mailbox_.Post([=, this] { FailConnection(host, connection_id, status); });
  };
  return {on_batch_done, on_failed};
}

void TcpPageTransport::FinishBatch(uint64_t batch_id, const absl::StatusOr<uint64_t>& result) {
  const auto entry = pending_batches_.extract(batch_id);
  if (entry.empty()) return;
  const PendingBatch& pending = entry.mapped();
  Destination& destination = destinations_.at(pending.destination);
  destination.last_use_time = loop_.Now();
  for (Connection& connection : destination.connections) {
    if (connection.id == pending.connection_id) {
      connection.pending_page_count -= pending.outbound->batch.pages.size();
    }
  }
  if (pending.done != nullptr) pending.done(result);
}

void TcpPageTransport::FailConnection(const HostRef& host, uint64_t connection_id,
                                      const absl::Status& status) {
  const Connection* const connection = FindConnection(host, connection_id);
  if (connection == nullptr) return;
  // The others have the same path and segment size, and each would fail a further attempt if the
  // path's MTU has fallen. The close of an idle connection says nothing of the path.
  const bool closes_all = connection->is_established && connection->pending_page_count > 0;
  std::set<uint64_t> closed_ids;
  std::erase_if(destinations_.at({host.id, host.incarnation}).connections,
                [&](const Connection& other) {
                  if (!closes_all && other.id != connection_id) return false;
                  CloseSender(*other.worker, other.id);
                  closed_ids.insert(other.id);
                  return true;
                });

  std::vector<uint64_t> batch_ids;
  for (const auto& [id, pending] : pending_batches_) {
    if (closed_ids.contains(pending.connection_id)) batch_ids.push_back(id);
  }
  const absl::Status error =
      absl::UnavailableError(fmt::format("the page connection to host {} at {} failed: {}",
                                         host.name, host.address, std::string(status.message())));
  for (const uint64_t id : batch_ids) FinishBatch(id, error);
}

void TcpPageTransport::CloseIdleDestinations() {
  const TimePoint now = loop_.Now();
  const Duration timeout = local_.GetOptions().page_idle_timeout;
  for (const auto& [id, pending] : pending_batches_) {
    destinations_.at(pending.destination).last_use_time = now;
  }
  std::erase_if(destinations_, [&](const auto& entry) {
    const Destination& destination = entry.second;
    if (now < destination.last_use_time + timeout) {
      idle_timer_.StartNoLaterThan(destination.last_use_time + timeout);
      return false;
    }
    for (const Connection& connection : destination.connections) {
      CloseSender(*connection.worker, connection.id);
    }
    return true;
  });
}

}  // namespace cutover
