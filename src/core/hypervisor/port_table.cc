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
  const bool is_bound = entry->state == Port::State::kBound;
  return {.state = is_bound ? PortState::kBound : PortState::kUnbound,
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
    return;
  }
  if (is_accepted) {
    CompleteBinding(binding.port);
  } else {
    Free(binding.port);
  }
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
  has_interrupt_ = false;
  return notify_count;
}

void PortTable::RestorePending(PortNumber port) {
  if (Find(port) != nullptr) SetPending(port, /*is_notification=*/false);
}

ResultCode PortTable::AcceptBind(const Binding& binding, PortNumber remote_port) {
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
  return ResultCode::kOk;
}

[[gnu::flatten]] ResultCode PortTable::AcceptNotify(const Binding& binding) {
  if (!IsCurrent(binding)) return ResultCode::kPortNotBound;
  // The notify proves that the bind was accepted. If its result never came, because the other VM is
  // lost, a port that is still binding would be freed with this pending bit.
  if (Find(binding.port)->state == Port::State::kBinding) CompleteBinding(binding.port);
  SetPending(binding.port, /*is_notification=*/true);
  return ResultCode::kOk;
}

// Without a matching binding, this end has closed too, and the close has nothing left to do.
void PortTable::AcceptClose(const Binding& binding) {
  if (!IsCurrent(binding)) return;
  // The close proves that the bind was accepted, although its result is still in flight.
  if (Find(binding.port)->state == Port::State::kBinding) CompleteBinding(binding.port);
  Unbind(binding.port);
}

void PortTable::UnbindAll(VmId remote) {
  for (PortNumber port = 1; port < GetSize(); ++port) {
    const Port* entry = Find(port);
    if (entry != nullptr && entry->remote == remote && entry->HasBinding()) Unbind(port);
  }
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
           return entry.state <= Port::State::kBound;
         });
}

bool PortTable::IsCurrent(const Binding& binding) const {
  const Port* entry = Find(binding.port);
  return entry != nullptr && entry->HasBinding() && entry->remote == binding.remote &&
         (entry->generation == binding.generation ||
          IsMutated(mutation_, Mutation::kIgnoreGeneration));
}

void PortTable::CompleteBinding(PortNumber port) {
  Port& entry = ports_.Modify(port);
  entry.state = Port::State::kBound;
  ++entry.bind_count;
  SetPending(port, /*is_notification=*/false);
}

void PortTable::Unbind(PortNumber port) {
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
