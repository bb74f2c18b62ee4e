#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/counters.h"
#include "base/histogram.h"
#include "base/memory_account.h"
#include "base/mutation.h"
#include "base/timer.h"
#include "channel/channel_options.h"
#include "channel/network.h"
#include "channel/unacknowledged_send.h"
#include "cutover/v1/guest.pb.h"
#include "directory/records/vm_directory.h"
#include "directory/recovery/report_source.h"
#include "drain/agent/local_vms.h"
#include "hypervisor/grant_table.h"
#include "hypervisor/vcpu.h"
#include "migration/migration_observer.h"
#include "migration/migration_options.h"
#include "migration/page_transport.h"

namespace cutover {

class Domain;
class GuestStream;

class NativePlatform;

struct HostOptions {
  ChannelOptions channel;
  MigrationOptions migration;
  Mutation mutation = Mutation::kNone;
  HypervisorDelays hypervisor_delays;
};

// What the daemon or the simulator provides. All of it must outlive the host, and must run none of
// the host's callbacks once the host is destroyed.
struct HostEnvironment {
  TimerQueue& timers;
  Network& network;
  PageTransport& pages;
  VmDirectory& directory;
  MemoryAllocator& allocator;
  Admission& admission;
  MigrationObserver& observer;
  // Null on a host that refuses VMs with a program.
  GuestProgram* program = nullptr;
  // Null on a host that refuses native guests.
  NativePlatform* native = nullptr;
  MemoryAccount& memory = MemoryAccount::GetUnlimited();
};

// A VM's state, for checkers.
struct VmInspection {
  std::shared_ptr<const GuestMemory> memory;
  VcpuRegisters registers{};
  Epoch epoch = 0;
  // Indexed by port number.
  std::vector<PortStatus> ports;
  // Calls that were accepted and whose completion has not been delivered.
  uint64_t unfinished_call_count = 0;
  // Indexed by grant reference and by handle.
  std::vector<GrantEntry> grants;
  std::vector<Mapping> mappings;
};

enum class FlushScope : uint8_t {
  kUrgent,  // Only the links on which a switchover is waiting.
  kAll,
};

// One incarnation of a host: its VMs, streams and migrations. It does no I/O and belongs to one
// thread, whose loop delivers packets and callbacks, fires the timers, and then calls Poll and
// Flush. No callback runs from within the call that registered it.
class Host : public PacketReceiver, public LocalVms, public ReportSource {
 public:
  using StatusCallback = std::function<void(const absl::Status&)>;
  using GuestCallback = std::function<void(const absl::StatusOr<v1::GuestReply>&)>;

  // `self` is already registered in the directory.
  static std::unique_ptr<Host> Create(HostRef self, const HostOptions& options,
                                      const HostEnvironment& environment);

  // Runs a bounded slice of vCPU work and same-host deliveries. Returns true if more remains.
  virtual bool Poll() = 0;

  // Sends queued frames, one batch per link. Deferring kAll trades latency for larger batches.
  virtual void Flush(FlushScope scope) = 0;
  virtual bool HasUnsentFrames() const = 0;
  // About the median time from sending an operation to its acknowledgment.
  virtual Duration GetTypicalRoundTrip() const = 0;
  // How many hosts were heard from within a few milliseconds.
  virtual uint32_t GetActiveLinkCount() const = 0;
  // The fraction of the time for which the host's loop has been busy, over a few milliseconds. A
  // busy host asks its senders for larger batches, and an overloaded one slows their heavy streams.
  virtual void AddLoadSample(double utilization) = 0;

  // Until this time, the reply to a handoff message is so likely that sleeping would only delay it.
  virtual TimePoint GetReplyPollEnd() const = 0;

  // Admits, records and starts a VM. `image` is its initial memory; null means zeroes. A program
  // first runs when it is signalled.
  virtual void CreateVm(const v1::VmSpec& spec, std::shared_ptr<GuestMemory> image,
                        StatusCallback done) = 0;

  // NotFound if the VM is not here, and FailedPrecondition while it migrates.
  virtual void DestroyVm(VmId vm, StatusCallback done) = 0;

  // Gives a VM that runs here `spec`, unless its revision is not higher, and records the VM's spec.
  // Unavailable if the VM is not here or is sealed, or if the directory has no record of it.
  [[nodiscard]] virtual RequestHandle UpdateVm(const v1::VmSpec& spec, StatusCallback done) = 0;

  // Acts as the VM's program, waiting while it is paused or gated. `remote` is the id of the VM
  // that call.remote() names. Unavailable means that the VM is not here or has left: repeat the
  // call on its owner. A call that is repeated here ends the earlier copy with Aborted.
  // A waiting call also ends so once `is_abandoned`, unless null, returns true. With a `remote` of
  // 0, a call that names a VM gets its stored reply, or else NotFound.
  virtual void CallGuest(VmId vm, const v1::GuestCall& call, VmId remote, GuestCallback done,
                         std::function<bool()> is_abandoned) = 0;
  // As CallGuest, for pipelined calls. `stream` must have its first batch, and gets any error.
  virtual void AddGuestStream(VmId vm, std::shared_ptr<GuestStream> stream) = 0;

  // The first entry of ListVms with that id.
  virtual std::optional<LocalVm> FindVm(VmId vm) const = 0;

  // The id of a VM that is here, or that one of them has named in a call. It needs no directory.
  virtual std::optional<VmId> FindVmByName(const std::string& name) const = 0;
  // Nor does this. `done` gets true once a host has said, after this call, that it runs `vm`.
  virtual void ProbeVm(VmId vm, std::function<void(bool)> done) = 0;

  // The name of a VM that is here, or that one of them has named in a call; else its id.
  virtual std::string GetVmName(VmId vm) const = 0;

  // The name of the host that was last known to own the VM. A hint.
  virtual std::optional<std::string> FindOwner(VmId vm) const = 0;

  // Offers a view that was read from the directory. It updates the route, and if the source of an
  // attempt is fenced it asks the destination to end the attempt. A view of a gone VM is ignored,
  // since its reader may not have noticed a restore.
  virtual void OfferView(const VmView& view) = 0;

  // Says where a VM was created, which saves a look-up. It must precede the first use of the route.
  virtual void AddRouteHint(VmId vm, const HostRef& host) = 0;

  // Calls OnSignal of a VM that is here or that a VM here has a route to, at once and best effort.
  // It is not part of any stream; workloads use it to start programs and to time probes.
  virtual void SignalVm(VmId vm, Cookie value) = 0;

  // Null unless the VM is owned here and past the gate. Valid until the next call or timer.
  virtual const Domain* FindOpenDomain(VmId vm) const = 0;
  // Likewise nullopt. It copies every table, so it is for checkers.
  virtual std::optional<VmInspection> InspectVm(VmId vm) const = 0;

  // Nullopt unless the VM is owned here and past the gate, and its native program has ended.
  virtual std::optional<v1::GuestExit> GetGuestExit(VmId vm) const = 0;
  // The VMs for which Hypervisor::IsBusy is true.
  virtual uint32_t CountBusyGuests() const = 0;

  virtual const HostRef& GetSelf() const = 0;
  virtual const Counters& GetCounters() const = 0;
  // In nanoseconds, from a guest's call until its operation is acknowledged.
  virtual const Histogram& GetSendLatency() const = 0;
  // The oldest unacknowledged operation toward each host, in descending order of age.
  virtual std::vector<UnacknowledgedSend> ListOldestSends() const = 0;
  // The number of hosts that this one has a link to.
  virtual size_t GetLinkCount() const = 0;
};

}  // namespace cutover
