#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cutover/v1/types.pb.h"
#include "drain/host_probe.h"
#include "migration/migration_options.h"

namespace cutover {

class GuestMemory;

enum class Residency : uint8_t {
  kResident,  // Owned here, and can start a migration.
  kSettling,  // Owned here, while its last attempt is still being recorded.
  kOutgoing,  // Migrating from here, and not yet sealed.
  kSealed,    // A sealed copy, during the handoff.
  kIncoming,  // A reservation, a copy before its gate, or a VM being created or destroyed.
};

struct LocalVm {
  // Valid until control returns to the host.
  const v1::VmSpec* spec = nullptr;
  Residency residency{};
  Epoch epoch = 0;
  // Valid as long as `spec`. Null for a VM that is being received.
  const GuestMemory* memory = nullptr;
  // For kOutgoing and kSealed.
  std::string destination;
  uint64_t remaining_bytes = 0;
  // What the VM is waiting for, for operators; empty for kResident.
  std::string wait_reason;
  // For a VM that is being received.
  std::string source;
  // For that: the copy is whole, and waits for the handoff's decision.
  bool is_ready = false;
  // For that: it is still copying, and its source's drain is paused.
  bool is_source_paused = false;
  // For kOutgoing: the rate of all pages between the two hosts; 0 if it is not yet measured.
  uint64_t page_bytes_per_second = 0;
  // For kOutgoing: as in v1::VmDrainStatus.
  uint64_t dirty_bytes_per_second = 0;
  uint64_t dirty_limit_bytes_per_second = 0;
  // For kOutgoing: its cold pages have left, so only its working set remains.
  bool is_sending_hot_pages = false;
  // For kOutgoing: what its pages have lately waited on.
  v1::Bottleneck bottleneck = v1::BOTTLENECK_UNSPECIFIED;
  // For kOutgoing: its memory is copied, and it waits for a guest's process or for its peers.
  bool is_blocked = false;
};

// How many operations a VM has exchanged with the VMs that are now on each other host.
using PeerTraffic = std::map<HostId, uint64_t>;

// Two VMs of one host that exchange operations. `first` has the lower id.
struct LocalPeers {
  VmId first{};
  VmId second{};
  uint64_t operation_count = 0;
  // One maps the other's memory.
  bool has_mapping = false;
};

struct LocalPeerList {
  // In ascending order of ids.
  std::vector<LocalPeers> pairs;
  // The number of table entries that were read for the list.
  uint64_t scanned_count = 0;
};

// What admission and evacuation need from their host. Callbacks never run from within a call.
class LocalVms {
 public:
  using MigrationCallback = std::function<void(const v1::AttemptSummary&)>;
  using MessageCallback = std::function<void(const HostRef& sender, const std::string& message)>;

  virtual ~LocalVms() = default;

  // Everything that takes memory on this host, in ascending order of id.
  virtual std::vector<LocalVm> ListVms() const = 0;
  // The sum of their sizes, at a cost that does not grow with the number of resident VMs.
  virtual uint64_t GetUsedBytes() const = 0;
  // Empty for a VM that is not here.
  virtual PeerTraffic CountPeerTraffic(VmId vm) const = 0;
  virtual LocalPeerList ListLocalPeers() const { return {}; }
  // The bytes on the wire of all pages that destinations have acknowledged since the host started.
  virtual uint64_t GetSentPageBytes() const = 0;
  // The bytes on the wire for each byte of the non-zero pages that it has lately sent.
  virtual double GetCompressedFraction() const { return 1; }

  // True if the host holds no VM, sealed copy or reservation, every attempt that it took part in is
  // recorded as settled or aborted, and the reachable peers of each VM that left have fenced.
  virtual bool IsEmpty() const = 0;
  // Empty unless an undecided handoff between two other hosts may need this host's vote.
  virtual std::string GetWitnessHoldReason() const { return ""; }
  bool IsHeldAsWitness() const { return !GetWitnessHoldReason().empty(); }
  // What the host tells sources that choose their witnesses.
  virtual void SetWitnessStatus(bool /*is_cordoned*/, std::optional<uint32_t> /*rack*/) {}

  virtual void ProbeHost(const HostProbe& probe, ProbeCallback done) = 0;

  // A datagram on the channel network, to another host's agent or to this one's. It may be lost,
  // duplicated or reordered.
  virtual void SendSchedulerMessage(const HostRef& receiver, std::string message) = 0;
  virtual void SetSchedulerMessageCallback(MessageCallback on_message) = 0;

  // Starts one attempt for a kResident or kSettling VM: NotFound if it is not here, and
  // FailedPrecondition if it is migrating. The link goes to the oldest attempt first.
  virtual absl::Status StartMigration(VmId vm, const HostRef& destination,
                                      const MigrationRequest& request, MigrationCallback done) = 0;

  // Aborts the VM's attempt unless it has sealed, in which case the handoff runs to its end.
  virtual void CancelMigration(VmId vm) = 0;
  // Rejects each attempt toward this host that is still copying.
  virtual void RejectIncomingCopies(const std::string& reason) = 0;
  // The same for those whose source's drain is paused.
  virtual void RejectPausedCopies(const std::string& reason) = 0;

  // While true, attempts that have not paused their guest send no pages and do not cut.
  virtual void SetMigrationsSuspended(bool is_suspended) = 0;
  // While true, a guest is throttled from the first page of its copy.
  virtual void SetMigrationsUrgent(bool /*is_urgent*/) {}
  // Pages take this many bytes per second even from other senders that keep a queue full.
  virtual void SetRequiredPageRate(double bytes_per_second) = 0;
  // Hosts share a full link in proportion to their weights. The default is 1.
  virtual void SetPageWeight(double weight) = 0;
};

// Decides whether the host takes a VM, whether new or migrating.
class Admission {
 public:
  virtual ~Admission() = default;
  // Aborted means that the decision needs the directory, and that the caller must ask again.
  virtual absl::Status Admit(const v1::VmSpec& spec) = 0;
};

}  // namespace cutover
