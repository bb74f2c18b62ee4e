#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/mutation.h"
#include "hypervisor/connection_backlog.h"
#include "hypervisor/tracked_table.h"
#include "hypervisor/vcpu.h"

namespace cutover {

struct Port {
  enum class State : uint8_t {
    kFree,
    kUnbound,
    kBinding,  // This end has sent a bind, and has not yet received its result.
    kBound,
    kAccepted,  // Bound through a listening port, which the other end's operations still name.
    kListening,
  };

  VmId remote{};
  // For kListening, the limit on each VM's waiting connections.
  PortNumber remote_port = 0;
  PortGeneration generation = 0;
  uint32_t bind_count = 0;
  State state = State::kFree;
  // 0 if the port is not pending, and otherwise 1 plus the low digit, in base 255, of the count of
  // notifications that have coalesced.
  uint8_t pending = 0;
  uint8_t is_masked = 0;
  uint8_t notify_count_high = 0;

  bool IsFree() const { return state == State::kFree; }
  bool HasBinding() const { return state >= State::kBinding && state <= State::kAccepted; }
  BindingKey GetKey() const { return {remote, generation}; }
};

// Names one binding, as the receiver of an operation sees it.
struct Binding {
  PortNumber port = 0;
  VmId remote{};
  PortGeneration generation = 0;
};

// A VM's ends of its event channels.
class PortTable {
 public:
  PortTable(VmId owner, Mutation mutation) : owner_(owner), mutation_(mutation) {}

  const Port* Find(PortNumber port) const { return ports_.Find(port); }
  void PrefetchEntry(PortNumber port) const { ports_.PrefetchEntry(port); }
  PortStatus GetStatus(PortNumber port) const;
  uint32_t GetSize() const { return ports_.GetSize(); }

  // Calls by the owner. Allocate returns 0 if the table is full. The others need an allocated port.
  PortNumber Allocate(VmId remote, MemoryAccount& account = MemoryAccount::GetUnlimited());
  PortGeneration StartBind(PortNumber port, VmId remote, PortNumber remote_port);
  void FinishBind(const Binding& binding, bool is_accepted);
  void Free(PortNumber port);
  void SetMasked(PortNumber port, bool is_masked);
  uint64_t TakePending(std::vector<PortNumber>& ports,
                       std::vector<uint32_t>* notify_counts = nullptr);
  // Undoes TakePending for a port that the owner has not closed since.
  void RestorePending(PortNumber port);

  // Vcpu documents these.
  PortNumber Listen(uint32_t max_backlog_per_vm, MemoryAccount& account);
  CallResult Accept(PortNumber listener, MemoryAccount& account);
  std::vector<PortNumber> TakeChanged();
  void EnableChangeReports() { reports_changes_ = true; }

  bool IsListening(PortNumber port) const;
  const ConnectionBacklog& GetBacklog() const { return backlog_; }
  // Makes each listener pending that has a waiting connection.
  void NotifyListeners();
  // Removes the listener's waiting connections, and returns those that their senders have open.
  std::vector<Connection> TakeOpenConnections(PortNumber listener);

  // True once after a port became pending and unmasked, or changed.
  bool TakeInterrupt() { return std::exchange(has_interrupt_, false); }
  bool HasInterrupt() const { return has_interrupt_; }

  // Operations from the other end.
  ResultCode AcceptBind(const Binding& binding, PortNumber remote_port);
  ResultCode AcceptNotify(const Binding& binding);
  void AcceptClose(const Binding& binding);
  void UnbindAll(VmId remote);

  void StartTracking() { ports_.StartTracking(); }
  void StopTracking() { ports_.StopTracking(); }
  uint64_t GetChangedBytes() const { return ports_.GetChangedBytes(); }
  void ExportChanges(std::string& output);
  bool ImportChanges(ByteSpan input);
  // What only FINAL carries. The import follows the last ImportChanges.
  void ExportFinal(std::string& connections, std::string& changed_ports) const;
  bool ImportFinal(ByteSpan connections, ByteSpan changed_ports);
  uint64_t GetImportGrowthBytes(ByteSpan input) const {
    return ports_.GetImportGrowthBytes(input.subspan(std::min(input.size(), sizeof(bind_serial_))));
  }
  uint64_t GetMemoryBytes() const { return ports_.GetMemoryBytes(); }

 private:
  bool IsCurrent(const Binding& binding) const;
  // 0 unless a port has `binding`.
  PortNumber FindBoundPort(const Binding& binding) const;
  ResultCode AddConnection(const Binding& binding, PortNumber remote_port);
  // Precedes each change that ends the port's binding.
  void RemoveFromIndex(PortNumber port);
  void MarkChanged(PortNumber port);
  void CompleteBinding(PortNumber port);
  void Unbind(PortNumber port);
  void SetPending(PortNumber port, bool is_notification);
  void QueueInterrupt(PortNumber port);

  VmId owner_;
  Mutation mutation_;
  TrackedTable<Port> ports_;
  uint32_t bind_serial_ = 0;
  // Holds every port that is pending and unmasked, and perhaps some that no longer are.
  std::vector<PortNumber> candidates_;
  std::vector<bool> is_candidate_;
  bool has_interrupt_ = false;
  bool reports_changes_ = false;
  std::set<PortNumber> changed_ports_;
  ConnectionBacklog backlog_;
  // Indexes the ports in the state kAccepted.
  absl::flat_hash_map<BindingKey, PortNumber> accepted_ports_;
};

}  // namespace cutover
