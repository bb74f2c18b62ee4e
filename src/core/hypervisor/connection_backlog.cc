#include "hypervisor/connection_backlog.h"

#include <algorithm>
#include <ranges>

namespace cutover {
namespace {

template <typename Map>
auto GetConnectionsOf(Map& connections, VmId remote) {
  return std::ranges::subrange(connections.lower_bound({remote, 0}),
                               connections.upper_bound({remote, UINT32_MAX}));
}

}  // namespace

bool ConnectionBacklog::Add(const Connection& connection, uint32_t max_count_per_vm) {
  return connections_.size() < kMaxSize &&
         std::ranges::distance(GetConnectionsOf(connections_, connection.remote)) <
             max_count_per_vm &&
         connections_.emplace(connection.GetKey(), connection).second;
}

Connection* ConnectionBacklog::FindOpen(BindingKey key) {
  const auto found = connections_.find(key);
  return found == connections_.end() || found->second.is_closed != 0 ? nullptr : &found->second;
}

void ConnectionBacklog::CloseAll(VmId remote) {
  for (auto& [key, connection] : GetConnectionsOf(connections_, remote)) connection.is_closed = 1;
}

const Connection* ConnectionBacklog::FindNext(PortNumber listener) const {
  const auto has_listener = [&](const auto& entry) { return entry.second.listener == listener; };
  auto found = std::find_if(connections_.upper_bound({last_removed_remote_, UINT32_MAX}),
                            connections_.end(), has_listener);
  if (found == connections_.end()) found = std::ranges::find_if(connections_, has_listener);
  return found == connections_.end() ? nullptr : &found->second;
}

void ConnectionBacklog::Remove(BindingKey key) {
  last_removed_remote_ = key.first;
  connections_.erase(key);
}

std::vector<Connection> ConnectionBacklog::List() const {
  std::vector<Connection> list;
  list.reserve(connections_.size());
  for (const auto& [key, connection] : connections_) list.push_back(connection);
  return list;
}

void ConnectionBacklog::Export(std::string& output) const {
  for (const auto& [key, connection] : connections_) AppendRecord(output, connection);
}

bool ConnectionBacklog::Import(ByteSpan input) {
  for (ByteReader reader(input); !reader.IsEmpty();) {
    Connection connection;
    if (!reader.Read(connection) || !Add(connection, kMaxSize)) return false;
  }
  return true;
}

}  // namespace cutover
