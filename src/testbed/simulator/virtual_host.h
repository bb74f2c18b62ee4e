#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "directory/host_session.h"
#include "directory/recovery/attached_store.h"
#include "directory/recovery/registration_guard.h"
#include "drain/agent/drain_agent.h"
#include "host/host.h"
#include "simulator/compact_memory.h"
#include "simulator/process.h"
#include "simulator/virtual_network.h"
#include "simulator/virtual_page_transport.h"
#include "simulator/virtual_store.h"

namespace cutover::simulator {

class VirtualHost;

struct VirtualHostOptions {
  std::string name;
  std::optional<uint32_t> rack;
  std::string pool;
  uint64_t capacity_bytes = uint64_t{256} << 30;
  // 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  HostOptions core;
  // Outside a switchover, the host reads packets, fires timers and sends only at multiples of this.
  Duration tick{};
  // Without a drain agent, the host admits whatever fits its capacity.
  bool has_drain_agent = false;
  // Without an attachment, the host has no generation and must not meet a restore.
  bool has_attachment = true;
  ClockSkew skew;
  // For all hosts or none. Without it, sessions open at once and packets cost no time.
  std::optional<NetworkCosts> network_costs;
  // The host reports this much load beyond that of its packets, although it takes no time.
  double background_utilization = 0;
  CompressionModel compression_model;
  // Without them, as toward a host of 0.6.0, each copy of a page is whole.
  bool has_block_hashes = false;
  // Unless null, it completes the record and the session of each incarnation.
  std::function<void(VirtualHost&, HostSessionOptions&)> edit_session = nullptr;
};

// Gives each host another uptime. Whole seconds keep the hosts' ticks aligned.
inline ClockSkew GetDefaultSkew(size_t host_index) { return {.offset = host_index * 1000s}; }

// The code that one incarnation runs beside the product's. It receives no call once that has died.
class HostExtension {
 public:
  virtual ~HostExtension() = default;

  virtual MigrationObserver& GetObserver() = 0;
  virtual GuestProgram* GetProgram() = 0;
  // Runs once, when the host has become ready.
  virtual void OnReady() {}
};

using ExtensionFactory = std::function<std::unique_ptr<HostExtension>(VirtualHost&)>;

// One incarnation of a host: what the daemon composes, on virtual transports. It lives as long as
// the scheduler runs; Kill frees the product's objects.
class VirtualHost {
 public:
  // Starts the registration. Any predecessor on `machine` must be dead. `min_incarnation` stands
  // for a daemon's start time, so it is above each predecessor's incarnation.
  VirtualHost(uint32_t index, uint64_t min_incarnation, const VirtualHostOptions& options,
              Fabric& fabric, Machine& machine, VirtualDirectory& directory,
              const ExtensionFactory& create_extension);
  VirtualHost(const VirtualHost&) = delete;
  VirtualHost& operator=(const VirtualHost&) = delete;
  ~VirtualHost();

  // May be called from one of the host's own events.
  void Kill();

  uint32_t GetIndex() const { return index_; }
  const std::string& GetName() const { return options_.name; }
  // The incarnation is 0 until the host has registered.
  const HostRef& GetRef() const { return network_.GetSelf(); }
  Process& GetProcess() { return process_; }
  const VirtualNetwork& GetNetwork() const { return network_; }
  VirtualNetwork& GetNetwork() { return network_; }
  const VirtualPageTransport& GetPageTransport() const { return pages_; }
  const VirtualStore& GetStore() const { return store_; }
  MemoryAllocator& GetAllocator() { return allocator_; }
  // Also valid after the host has died.
  const Counters& GetCounters() const { return core_ ? core_->GetCounters() : final_counters_; }

  bool IsDead() const { return process_.IsDead(); }
  // True if the host has started up and is not dead; it may be paused.
  bool IsReady() const { return is_ready_ && !IsDead(); }

  // These need IsReady(). Code outside the host's loop calls them through GetProcess().Post.
  Host& GetCore() const { return *core_; }
  DrainAgent& GetDrainAgent() const { return *drain_agent_; }
  StoreClient& GetStoreClient() const { return *store_client_; }
  VmDirectory& GetVmDirectory() const { return session_->GetVmDirectory(); }
  FleetDirectory& GetFleetDirectory() const { return session_->GetFleetDirectory(); }
  HostExtension& GetExtension() const { return *extension_; }
  // Keeps a request of the host's own until the host dies.
  void KeepRequest(RequestHandle request) { requests_.push_back(std::move(request)); }

  // While it is set, each allocation of guest memory fails.
  void SetShortOfMemory(bool is_short) { is_short_of_memory_ = is_short; }
  // The host's account refuses each charge for which `refuses` returns true. Null refuses none.
  void SetChargeFilter(std::function<bool(uint64_t size_bytes, MemoryUse use)> refuses) {
    refuses_charge_ = std::move(refuses);
  }

 private:
  class Adapters;

  void StartSession(uint64_t min_incarnation);
  void StartCore();
  void BecomeReady();
  TimePoint RunTurn();
  void SampleLoad(TimePoint now);
  void FreeProduct();

  uint32_t index_;
  const VirtualHostOptions& options_;
  Fabric& fabric_;
  Process process_;
  VirtualNetwork network_;
  VirtualPageTransport pages_;
  VirtualStore store_;
  CompactAllocator allocator_;
  bool is_ready_ = false;
  bool is_short_of_memory_ = false;
  std::function<bool(uint64_t, MemoryUse)> refuses_charge_;
  TimePoint next_flush_time_{};
  TimePoint sample_time_{};
  Duration sampled_busy_time_{};
  Counters final_counters_;

  std::unique_ptr<HostExtension> extension_;
  std::unique_ptr<Adapters> adapters_;
  std::unique_ptr<AttachedStore> attached_store_;
  std::unique_ptr<StoreClient> store_client_;
  RegistrationGuard registration_guard_;
  std::unique_ptr<HostSession> session_;
  std::unique_ptr<DrainAgent> drain_agent_;
  std::unique_ptr<Host> core_;
  std::vector<RequestHandle> requests_;
};

// The environment of a drain agent or client in `process`.
DrainEnvironment CreateDrainEnvironment(Process& process, StoreClient& store,
                                        Mutation mutation = Mutation::kNone);

}  // namespace cutover::simulator
