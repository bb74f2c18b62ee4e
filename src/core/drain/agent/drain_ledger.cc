#include "drain/agent/drain_ledger.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

// Keep a write within a transaction's limits, beside the report and the usage.
constexpr size_t kMaxManifestsPerWrite = 4;
constexpr size_t kMaxManifestBytesPerWrite = kMaxTransactionBytes / 4;
// More than `migrate` moves from one host in the seconds by which a watch can be late.
constexpr size_t kMaxDepartureCount = 256;
// A manifest is written once for each attempt and this many VMs, which take 9 bytes each.
constexpr size_t kVmsPerAttempt = 16;

uint32_t CountAttempts(const v1::DrainProgress& progress) {
  return progress.moved_vm_count() + progress.failed_attempt_count();
}

}  // namespace

void DrainLedger::SetDrains(const records::HostDirective& directive) {
  std::erase_if(drains_, [&](const auto& entry) {
    return std::ranges::count(directive.drain_ids(), entry.first) == 0;
  });
  if (drains_.empty()) vms_.clear();
  for (const uint64_t id : directive.drain_ids()) {
    if (!drains_.contains(id)) drains_[id].sequence = ++last_sequence_;
  }
}

void DrainLedger::Update(const std::vector<LocalVm>& vms,
                         const std::function<bool(VmId)>& is_result_pending) {
  if (drains_.empty()) return;
  bool has_vm_arrived = false;
  for (const LocalVm& vm : vms) {
    const auto [position, is_new] = vms_.try_emplace(VmId{vm.spec->id()});
    VmEntry& entry = position->second;
    change_count_ += is_new ? 1 : 0;
    // A sealed copy may outlast the result of its attempt.
    if (vm.residency == Residency::kSealed && entry.state == Manifest::MOVED) continue;
    entry.memory_bytes = vm.spec->memory_bytes();
    entry.last_sequence = last_sequence_;
    if (vm.residency == Residency::kIncoming) continue;
    has_vm_arrived |= std::exchange(entry.state, Manifest::REMAINING) != Manifest::REMAINING;
  }
  const auto is_listed = [&](VmId id) {
    return std::ranges::binary_search(vms, id, {},
                                      [](const LocalVm& vm) { return VmId{vm.spec->id()}; });
  };
  change_count_ += std::erase_if(vms_, [&](const auto& vm) {
    return vm.second.state == Manifest::INCOMING && !is_listed(vm.first);
  });
  for (auto& [id, vm] : vms_) {
    if (vm.state != Manifest::REMAINING || is_listed(id) || is_result_pending(id)) continue;
    vm.state = Manifest::DESTROYED;
    ++change_count_;
  }
  if (!has_vm_arrived) return;
  for (auto& [id, drain] : drains_) drain.is_collected = drain.is_recorded = false;
}

void DrainLedger::RecordMove(VmId vm) {
  if (const auto entry = vms_.find(vm); entry != vms_.end()) entry->second.state = Manifest::MOVED;
}

void DrainLedger::RecordDeparture(VmId vm, int64_t unix_ms) {
  if (vms_.contains(vm)) return;
  if (departures_.size() == kMaxDepartureCount) departures_.pop_front();
  Manifest::Departure& departure = departures_.emplace_back();
  departure.set_vm_id(static_cast<uint64_t>(vm));
  departure.set_unix_ms(unix_ms);
  for (auto& [id, drain] : drains_) drain.is_collected = drain.is_recorded = false;
}

void DrainLedger::RecordFailedAttempt() {
  for (auto& [id, drain] : drains_) ++drain.failed_attempt_count;
}

bool DrainLedger::HasRemainingVms() const {
  return std::ranges::any_of(vms_,
                             [](const auto& vm) { return vm.second.state == Manifest::REMAINING; });
}

v1::DrainProgress DrainLedger::CountVms(const Drain& drain, v1::DrainProgress progress) const {
  uint32_t moved_count = 0;
  uint32_t remaining_count = 0;
  uint64_t total_bytes = 0;
  for (const auto& [id, vm] : vms_) {
    if (vm.last_sequence < drain.sequence || vm.state == Manifest::DESTROYED) continue;
    moved_count += vm.state == Manifest::MOVED ? 1 : 0;
    remaining_count += vm.state == Manifest::REMAINING ? 1 : 0;
    total_bytes += vm.memory_bytes;
  }
  progress.set_moved_vm_count(moved_count);
  progress.set_remaining_vm_count(remaining_count);
  progress.set_moved_bytes(total_bytes - std::min(total_bytes, progress.remaining_bytes()));
  progress.set_failed_attempt_count(drain.failed_attempt_count);
  return progress;
}

void DrainLedger::FillReport(records::HostReport& report) const {
  for (const auto& [id, drain] : drains_) {
    records::HostReport::Drain& reported = *report.add_drains();
    reported.set_id(id);
    *reported.mutable_progress() = CountVms(drain, report.progress());
  }
  if (!drains_.empty()) *report.mutable_progress() = report.drains(0).progress();
}

records::DrainManifest DrainLedger::CreateManifest(
    const records::HostReport::Drain& reported) const {
  Manifest manifest;
  manifest.set_format_version(kRecordFormatVersion);
  manifest.set_drain_id(reported.id());
  manifest.set_host(self_.name);
  manifest.set_incarnation(self_.incarnation);
  *manifest.mutable_progress() = reported.progress();
  const uint64_t sequence = drains_.at(reported.id()).sequence;
  for (const auto& [id, vm] : vms_) {
    if (vm.last_sequence < sequence) continue;
    manifest.add_vm_ids(static_cast<uint64_t>(id));
    manifest.add_vm_states(vm.state);
  }
  manifest.mutable_departures()->Add(departures_.begin(), departures_.end());
  return manifest;
}

bool DrainLedger::IsManifestDue(const records::HostReport::Drain& reported) const {
  const Drain& drain = drains_.at(reported.id());
  if (!drain.is_recorded || drain.collected_change_count != change_count_) return true;
  const uint32_t attempt_count = CountAttempts(reported.progress()) - drain.collected_attempt_count;
  return attempt_count > 0 && (attempt_count * kVmsPerAttempt >= vms_.size() ||
                               reported.progress().remaining_vm_count() == 0);
}

std::vector<records::DrainManifest> DrainLedger::CollectManifests(const records::HostReport& report,
                                                                  bool is_complete) {
  change_count_ += is_complete ? 1 : 0;
  std::vector<Manifest> manifests;
  size_t size_bytes = 0;
  for (auto& [id, drain] : drains_) drain.is_collected = false;
  for (const bool is_recorded : {false, true}) {
    for (const records::HostReport::Drain& reported : std::views::reverse(report.drains())) {
      Drain& drain = drains_.at(reported.id());
      if (drain.is_recorded != is_recorded || !IsManifestDue(reported)) continue;
      Manifest manifest = CreateManifest(reported);
      size_bytes += manifest.ByteSizeLong();
      if (!manifests.empty() && size_bytes > kMaxManifestBytesPerWrite) return manifests;
      drain.is_collected = true;
      drain.collected_attempt_count = CountAttempts(reported.progress());
      drain.collected_change_count = change_count_;
      manifests.push_back(std::move(manifest));
      if (manifests.size() == kMaxManifestsPerWrite) return manifests;
    }
  }
  return manifests;
}

void DrainLedger::MarkRecorded() {
  for (auto& [id, drain] : drains_) drain.is_recorded |= drain.is_collected;
}

bool DrainLedger::IsRecorded() const {
  return std::ranges::all_of(drains_, [](const auto& entry) { return entry.second.is_recorded; });
}

}  // namespace cutover
