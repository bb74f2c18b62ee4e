#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/store/memory_store.h"
#include "drain/agent/drain_agent.h"
#include "drain/commands/drain_client.h"
#include "drain/scheduler/candidate.h"
#include "migration/page_rate_meter.h"

namespace cutover {

struct FakeHostOptions {
  uint32_t rack = 0;
  uint64_t capacity_bytes = uint64_t{1} << 40;
  uint64_t bandwidth_bytes_per_second = uint64_t{64} << 20;
  std::string pool;
  std::string version = "1.0";
  // The rate of a host with no bandwidth limit, which its agent can only measure. Sources share it
  // equally.
  uint64_t link_bytes_per_second = 0;
  uint64_t processor_features = UINT64_MAX;
  // Only published: admission ignores it.
  uint32_t max_vm_count = UINT32_MAX;
};

// For tests: real agents and a real client on virtual time, over hosts that model a migration as
// admission, a copy through both links, and a short handoff.
class FakeFleet {
 public:
  struct Attempt {
    v1::VmSpec vm;
    std::string source;
    HostRef destination;
    MigrationRequest request;
    LocalVms::MigrationCallback done;
    TimePoint contact_time;
    uint64_t remaining_bytes = 0;
    bool is_admitted = false;
    bool is_sealed = false;
    bool is_cancelled = false;
  };

  class Host final : public LocalVms {
   public:
    Host(FakeFleet& fleet, const records::HostRecord& host_record, FakeHostOptions host_options);

    std::vector<LocalVm> ListVms() const override;
    uint64_t GetUsedBytes() const override;
    PeerTraffic CountPeerTraffic(VmId vm) const override {
      return peer_traffic.contains(vm) ? peer_traffic.at(vm) : PeerTraffic();
    }
    LocalPeerList ListLocalPeers() const override { return local_peers; }
    bool IsEmpty() const override { return vms.empty() && !has_unfenced_peer; }
    void ProbeHost(const HostProbe& probe, ProbeCallback done) override {
      fleet_.ProbeHost({probe.host, HostRef::FromProto(record.ref())}, std::move(done));
    }
    absl::Status StartMigration(VmId vm, const HostRef& destination,
                                const MigrationRequest& request, MigrationCallback done) override;
    void CancelMigration(VmId vm) override;
    void RejectIncomingCopies(const std::string& reason) override;
    void RejectPausedCopies(const std::string& reason) override;
    void SetMigrationsSuspended(bool value) override { is_suspended = value; }
    void SetRequiredPageRate(double rate) override { required_page_rate = rate; }
    void SetPageWeight(double weight) override { page_weight = weight; }
    uint64_t GetSentPageBytes() const override { return sent_page_bytes; }
    void SendSchedulerMessage(const HostRef& receiver, std::string message) override;
    void SetSchedulerMessageCallback(MessageCallback on_message) override {
      on_message_ = std::move(on_message);
    }

    uint64_t GetLinkRate() const {
      return GetLowerLimit(bandwidth_limit, options.link_bytes_per_second);
    }

    records::HostRecord record;
    FakeHostOptions options;
    uint64_t bandwidth_limit;
    double required_page_rate = 0;
    double page_weight = 1;
    uint64_t sent_page_bytes = 0;
    // Of the guest that is being copied.
    uint64_t dirty_bytes_per_second = 0;
    // As version 0.6.0 does.
    bool ignores_scheduler_messages = false;
    std::map<VmId, std::pair<v1::VmSpec, Residency>> vms;
    std::map<VmId, PeerTraffic> peer_traffic;
    LocalPeerList local_peers;
    std::map<VmId, const GuestMemory*> memories;
    PageRateMeter page_rates;
    v1::Bottleneck bottleneck = v1::BOTTLENECK_UNSPECIFIED;
    // When each source last sent pages here.
    std::map<std::string, TimePoint> receive_times;
    mutable uint64_t list_count = 0;
    bool is_ready = false;
    bool is_suspended = false;
    bool has_unfenced_peer = false;
    // Other hosts cannot reach it, but it still reaches the directory.
    bool is_partitioned = false;
    // The same, for these hosts only.
    std::set<std::string> partitioned_sources;
    MemoryStore store;
    StoreClient client;
    std::vector<RequestHandle> delayed_results;
    // Null while the host is dead.
    std::unique_ptr<DrainAgent> agent;

