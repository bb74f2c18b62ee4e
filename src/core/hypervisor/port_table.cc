#include "hypervisor/port_table.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr uint32_t kNotifyCountBase = 255;
constexpr uint32_t kMaxNotifyCount = kNotifyCountBase * UINT8_MAX;

// A count that has saturated reads as UINT32_MAX, so that it is never too low.
uint32_t GetNotifyCount(const Port& port) {
  if (port.pending == 0) return 0;
  const uint32_t count = (port.notify_count_high * kNotifyCountBase) + port.pending - 1;
  return count >= kMaxNotifyCount ? UINT32_MAX : count;
}

}  // namespace

PortStatus PortTable::GetStatus(PortNumber port) const {
  const Port* entry = Find(port);
  if (entry == nullptr) return {};
  const bool is_bound = entry->HasBinding() && entry->state != Port::State::kBinding;
  const PortState other_state = IsListening(port) ? PortState::kListening : PortState::kUnbound;
  return {.state = is_bound ? PortState::kBound : other_state,
          .remote = entry->remote,
          .remote_port = is_bound ? entry->remote_port : 0,
          .bind_count = entry->bind_count,
          .is_pending = entry->pending != 0,
          .is_masked = entry->is_masked != 0,
          .notify_count = GetNotifyCount(*entry)};
}

PortNumber PortTable::Allocate(VmId remote, MemoryAccount& account) {
  return ports_.Insert({.remote = remote, .state = Port::State::kUnbound}, account);
}

PortGeneration PortTable::StartBind(PortNumber port, VmId remote, PortNumber remote_port) {
  RemoveFromIndex(port);
  Port& entry = ports_.Modify(port);
  entry.state = Port::State::kBinding;
  entry.remote = remote;
  entry.remote_port = remote_port;
  // Both VMs of a pair pick generations, so the low bit keeps their choices apart.
  entry.generation = (++bind_serial_ << 1) | (owner_ < remote ? 1 : 0);
  return entry.generation;
}

// The other end's close travels on another stream and may have arrived first. Then it stands.
void PortTable::FinishBind(const Binding& binding, bool is_accepted) {
  const Port* entry = Find(binding.port);
  if (entry == nullptr || entry->generation != binding.generation) return;
  if (entry->state != Port::State::kBinding &&
      !IsMutated(mutation_, Mutation::kBindResultOverridesClose)) {
    // A native guest learns the port's number only now.
    if (!entry->HasBinding()) MarkChanged(binding.port);
    return;
  }
  if (is_accepted) {
    CompleteBinding(binding.port);
  } else {
    Free(binding.port);
  }
}

void PortTable::Free(PortNumber port) {
  RemoveFromIndex(port);
  changed_ports_.erase(port);
  ports_.Erase(port);
}

void PortTable::SetMasked(PortNumber port, bool is_masked) {
  Port& entry = ports_.Modify(port);
  entry.is_masked = is_masked ? 1 : 0;
  if (!is_masked && entry.pending != 0) QueueInterrupt(port);
}

uint64_t PortTable::TakePending(std::vector<PortNumber>& ports,
                                std::vector<uint32_t>* notify_counts) {
  ports.clear();
  uint64_t notify_count = 0;
  for (const PortNumber port : candidates_) {
    is_candidate_[port] = false;
    const Port* entry = Find(port);
    if (entry == nullptr || entry->pending == 0 || entry->is_masked != 0) continue;
    notify_count += GetNotifyCount(*entry);
    if (notify_counts != nullptr) notify_counts->push_back(GetNotifyCount(*entry));
    ports_.Modify(port).pending = 0;
    ports.push_back(port);
  }
  candidates_.clear();
  has_interrupt_ &= !changed_ports_.empty();
  return notify_count;
}

void PortTable::RestorePending(PortNumber port) {
  if (Find(port) != nullptr) SetPending(port, /*is_notification=*/false);
}

PortNumber PortTable::Listen(uint32_t max_backlog_per_vm, MemoryAccount& account) {
  return ports_.Insert({.remote_port = max_backlog_per_vm, .state = Port::State::kListening},
                       account);
}

