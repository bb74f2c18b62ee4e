#include "daemon/metrics.h"

#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/exposer.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <array>
#include <future>

#include "rpc/enum_names.h"

namespace cutover {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;
using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr Duration kLoopTimeout = 2s;
constexpr double kSecondsPerMicrosecond = 1e-6;
// Indexed by Residency.
constexpr std::array kResidencyNames = {"resident", "settling", "outgoing", "sealed", "incoming"};

void AddSample(Families& families, MetricType type, const std::string& name,
               const std::string& help, double value, Labels labels = {}) {
  if (families.empty() || families.back().name != name) families.push_back({name, help, type});
  prometheus::ClientMetric& metric = families.back().metric.emplace_back();
  metric.label = std::move(labels);
  metric.gauge.value = value;
  metric.counter.value = value;
}

void AddGauge(Families& families, const std::string& name, const std::string& help, double value,
              Labels labels = {}) {
  AddSample(families, MetricType::Gauge, "cutover_" + name, help, value, std::move(labels));
}

void AddCounter(Families& families, std::string_view name, const std::string& help, double value) {
  AddSample(families, MetricType::Counter, fmt::format("cutover_{}_total", name), help, value);
}

void CollectVms(const DaemonContext& context, Families& families) {
  std::array<uint64_t, kResidencyNames.size()> vm_counts{};
  uint64_t reserved_bytes = 0;
  for (const LocalVm& vm : context.host.ListVms()) {
    ++vm_counts.at(static_cast<size_t>(vm.residency));
    reserved_bytes += vm.spec->memory_bytes();
  }
  for (size_t index = 0; index < vm_counts.size(); ++index) {
    AddGauge(families, "vms", "VMs that take memory on this host.", vm_counts.at(index),
             {{"residency", kResidencyNames.at(index)}});
  }
  AddGauge(families, "memory_reserved_bytes", "Sum of the sizes of those VMs.", reserved_bytes);
  AddGauge(families, "memory_capacity_bytes", "Most that the host admits.",
           context.session.GetView().record.memory_bytes());
}

Families CollectHost(const DaemonContext& context) {
  Families families;
  const records::HostRecord& record = context.session.GetView().record;
  AddGauge(families, "host_info", "Always 1.", 1,
           {{"host", record.ref().name()},
            {"rack", record.has_rack() ? std::to_string(record.rack()) : ""},
            {"version", record.version()}});
  AddGauge(families, "host_incarnation", "Rises with each start.", record.ref().incarnation());
  AddGauge(families, "host_cordoned", "1 if cordoned.", context.drain_agent.IsCordoned());
  AddGauge(families, "host_draining", "1 while in a drain and not yet safe to reboot.",
           context.drain_agent.IsDraining());
  AddGauge(families, "host_safe_to_reboot", "1 if cordoned and empty.",
           context.drain_agent.IsSafeToReboot());
  AddGauge(families, "directory_available", "0 while etcd is silent or refuses writes.",
           context.store_client.IsAvailable());
  AddGauge(families, "links", "Hosts that this one has a link to.", context.host.GetLinkCount());
  CollectVms(context, families);
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    AddCounter(families, kCounterNames.at(index), std::string(kCounterHelpTexts.at(index)),
               context.host.GetCounters().values.at(index));
  }
  return families;
}

class HostCollector final : public prometheus::Collectable {
 public:
  HostCollector(const DaemonContext& context, const EtcdClient& etcd)
      : context_(context), etcd_(etcd) {}

  Families Collect() const override {
    auto promise = std::make_shared<std::promise<Families>>();
    std::future<Families> future = promise->get_future();
    context_.loop.Post([promise, context = context_] { promise->set_value(CollectHost(context)); });
    const bool is_responsive = future.wait_for(kLoopTimeout) == std::future_status::ready;
    Families families = is_responsive ? future.get() : Families();
    AddGauge(families, "host_loop_responsive", "0 if the host loop did not answer this scrape.",
             is_responsive);
    const EtcdStatistics etcd = etcd_.GetStatistics();
    AddCounter(families, "directory_requests", "Requests to etcd.", etcd.request_count);
    AddCounter(families, "directory_request_failures", "Requests to etcd that failed.",
               etcd.failed_request_count);
    return families;
  }

 private:
  DaemonContext context_;
  const EtcdClient& etcd_;
};

class PrometheusServer final : public MetricsServer {
 public:
  explicit PrometheusServer(const std::string& address)
      : exposer_({"listening_ports", address, "num_threads", "1", "request_timeout_ms", "2000"}) {
    auto& attempts = prometheus::BuildCounter()
                         .Name("cutover_migration_attempts_total")
                         .Help("Attempts that ended, with this host as the source.")
                         .Register(*registry_);
    for (int value = v1::MIGRATION_OUTCOME_COMPLETED; value <= v1::MigrationOutcome_MAX; ++value) {
      const auto outcome = static_cast<v1::MigrationOutcome>(value);
      attempt_counters_[outcome] = &attempts.Add({{"outcome", GetEnumName(outcome)}});
    }
  }

  uint16_t GetPort() const override { return exposer_.GetListeningPorts().at(0); }

  void Start(const DaemonContext& context, const EtcdClient& etcd) override {
    collector_ = std::make_shared<HostCollector>(context, etcd);
    exposer_.RegisterCollectable(collector_);
    exposer_.RegisterCollectable(registry_);
  }

  void RecordAttempt(const v1::AttemptSummary& attempt) override {
    const auto counter = attempt_counters_.find(attempt.outcome());
    if (counter != attempt_counters_.end()) counter->second->Increment();
    wire_bytes_.Increment(attempt.wire_bytes());
    if (attempt.handoff_us() > 0) handoff_.Observe(attempt.handoff_us() * kSecondsPerMicrosecond);
    const uint64_t pause_us = attempt.blackout_us();
    if (pause_us > 0) pause_.Observe(pause_us * kSecondsPerMicrosecond);
  }

 private:
  prometheus::Histogram& AddHistogram(const std::string& name, const std::string& help) {
    const prometheus::Histogram::BucketBoundaries bounds = {0.0005, 0.001, 0.002, 0.005, 0.01, 0.02,
                                                            0.05,   0.1,   0.2,   1,     5};
    return prometheus::BuildHistogram().Name(name).Help(help).Register(*registry_).Add({}, bounds);
  }

  std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  std::map<v1::MigrationOutcome, prometheus::Counter*> attempt_counters_;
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
  std::shared_ptr<HostCollector> collector_;
  prometheus::Exposer exposer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<MetricsServer>> MetricsServer::Create(const std::string& address) {
  try {
    return std::make_unique<PrometheusServer>(address);
  } catch (const std::runtime_error& error) {
    return absl::FailedPreconditionError(
        fmt::format("cannot listen on metrics address {}: {}", address, error.what()));
  }
}

}  // namespace cutover
