#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "hypervisor/vcpu.h"

namespace cutover {

// Tells one binding of a port from the earlier ones, whose operations may still be in flight.
using PortGeneration = uint32_t;

// Identifies a binding, whichever port its operations name.
using BindingKey = std::pair<VmId, PortGeneration>;

// A bind to a listening port. Its sender's port is bound already.
struct Connection {
  VmId remote{};
  PortGeneration generation = 0;
  PortNumber remote_port = 0;
  PortNumber listener = 0;
  uint16_t is_notified = 0;
  // The sender has closed its port, or is gone.
  uint16_t is_closed = 0;

  BindingKey GetKey() const { return {remote, generation}; }
};

// The connections that a VM has acknowledged and its guest has not accepted. Only the guest removes
// one: during a handoff both copies must give a bind the same result, and their hosts learn of a
// lost VM at different times.
class ConnectionBacklog {
 public:
  // FINAL carries all of them.
  static constexpr size_t kMaxSize = 1024;

  // Returns false if the backlog is full, or has `max_count_per_vm` connections of that sender.
  bool Add(const Connection& connection, uint32_t max_count_per_vm);
  // Null unless the connection is here and not closed.
  Connection* FindOpen(BindingKey key);
  void CloseAll(VmId remote);

  // The senders take turns, and each one's connections are in order. Null if `listener` has none.
  const Connection* FindNext(PortNumber listener) const;
  void Remove(BindingKey key);
  std::vector<Connection> List() const;

  void Export(std::string& output) const;
  bool Import(ByteSpan input);

 private:
  std::map<BindingKey, Connection> connections_;
  VmId last_removed_remote_{};
};

}  // namespace cutover
