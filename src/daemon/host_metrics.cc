#include "daemon/host_metrics.h"

#include <array>

#include "daemon/stall_logger.h"

namespace cutover {
namespace {

// Indexed by Residency.
constexpr std::array kResidencyNames = {"resident", "settling", "outgoing", "sealed", "incoming"};
constexpr uint64_t kMaxSealedSeriesCount = 1024;
constexpr const char* kSealedVmHelp =
    "1 for each VM whose handoff from this host has not ended; 0 if there is none.";

void CollectState(const DaemonContext& context, bool is_safe_to_reboot, MetricFamilies& families) {
  const records::HostRecord& record = context.session.GetView().record;
  families.AddGauge("host_info", "Always 1. Its labels identify the host.", 1,
                    {{"host", record.ref().name()},
                     {"rack", record.has_rack() ? std::to_string(record.rack()) : ""},
                     {"version", record.version()}});
  families.AddGauge("host_incarnation", "Rises with each start.", record.ref().incarnation());
  families.AddGauge("host_waiting_for_name", "1 while it runs VMs and another daemon has its name.",
                    context.session.IsWaitingForName());
  families.AddGauge("host_cordoned", "1 if cordoned.", context.drain_agent.IsCordoned());
  families.AddGauge("host_draining", "1 while in a drain and not yet safe to reboot.",
                    context.drain_agent.IsDraining());
  families.AddGauge("host_safe_to_reboot",
                    "1 if empty, under a cordon that etcd has just confirmed.", is_safe_to_reboot);
  families.AddGauge("directory_available", "0 while etcd is silent or refuses writes.",
                    context.store_client.IsAvailable());
  families.AddGauge("directory_refusing_writes",
                    "1 from a write that etcd refused, such as for its quota, until one succeeds.",
                    !context.store_client.GetRefusal().ok());
  families.AddGauge("directory_recovering", "1 while the directory waits for the reports of hosts.",
                    !context.store_client.GetStore().GetAttachment().generation.is_open);
  families.AddGauge("links", "Hosts that this one has a link to.", context.host.GetLinkCount());
}

void CollectVms(const DaemonContext& context, MetricFamilies& families) {
  std::array<uint64_t, kResidencyNames.size()> vm_counts{};
  uint64_t reserved_bytes = 0;
  uint64_t sealed_count = 0;
  for (const LocalVm& vm : context.host.ListVms()) {
    // Either side of an undecided handoff can still ask the directory for the VM.
    ++vm_counts.at(static_cast<size_t>(vm.is_ready ? Residency::kSealed : vm.residency));
    reserved_bytes += vm.spec->memory_bytes();
    if (vm.residency == Residency::kSealed && ++sealed_count <= kMaxSealedSeriesCount) {
      families.AddGauge("sealed_vm", kSealedVmHelp, 1,
                        {{"epoch", std::to_string(vm.epoch)}, {"vm", vm.spec->name()}});
    }
  }
  if (sealed_count == 0) families.AddGauge("sealed_vm", kSealedVmHelp, 0);
  for (size_t index = 0; index < vm_counts.size(); ++index) {
    families.AddGauge("vms", "VMs that take memory on this host.", vm_counts.at(index),
                      {{"residency", kResidencyNames.at(index)}});
  }
  families.AddGauge("memory_reserved_bytes", "Sum of the sizes of this host's VMs.",
                    reserved_bytes);
  families.AddGauge("memory_capacity_bytes", "Largest sum of VM sizes that the host admits.",
                    context.session.GetView().record.memory_bytes());
}

void CollectSends(const Host& host, MetricFamilies& families) {
  families.AddHistogram("send_latency_seconds",
                        "From a guest's call until the peer VM's host acknowledges it.",
                        host.GetSendLatency());
  const std::vector<UnacknowledgedSend> sends = host.ListOldestSends();
  families.AddGauge("oldest_unacknowledged_seconds",
                    "Age of this host's oldest unacknowledged operation; 0 if it has none.",
                    sends.empty() ? 0 : ToSeconds(sends.front().age));
  for (const UnacknowledgedSend& send : SelectStalledSends(sends)) {
    families.AddGauge("stalled_send_seconds",
                      "Age of the oldest unacknowledged operation toward a host, if over 200 ms.",
                      ToSeconds(send.age),
                      {{"peer_host", send.receiver_host},
                       {"peer_vm", host.GetVmName(send.receiver)},
                       {"vm", host.GetVmName(send.sender)}});
  }
}

}  // namespace

MetricFamilies CollectHostMetrics(const DaemonContext& context, bool is_safe_to_reboot) {
  MetricFamilies families;
  CollectState(context, is_safe_to_reboot, families);
  CollectVms(context, families);
  CollectSends(context.host, families);
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    families.AddCounter(kCounterNames.at(index), kCounterHelpTexts.at(index),
                        context.host.GetCounters().values.at(index));
  }
  return families;
}

}  // namespace cutover
