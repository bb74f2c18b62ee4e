#include "report/figures.h"

#include "report/time_tables.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;

Json ToJson(const Distribution& value) {
  return {{"count", value.count},
          {"p50", value.p50},
          {"p99", value.p99},
          {"p999", value.p999},
          {"max", value.max}};
}

Json ToJson(const WorstBackend& value) {
  return {{"name", value.name},
          {"baseline_p99_ms", value.baseline_p99_ms},
          {"bystander_p99_ms", value.bystander_p99_ms},
          {"bystander_max_ms", value.bystander_max_ms},
          {"peak_channels_cut_per_second", value.peak_channels_cut_per_second}};
}

Json ToJson(const MigrationCounts& value) {
  return {{"completed", value.completed},
          {"aborted", value.aborted},
          {"refused", value.refused},
          {"reclaimed", value.reclaimed},
          {"max_in_flight", value.max_in_flight},
          {"max_copying", value.max_copying},
          {"moves_per_vm", value.moves_per_vm}};
}

Json ToJson(const VmCounts& value) {
  return {{"total", value.total},
          {"running", value.running},
          {"lost", value.lost},
          {"lost_with_live_copy", value.lost_with_live_copy},
          {"left_on_drained_hosts", value.left_on_drained_hosts},
          {"lost_unexplained", value.lost_unexplained}};
}

Json ToJson(const OperationCounts& value) {
  return {{"scheduled", value.scheduled},
          {"acknowledged", value.acknowledged},
          {"failed", value.failed},
          {"notifications", value.notifications},
          {"grant_writes", value.grant_writes},
          {"ring_requests", value.ring_requests},
          {"rebinds", value.rebinds},
          {"failed_unexplained", value.failed_unexplained}};
}

Json ToJson(const ViolationCounts& value) {
  return {{"lost_notifications", value.lost_notifications},
          {"lost_writes", value.lost_writes},
          {"channel_state", value.channel_state},
          {"dual_execution", value.dual_execution},
          {"memory_mismatch", value.memory_mismatch},
          {"ring_errors", value.ring_errors},
          {"unresolved_operations", value.unresolved_operations}};
}

Json ToJson(const TransferSummary& value) {
  return {{"guest_bytes", value.guest_bytes},
          {"wire_bytes", value.wire_bytes},
          {"gib_per_second", value.gib_per_second},
          {"cpu_seconds_per_gib", value.cpu_seconds_per_gib}};
}

Json ToJson(const HostSummary& value) {
  return {{"count", value.count},
          {"cpu_seconds", value.cpu_seconds},
          {"cpu_us_per_operation", value.cpu_us_per_operation},
          {"max_overhead_mib", value.max_overhead_mib}};
}

}  // namespace

Json ConvertFiguresToJson(const Report& report) {
  Json figures = {
      {"switchover_stall_ms", ToJson(report.switchover_stall_ms)},
      {"baseline_stall_ms", ToJson(report.baseline_stall_ms)},
      {"blackout_ms", ToJson(report.blackout_ms)},
      {"guest_progress_ratio", report.guest_progress_ratio},
      {"delivery_latency_ms", ToJson(report.delivery_latency_ms)},
      {"ring_latency_ms", ToJson(report.ring_latency_ms)},
      {"baseline_latency_ms", ToJson(report.baseline_latency_ms)},
      {"peer_latency_ms", ToJson(report.peer_latency_ms)},
      {"bystander_latency_ms", ToJson(report.bystander_latency_ms)},
      {"worst_backend", ToJson(report.worst_backend)},
      {"healthy_latency_ms", ToJson(report.healthy_latency_ms)},
      {"untouched_latency_ms", ToJson(report.untouched_latency_ms)},
      {"drain_seconds", report.drain_seconds},
      {"migrations", ToJson(report.migrations)},
      {"placement",
       {{"colocated_pairs", report.placement.colocated_pairs},
        {"colocated_pair_ratio", report.placement.colocated_pair_ratio}}},
      {"vms", ToJson(report.vms)},
      {"operations", ToJson(report.operations)},
      {"violations", ToJson(report.violations)},
      {"transfer", ToJson(report.transfer)},
      {"hosts", ToJson(report.hosts)},
      {"faults", {{"planned", report.faults.planned}, {"injected", report.faults.done}}},
      {"steps", {{"planned", report.steps.planned}, {"completed", report.steps.done}}},
  };
  figures.update(ConvertBreakdownToJson(report.time_breakdown));
  return figures;
}

}  // namespace cutover