CallResult PortTable::Accept(PortNumber listener, MemoryAccount& account) {
  if (!IsListening(listener)) return {ResultCode::kInvalidPort};
  const Connection* connection = backlog_.FindNext(listener);
  if (connection == nullptr) return {ResultCode::kWouldBlock};
  const PortNumber port = ports_.Insert({.remote = connection->remote,
                                         .remote_port = connection->remote_port,
                                         .generation = connection->generation,
                                         .bind_count = 1,
                                         .state = Port::State::kAccepted},
                                        account);
  if (port == 0) return {ResultCode::kTableFull};
  accepted_ports_[connection->GetKey()] = port;
  if (connection->is_notified != 0) SetPending(port, /*is_notification=*/true);
  if (connection->is_closed != 0) Unbind(port);
  backlog_.Remove(connection->GetKey());
  return {ResultCode::kOk, port};
}

std::vector<PortNumber> PortTable::TakeChanged() {
  const std::set<PortNumber> ports = std::exchange(changed_ports_, {});
  return {ports.begin(), ports.end()};
}

bool PortTable::IsListening(PortNumber port) const {
  const Port* entry = Find(port);
  return entry != nullptr && entry->state == Port::State::kListening;
}

void PortTable::NotifyListeners() {
  for (const Connection& connection : backlog_.List()) {
    SetPending(connection.listener, /*is_notification=*/false);
  }
}

std::vector<Connection> PortTable::TakeOpenConnections(PortNumber listener) {
  std::vector<Connection> connections;
  for (const Connection& connection : backlog_.List()) {
    if (connection.listener != listener) continue;
    backlog_.Remove(connection.GetKey());
    if (connection.is_closed == 0) connections.push_back(connection);
  }
  return connections;
}

ResultCode PortTable::AddConnection(const Binding& binding, PortNumber remote_port) {
  const Connection connection{binding.remote, binding.generation, remote_port, binding.port};
  // A generation repeats after 2^31 binds, and the sender's next one differs.
  if (accepted_ports_.contains(connection.GetKey()) ||
      !backlog_.Add(connection, Find(binding.port)->remote_port)) {
    return ResultCode::kTableFull;
  }
  SetPending(binding.port, /*is_notification=*/false);
  return ResultCode::kOk;
}

ResultCode PortTable::AcceptBind(const Binding& binding, PortNumber remote_port) {
  if (IsListening(binding.port)) return AddConnection(binding, remote_port);
  const Port* offered = Find(binding.port);
  if (offered == nullptr || offered->state != Port::State::kUnbound ||
      offered->remote != binding.remote) {
    return ResultCode::kPortNotOffered;
  }
  Port& entry = ports_.Modify(binding.port);
  entry.state = Port::State::kBound;
  entry.remote_port = remote_port;
  entry.generation = binding.generation;
  ++entry.bind_count;
  MarkChanged(binding.port);
  return ResultCode::kOk;
}

[[gnu::flatten]] ResultCode PortTable::AcceptNotify(const Binding& binding) {
  const PortNumber port = FindBoundPort(binding);
  if (port == 0) [[unlikely]] {
    Connection* connection = backlog_.FindOpen({binding.remote, binding.generation});
    if (connection == nullptr) return ResultCode::kPortNotBound;
    connection->is_notified = 1;
    return ResultCode::kOk;
  }
  // The notify proves that the bind was accepted. If its result never came, because the other VM is
  // lost, a port that is still binding would be freed with this pending bit.
  if (Find(port)->state == Port::State::kBinding) CompleteBinding(port);
  SetPending(port, /*is_notification=*/true);
  return ResultCode::kOk;
}

// Without a matching binding, this end has closed too, and the close has nothing left to do.
void PortTable::AcceptClose(const Binding& binding) {
  if (Connection* connection = backlog_.FindOpen({binding.remote, binding.generation})) {
    connection->is_closed = 1;
  }
  const PortNumber port = FindBoundPort(binding);
  if (port == 0) return;
  // The close proves that the bind was accepted, although its result is still in flight.
  if (Find(port)->state == Port::State::kBinding) CompleteBinding(port);
  Unbind(port);
}

void PortTable::UnbindAll(VmId remote) {
  for (PortNumber port = 1; port < GetSize(); ++port) {
    const Port* entry = Find(port);
    if (entry != nullptr && entry->remote == remote && !IsListening(port)) Unbind(port);
  }
  backlog_.CloseAll(remote);
}

