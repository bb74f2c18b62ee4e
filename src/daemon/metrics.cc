#include "daemon/metrics.h"

#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <future>
#include <optional>

#include "daemon/fleet_vm_counter.h"
#include "daemon/host_metrics.h"
#include "daemon/metrics_listener.h"
#include "daemon/pending_requests.h"
#include "daemon/rollout_service.h"
#include "rpc/enum_names.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

constexpr Duration kLoopTimeout = 2s;
constexpr double kSecondsPerMicrosecond = 1e-6;
constexpr const char* kCancelledOutcome = "cancelled";

// It belongs to the listener's thread.
class HostCollector {
 public:
  HostCollector(const DaemonContext& context, EtcdClient& etcd, const CredentialStore* credentials)
      : context_(context),
        etcd_(etcd),
        credentials_(credentials),
        vm_counter_(etcd, credentials, context.host.GetSelf().name, [context](const VmView& view) {
          context.loop.Post([&host = context.host, view] { host.OfferView(view); });
        }) {}

  std::vector<prometheus::MetricFamily> Collect() {
    auto promise = std::make_shared<std::promise<MetricFamilies>>();
    std::future<MetricFamilies> future = promise->get_future();
    context_.loop.Post([this, promise] {
      const auto finish = [this, promise](bool is_safe_to_reboot) {
        promise->set_value(CollectHostMetrics(context_, is_safe_to_reboot));
      };
      DrainAgent& agent = context_.drain_agent;
      if (!agent.IsSafeToReboot()) return finish(false);
      requests_.Run([&](const auto& done) { return agent.ConfirmSafeToReboot(done); }, finish);
    });
    const bool is_responsive = future.wait_for(kLoopTimeout) == std::future_status::ready;
    MetricFamilies families = is_responsive ? future.get() : MetricFamilies();
    families.AddGauge("host_loop_responsive", "0 if the host loop did not answer this scrape.",
                      is_responsive);
    const EtcdStatistics etcd = etcd_.GetStatistics();
    families.AddCounter("directory_requests", "Requests to etcd.", etcd.request_count);
    families.AddCounter("directory_request_failures", "Requests to etcd that failed.",
                        etcd.failed_request_count);
    auto expiry = etcd.certificate_expiry;
    if (credentials_ != nullptr) expiry = std::min(expiry, credentials_->Get()->expiry);
    if (expiry != std::chrono::system_clock::time_point::max()) {
      families.AddGauge("certificate_expiry_timestamp_seconds",
                        "Earliest expiry in the chains of this host's certificates, in Unix time.",
                        std::chrono::system_clock::to_time_t(expiry));
    }
    for (const auto& [state, count] : vm_counter_.GetCounts()) {
      families.AddGauge("fleet_vms", "VMs of the whole fleet. Only two hosts report them.", count,
                        {{"state", GetEnumName(state)}});
    }
    return std::move(families).Release();
  }

 private:
  DaemonContext context_;
  const EtcdClient& etcd_;
  const CredentialStore* credentials_;
  FleetVmCounter vm_counter_;
  // Only the host loop uses it.
  PendingRequests requests_;
};

class PrometheusServer final : public MetricsServer {
 public:
  explicit PrometheusServer(FileDescriptor socket)
      : port_(SocketAddress::GetLocalAddress(socket.Get()).GetPort()), socket_(std::move(socket)) {
    auto& attempts = prometheus::BuildCounter()
                         .Name("cutover_migration_attempts_total")
                         .Help("Attempts that ended, with this host as the source.")
                         .Register(*registry_);
    for (int value = v1::MIGRATION_OUTCOME_COMPLETED; value <= v1::MigrationOutcome_MAX; ++value) {
      const std::string outcome = GetEnumName(static_cast<v1::MigrationOutcome>(value));
      attempt_counters_[outcome] = &attempts.Add({{"outcome", outcome}});
    }
    attempt_counters_[kCancelledOutcome] = &attempts.Add({{"outcome", kCancelledOutcome}});
  }

  uint16_t GetPort() const override { return port_; }

  void Start(const DaemonContext& context, EtcdClient& etcd, const CredentialStore* credentials,
             const RolloutService& rollouts) override {
    collector_.emplace(context, etcd, credentials);
    listener_.emplace(std::move(socket_), [this, &rollouts] {
      const prometheus::TextSerializer serializer;
      MetricFamilies rollout_families;
      rollouts.CollectMetrics(rollout_families);
      return serializer.Serialize(collector_->Collect()) +
             serializer.Serialize(std::move(rollout_families).Release()) +
             serializer.Serialize(registry_->Collect());
    });
  }

  void RecordAttempt(const v1::AttemptSummary& attempt) override {
    const auto counter = attempt_counters_.find(
        attempt.was_cancelled() ? kCancelledOutcome : GetEnumName(attempt.outcome()));
    if (counter != attempt_counters_.end()) counter->second->Increment();
    wire_bytes_.Increment(attempt.wire_bytes());
    if (attempt.handoff_us() > 0) handoff_.Observe(attempt.handoff_us() * kSecondsPerMicrosecond);
    const uint64_t pause_us = attempt.blackout_us();
    if (pause_us > 0) pause_.Observe(pause_us * kSecondsPerMicrosecond);
  }

 private:
  prometheus::Histogram& AddHistogram(const std::string& name, const std::string& help) {
    return prometheus::BuildHistogram()
        .Name(name)
        .Help(help)
        .Register(*registry_)
        .Add({}, kHistogramBounds);
  }

  std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  std::map<std::string, prometheus::Counter*> attempt_counters_;
  prometheus::Counter& wire_bytes_ = prometheus::BuildCounter()
                                         .Name("cutover_migration_sent_bytes_total")
                                         .Help("Pages and state sent by attempts that ended.")
                                         .Register(*registry_)
                                         .Add({});
  prometheus::Histogram& handoff_ = AddHistogram(
      "cutover_migration_handoff_seconds", "From the cut until the source knows that the VM runs.");
  prometheus::Histogram& pause_ =
      AddHistogram("cutover_migration_pause_seconds",
                   "The guest's longest pause, until its gate opens, or throttling.");
  uint16_t port_;
  // Until Start.
  FileDescriptor socket_;
  std::optional<HostCollector> collector_;
  std::optional<MetricsListener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<MetricsServer>> MetricsServer::Create(const std::string& address) {
  absl::StatusOr<FileDescriptor> socket = BindTcpListener(address);
  if (!socket.ok()) {
    return absl::FailedPreconditionError(fmt::format("cannot listen on metrics address {}: {}",
                                                     address,
                                                     std::string(socket.status().message())));
  }
  return std::make_unique<PrometheusServer>(*std::move(socket));
}

}  // namespace cutover
