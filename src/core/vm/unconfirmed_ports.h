#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "cutover/internal/wire.pb.h"
#include "hypervisor/port_table.h"

namespace cutover {

// How long a client that may still be connected has to confirm a reply with ports.
inline constexpr Duration kPortConfirmationTimeout = 5s;

// The ports that TAKE_PENDING has cleared for clients that have not confirmed the reply. Those that
// may never reach their client become pending again
// (journal/bugs/bug-dead-client-takes-notification.md).
class UnconfirmedPorts {
 public:
  explicit UnconfirmedPorts(PortTable& ports) : ports_(ports) {}

  // Only a port's latest call counts, since it covers the earlier notifications too.
  void Add(uint64_t client_id, uint64_t sequence, const v1::GuestReply& reply, TimePoint now);
  // The guest has closed `port`, which discards its notifications.
  void Discard(PortNumber port);
  // The client has the replies of its calls up to `sequence`.
  void Confirm(uint64_t client_id, uint64_t sequence, TimePoint now);
  // Makes the ports of the client's calls from `first_sequence` on pending.
  void Restore(uint64_t client_id, uint64_t first_sequence = 0);
  // Forgets the client's ports.
  void RemoveClient(uint64_t client_id);
  // Ends the client's time for a confirmation.
  void Expire(uint64_t client_id, TimePoint now);
  // Restores the expired ports of the other clients. A client that returns gets its own from its
  // stored replies, so a VM with one client sees no notification twice.
  void RestoreExpired(uint64_t taker_id, TimePoint now);

  // The first deadline after `now`.
  TimePoint GetNextDeadline(TimePoint now) const;
  // True once after a port was restored.
  bool TakeRestoredFlag() { return std::exchange(has_restored_, false); }
  size_t GetMemoryBytes() const;

  // Differs after each change to what Export writes, other than the passing of time.
  uint64_t GetVersion(uint64_t client_id) const;
  size_t GetEncodedBytes(uint64_t client_id) const;
  void Export(wire::GuestSessions::Session& entry, TimePoint now) const;
  void Import(const wire::GuestSessions::Session& entry, TimePoint now);

 private:
  struct Client {
    // Pairs of a call's sequence and a port that it took. Not empty.
    absl::btree_set<std::pair<uint64_t, PortNumber>> ports;
    TimePoint deadline;
    uint64_t version = 0;
  };

  struct Taker {
    uint64_t client_id = 0;
    uint64_t sequence = 0;
  };

  void AddPort(PortNumber port, Taker taker, TimePoint deadline);
  void SetDeadline(uint64_t client_id, Client& client, TimePoint deadline);

  PortTable& ports_;
  absl::flat_hash_map<uint64_t, Client> clients_;
  absl::flat_hash_map<PortNumber, Taker> takers_;
  absl::btree_set<std::pair<TimePoint, uint64_t>> clients_by_deadline_;
  uint64_t last_version_ = 0;
  bool has_restored_ = false;
};

}  // namespace cutover