void PortTable::ExportChanges(std::string& output) {
  AppendRecord(output, bind_serial_);
  ports_.ExportChanges(output);
}

bool PortTable::ImportChanges(ByteSpan input) {
  ByteReader reader(input);
  return reader.Read(bind_serial_) &&
         ports_.ImportChanges(reader.GetRemaining(), [this](PortNumber port, Port& entry) {
           if (IsMutated(mutation_, Mutation::kOmitPendingBits)) entry.pending = 0;
           if (entry.pending != 0 && entry.is_masked == 0) QueueInterrupt(port);
           RemoveFromIndex(port);
           if (entry.state == Port::State::kAccepted) accepted_ports_[entry.GetKey()] = port;
           return entry.state <= Port::State::kListening;
         });
}

void PortTable::ExportFinal(std::string& connections, std::string& changed_ports) const {
  if (!IsMutated(mutation_, Mutation::kOmitConnections)) backlog_.Export(connections);
  if (IsMutated(mutation_, Mutation::kOmitPortChanges)) return;
  for (const PortNumber port : changed_ports_) AppendRecord(changed_ports, port);
}

bool PortTable::ImportFinal(ByteSpan connections, ByteSpan changed_ports) {
  if (!backlog_.Import(connections)) return false;
  for (const Connection& connection : backlog_.List()) {
    if (!IsListening(connection.listener)) return false;
  }
  // The source may have postponed an accept, and owed the guest this interrupt.
  NotifyListeners();
  for (ByteReader reader(changed_ports); !reader.IsEmpty();) {
    PortNumber port = 0;
    if (!reader.Read(port) || Find(port) == nullptr) return false;
    MarkChanged(port);
  }
  return true;
}

bool PortTable::IsCurrent(const Binding& binding) const {
  const Port* entry = Find(binding.port);
  return entry != nullptr && entry->HasBinding() && entry->remote == binding.remote &&
         (entry->generation == binding.generation ||
          IsMutated(mutation_, Mutation::kIgnoreGeneration));
}

PortNumber PortTable::FindBoundPort(const Binding& binding) const {
  if (IsCurrent(binding)) return binding.port;
  const auto found = accepted_ports_.find({binding.remote, binding.generation});
  return found == accepted_ports_.end() ? 0 : found->second;
}

// An import may add a binding's port before it replaces an earlier one with the same key.
void PortTable::RemoveFromIndex(PortNumber port) {
  const Port* entry = Find(port);
  if (entry == nullptr || entry->state != Port::State::kAccepted) return;
  const auto found = accepted_ports_.find(entry->GetKey());
  if (found != accepted_ports_.end() && found->second == port) accepted_ports_.erase(found);
}

void PortTable::MarkChanged(PortNumber port) {
  if (!reports_changes_) return;
  changed_ports_.insert(port);
  has_interrupt_ = true;
}

void PortTable::CompleteBinding(PortNumber port) {
  Port& entry = ports_.Modify(port);
  entry.state = Port::State::kBound;
  ++entry.bind_count;
  SetPending(port, /*is_notification=*/false);
}

void PortTable::Unbind(PortNumber port) {
  RemoveFromIndex(port);
  MarkChanged(port);
  Port& entry = ports_.Modify(port);
  entry.state = Port::State::kUnbound;
  if (IsMutated(mutation_, Mutation::kCloseClearsPending)) entry.pending = 0;
}

void PortTable::SetPending(PortNumber port, bool is_notification) {
  Port& entry = ports_.Modify(port);
  if (entry.pending == 0) {
    entry.pending = is_notification ? 2 : 1;
    entry.notify_count_high = 0;
    if (entry.is_masked == 0) QueueInterrupt(port);
  } else if (is_notification && entry.notify_count_high < UINT8_MAX && ++entry.pending == 0) {
    entry.pending = 1;
    ++entry.notify_count_high;
  }
}

void PortTable::QueueInterrupt(PortNumber port) {
  has_interrupt_ = true;
  if (port >= is_candidate_.size()) is_candidate_.resize(port + 1);
  if (is_candidate_[port]) return;
  is_candidate_[port] = true;
  candidates_.push_back(port);
}

}  // namespace cutover
