#include "vm/unconfirmed_ports.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr size_t kPortMemoryBytes = 80;
constexpr size_t kClientMemoryBytes = 192;
constexpr size_t kEncodedPortBytes = 8;
constexpr size_t kEncodedClientBytes = 16;

}  // namespace

void UnconfirmedPorts::Add(uint64_t client_id, uint64_t sequence, const v1::GuestReply& reply,
                           TimePoint now) {
  for (const PortNumber port : reply.ports())
    AddPort(port, {client_id, sequence}, now + kPortConfirmationTimeout);
}

void UnconfirmedPorts::AddPort(PortNumber port, Taker taker, TimePoint deadline) {
  // A client that takes its own port again keeps its deadline, or it could hold the port for ever.
  const auto previous = clients_.find(taker.client_id);
  if (previous != clients_.end()) deadline = previous->second.deadline;
  Discard(port);
  takers_[port] = taker;
  Client& client = clients_[taker.client_id];
  if (client.ports.empty()) SetDeadline(taker.client_id, client, deadline);
  client.ports.insert({taker.sequence, port});
  client.version = ++last_version_;
}

void UnconfirmedPorts::SetDeadline(uint64_t client_id, Client& client, TimePoint deadline) {
  clients_by_deadline_.erase({client.deadline, client_id});
  clients_by_deadline_.insert({deadline, client_id});
  client.deadline = deadline;
  client.version = ++last_version_;
}

void UnconfirmedPorts::Discard(PortNumber port) {
  const auto taker = takers_.extract(port);
  if (taker.empty()) return;
  const auto [client_id, sequence] = taker.mapped();
  Client& client = clients_.at(client_id);
  client.ports.erase({sequence, port});
  client.version = ++last_version_;
  if (!client.ports.empty()) return;
  clients_by_deadline_.erase({client.deadline, client_id});
  clients_.erase(client_id);
}

void UnconfirmedPorts::Confirm(uint64_t client_id, uint64_t sequence, TimePoint now) {
  bool has_confirmed = false;
  for (auto client = clients_.find(client_id); client != clients_.end();
       client = clients_.find(client_id)) {
    const auto [port_sequence, port] = *client->second.ports.begin();
    if (port_sequence > sequence) {
      if (has_confirmed) SetDeadline(client_id, client->second, now + kPortConfirmationTimeout);
      return;
    }
    Discard(port);
    has_confirmed = true;
  }
}

void UnconfirmedPorts::RemoveClient(uint64_t client_id) { Confirm(client_id, UINT64_MAX, {}); }

void UnconfirmedPorts::Restore(uint64_t client_id, uint64_t first_sequence) {
  for (auto client = clients_.find(client_id); client != clients_.end();
       client = clients_.find(client_id)) {
    const auto [sequence, port] = *client->second.ports.rbegin();
    if (sequence < first_sequence) return;
    Discard(port);
    ports_.RestorePending(port);
    has_restored_ = true;
  }
}

void UnconfirmedPorts::Expire(uint64_t client_id, TimePoint now) {
  const auto client = clients_.find(client_id);
  if (client != clients_.end()) SetDeadline(client_id, client->second, now);
}

void UnconfirmedPorts::RestoreExpired(uint64_t taker_id, TimePoint now) {
  while (true) {
    auto next = clients_by_deadline_.begin();
    if (next != clients_by_deadline_.end() && next->second == taker_id) ++next;
    if (next == clients_by_deadline_.end() || next->first > now) return;
    Restore(next->second);
  }
}

TimePoint UnconfirmedPorts::GetNextDeadline(TimePoint now) const {
  const auto next = clients_by_deadline_.upper_bound({now, UINT64_MAX});
  return next == clients_by_deadline_.end() ? kNever : next->first;
}

size_t UnconfirmedPorts::GetMemoryBytes() const {
  return (takers_.size() * kPortMemoryBytes) + (clients_.size() * kClientMemoryBytes);
}

uint64_t UnconfirmedPorts::GetVersion(uint64_t client_id) const {
  const auto client = clients_.find(client_id);
  return client == clients_.end() ? 0 : client->second.version;
}

size_t UnconfirmedPorts::GetEncodedBytes(uint64_t client_id) const {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return 0;
  return kEncodedClientBytes + (client->second.ports.size() * kEncodedPortBytes);
}

void UnconfirmedPorts::Export(wire::GuestSessions::Session& entry, TimePoint now) const {
  const auto client = clients_.find(entry.client_id());
  if (client == clients_.end()) return;
  for (const auto& [sequence, port] : client->second.ports) {
    entry.add_unconfirmed_ports(port);
    entry.add_unconfirmed_port_sequences(sequence);
  }
  entry.set_redelivery_delay_us(std::max(client->second.deadline - now, Duration::zero()) / 1us);
}

void UnconfirmedPorts::Import(const wire::GuestSessions::Session& entry, TimePoint now) {
  const uint64_t delay_us =
      std::min<uint64_t>(entry.redelivery_delay_us(), kPortConfirmationTimeout / 1us);
  const int count =
      std::min(entry.unconfirmed_ports_size(), entry.unconfirmed_port_sequences_size());
  for (int index = 0; index < count; ++index) {
    AddPort(entry.unconfirmed_ports(index),
            {entry.client_id(), entry.unconfirmed_port_sequences(index)},
            now + std::chrono::microseconds(delay_us));
  }
}

}  // namespace cutover
