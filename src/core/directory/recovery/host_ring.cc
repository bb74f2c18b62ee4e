#include "directory/recovery/host_ring.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <string_view>
#include <utility>

namespace cutover {
namespace {

// For a fence whose signal failed.
constexpr Duration kRefreshInterval = 10s;

// The store lists keys only in ascending order, so the index has each host twice. A key's value is
// the host's name, and the host watches its ascending key.
enum class Order : uint8_t { kAscending, kDescending };

std::string GetIndexPrefix(Order order) {
  return fmt::format("{}ring/{}/", kKeyPrefix, order == Order::kAscending ? "up" : "down");
}

std::string GetIndexKey(Order order, const std::string& name) {
  const auto id = static_cast<uint64_t>(HostRef::Create(name, 0, "").id);
  return fmt::format("{}{:016x}", GetIndexPrefix(order), order == Order::kAscending ? id : ~id);
}

StoreOperation PutIndexKey(Order order, const std::string& name) {
  return StoreOperation::Put(GetIndexKey(order, name), name);
}

std::vector<StoreOperation> CreateNeighborGets(Order order, const std::string& name) {
  const std::string prefix = GetIndexPrefix(order);
  const std::string key = GetIndexKey(order, name);
  return {StoreOperation::GetRange(key + '\0', GetPrefixEnd(prefix), kSuccessorCount),
          StoreOperation::GetRange(prefix, key, kSuccessorCount)};
}

std::vector<std::string> DecodeNeighbors(const TransactionResult& result) {
  std::vector<std::string> names;
  for (const StoreOperationResult& range : result.results) {
    for (const KeyValue& entry : range.entries) names.push_back(entry.value);
  }
  names.resize(std::min(names.size(), kSuccessorCount));
  return names;
}

Transaction CreateSignal(const TransactionResult& predecessors) {
  Transaction signal;
  for (const std::string& name : DecodeNeighbors(predecessors)) {
    signal.on_success.push_back(PutIndexKey(Order::kAscending, name));
  }
  return signal;
}

}  // namespace

RequestHandle SignalPredecessors(StoreClient& client, const std::string& name, Duration timeout,
                                 std::function<void()> done) {
  const auto step = std::make_shared<RequestHandle>();
  *step = client.Commit({.on_success = CreateNeighborGets(Order::kDescending, name)}, timeout,
                        [&client, &next = *step, timeout,
                         done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
                          if (!result.ok()) return done();
                          next = client.Commit(CreateSignal(*result), timeout,
                                               [done](const auto& /*result*/) { done(); });
                        });
  return step;
}

HostRing::HostRing(StoreClient& client, HostRef self, std::function<void()> on_change)
    : client_(client),
      self_(std::move(self)),
      on_change_(std::move(on_change)),
      watch_(client.GetStore().Watch(GetIndexKey(Order::kAscending, self_.name),
                                     [this](const auto& /*entry*/) { ReadSuccessors(); })),
      refresh_timer_(client.GetTimers(), [this] { ReadSuccessors(); }) {}

void HostRing::Commit(Transaction transaction, RequestHandle& step,
                      std::function<void(const TransactionResult&)> done) {
  transaction.generation = generation_;
  transaction.priority = Priority::kBackground;
  step = client_.Commit(std::move(transaction), kNoTimeout,
                        [done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
                          if (result.ok()) done(*result);
                        });
}

// An index key's value never changes, so its writes need no compare.
void HostRing::Join() {
  generation_ = client_.GetGenerationId();
  read_ = nullptr;
  refresh_timer_.Stop();
  Transaction join{.on_success = CreateNeighborGets(Order::kDescending, self_.name)};
  for (const Order order : {Order::kAscending, Order::kDescending}) {
    join.on_success.push_back(PutIndexKey(order, self_.name));
    for (const HostView& host : successors_) {
      if (!host.is_fenced) join.on_success.push_back(PutIndexKey(order, host.record.ref().name()));
    }
  }
  Commit(std::move(join), join_, [this](const TransactionResult& result) {
    Transaction signal = CreateSignal(result);
    join_ = nullptr;
    ReadSuccessors();
    if (!signal.on_success.empty()) Commit(std::move(signal), signal_, [](const auto&) {});
  });
}

void HostRing::ReadSuccessors() {
  if (generation_ != client_.GetGenerationId() || join_ != nullptr) return;
  Transaction read{.on_success = CreateNeighborGets(Order::kAscending, self_.name)};
  Commit(std::move(read), read_,
         [this](const TransactionResult& result) { ReadRecords(DecodeNeighbors(result)); });
}

void HostRing::ReadRecords(const std::vector<std::string>& names) {
  const Duration jitter(client_.GetRandom().DrawBelow(kRefreshInterval.count() / 4));
  refresh_timer_.StartAfter(kRefreshInterval - jitter);
  if (names.empty()) return;
  Transaction read;
  for (const std::string& name : names) {
    read.on_success.push_back(StoreOperation::Get(GetHostKey(name)));
  }
  Commit(std::move(read), read_, [this](const TransactionResult& result) { OnRecords(result); });
}

// Fenced hosts leave the index, or else retired ones could be all that precede a new host.
void HostRing::OnRecords(const TransactionResult& result) {
  std::erase_if(successors_, [](const HostView& host) { return !host.is_fenced; });
  if (successors_.size() > kSuccessorCount) {
    successors_.erase(successors_.begin(), successors_.end() - kSuccessorCount);
  }
  Transaction removal;
  for (const StoreOperationResult& get : result.results) {
    const auto host = DecodeHost(get.entries.empty() ? KeyValue() : get.entries.front());
    if (!host.ok()) continue;
    const std::string& name = host->record.ref().name();
    std::erase_if(successors_,
                  [&](const HostView& old) { return old.record.ref().name() == name; });
    successors_.push_back(*host);
    if (!host->is_fenced) continue;
    removal.compares.push_back(Compare::RevisionEquals(GetHostKey(name), get.entries[0].revision));
    for (const Order order : {Order::kAscending, Order::kDescending}) {
      removal.on_success.push_back(StoreOperation::Delete(GetIndexKey(order, name)));
    }
  }
  if (on_change_) on_change_();
  if (removal.compares.empty()) return;
  Commit(std::move(removal), read_, [this](const auto& /*result*/) { ReadSuccessors(); });
}

}  // namespace cutover