   private:
    FakeFleet& fleet_;
    MessageCallback on_message_;
  };

  explicit FakeFleet(uint64_t seed = 1);

  // Adds a host, or replaces it with an empty incarnation.
  Host& StartHost(const std::string& name, const FakeHostOptions& options = {});
  // Adds r<rack>h0 and so on.
  void AddRack(uint32_t rack, int host_count, FakeHostOptions options = {});
  void KillHost(const std::string& name);
  void FenceHost(const std::string& name);
  void SetDirectoryFault(MemoryStore::Fault fault);

  absl::StatusOr<VmId> CreateVm(const std::string& host, uint64_t memory_bytes,
                                const std::string& group = "", const std::string& pool = "");
  void CreateVms(const std::string& host, int count, uint64_t memory_bytes);

  void RunFor(Duration duration);
  // Returns false if `condition` is still false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 600s);

  // Runs one method of the client to its end.
  template <typename Request, typename Reply>
  absl::StatusOr<Reply> Call(void (DrainClient::*method)(const Request&,
                                                         DrainClient::Callback<Reply>),
                             const Request& request) {
    std::optional<absl::StatusOr<Reply>> result;
    (drain_client_.get()->*method)(request, [&](const auto& reply) { result = reply; });
    RunUntil([&] { return result.has_value(); });
    return result.value();
  }
  absl::Status SetCordon(const std::vector<std::string>& hosts, bool is_cordoned);
  absl::StatusOr<v1::AttemptSummary> MigrateVm(const std::string& host,
                                               const MigrateVmRequest& request);

  Host& GetHost(const std::string& name) { return *hosts_.at(name); }
  const std::map<std::string, std::unique_ptr<Host>>& GetHosts() const { return hosts_; }
  DrainClient& GetClient() { return *drain_client_; }
  MemoryDatabase& GetDatabase() { return database_; }
  const std::deque<Attempt>& GetAttempts() const { return attempts_; }
  const std::vector<v1::AttemptSummary>& GetHistory() const { return history_; }
  size_t GetProbeCount() const { return probes_.size(); }
  size_t GetMessageCount() const { return messages_.size(); }
  TimePoint Now() const { return clock_.Now(); }
  int64_t GetUnixMs() const { return Now().time_since_epoch() / 1ms; }

  // An admitted attempt for which this returns true aborts.
  std::function<bool(const Attempt&)> should_abort;
  // The time from the end of an attempt to its callback.
  Duration result_delay{};

 private:
  using LinkBudgets = std::map<std::string, uint64_t>;

  void WriteHostRecord(const records::HostRecord& record, bool is_fenced);
  Host* FindReachableHost(const HostRef& destination, const std::string& source);
  void ProbeHost(const HostProbe& probe, ProbeCallback done);
  void QueryLoad(const HostRef& host, LoadCallback done);
  void AdvanceAttempts();
  // Returns true if the attempt has ended.
  bool AdvanceAttempt(Attempt& attempt, LinkBudgets& outbound, LinkBudgets& inbound);
  void CopyPages(Attempt& attempt, LinkBudgets& outbound, LinkBudgets& inbound);
  void EndAttempt(const Attempt& attempt, v1::MigrationOutcome outcome, const std::string& reason);

  uint64_t seed_;
  ManualClock clock_;
  TimerQueue timers_{clock_};
  MemoryDatabase database_;
  MemoryStore operator_store_{database_, timers_};
  StoreClient operator_client_{operator_store_, timers_, seed_};
  std::unique_ptr<DrainClient> drain_client_;
  std::map<std::string, std::unique_ptr<Host>> hosts_;
  // Oldest first.
  std::deque<Attempt> attempts_;
  std::vector<v1::AttemptSummary> history_;
  Timer link_timer_{timers_, [this] { AdvanceAttempts(); }};
  std::vector<RequestHandle> probes_;
  std::vector<RequestHandle> messages_;
  uint64_t next_vm_id_ = 1;
};

}  // namespace cutover
