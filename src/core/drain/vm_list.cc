#include "drain/vm_list.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

// Up to this size, the list costs less in the report than in segments.
constexpr size_t kMaxInlineBytes = 512;
// About 100 anti-affinity groups.
constexpr size_t kMaxClassBytes = 4096;

// Such a VM's status changes from one report to the next.
bool IsMoving(const v1::VmDrainStatus& vm) {
  return vm.wait_reason() == v1::WAIT_REASON_MIGRATING ||
         vm.wait_reason() == v1::WAIT_REASON_INCOMING;
}

// The host's state gives this reason to all its VMs at once.
bool HasHostWait(const v1::VmDrainStatus& vm) {
  return vm.wait_reason() == v1::WAIT_REASON_QUEUED ||
         vm.wait_reason() == v1::WAIT_REASON_NOT_DRAINING;
}

void CopyWait(const v1::VmDrainStatus& from, v1::VmDrainStatus& to) {
  to.set_wait_reason(from.wait_reason());
  to.set_wait_detail(from.wait_detail());
}

// Leaves what changes only with an event of the VM itself.
void ClearVolatileFields(const v1::VmDrainStatus& default_wait, v1::VmDrainStatus& vm) {
  if (IsMoving(vm) || (vm.wait_reason() == default_wait.wait_reason() &&
                       vm.wait_detail() == default_wait.wait_detail())) {
    CopyWait({}, vm);
  }
  vm.clear_destination();
  vm.clear_dirty_bytes_per_second();
  vm.clear_dirty_limit_bytes_per_second();
}

// Counts VMs in the report's `unlisted_vms`, by the requirements that version 0.6.0 knows.
class ClassCounter {
 public:
  explicit ClassCounter(records::HostReport& report) : report_(report) {}

  void Add(const v1::VmDrainStatus& vm) {
    v1::VmDrainStatus requirements;
    requirements.set_memory_bytes(vm.memory_bytes());
    requirements.set_anti_affinity_group(vm.anti_affinity_group());
    requirements.set_pool(vm.pool());
    if (vm.has_processor_features()) requirements.set_processor_features(vm.processor_features());
    records::HostReport::VmList& list = *report_.mutable_vm_list();
    records::HostReport::VmClass*& vm_class = classes_[requirements.SerializeAsString()];
    if (vm_class == nullptr && size_bytes_ > kMaxClassBytes) {
      list.set_omitted_vm_count(list.omitted_vm_count() + 1);
      report_.set_omitted_vm_count(report_.omitted_vm_count() + 1);
      return;
    }
    if (vm_class == nullptr) {
      list.set_class_count(list.class_count() + 1);
      vm_class = report_.add_unlisted_vms();
      *vm_class->mutable_vm() = std::move(requirements);
      size_bytes_ += vm_class->ByteSizeLong();
    }
    vm_class->set_vm_count(vm_class->vm_count() + 1);
  }

 private:
  records::HostReport& report_;
  std::map<std::string, records::HostReport::VmClass*> classes_;
  size_t size_bytes_ = 0;
};

}  // namespace

std::vector<StoreOperation> VmListWriter::ExtractVms(records::HostReport& report) {
  size_t size_bytes = 0;
  for (const v1::VmDrainStatus& vm : report.vms()) size_bytes += vm.ByteSizeLong();
  if (size_bytes <= kMaxInlineBytes) {
    if (std::exchange(segment_count_, 0) == 0) return {};
    return {DeleteSegmentsFrom(0)};
  }
  std::vector<v1::VmDrainStatus> vms(std::move_iterator(report.mutable_vms()->begin()),
                                     std::move_iterator(report.mutable_vms()->end()));
  report.clear_vms();
  v1::VmDrainStatus& default_wait = *report.mutable_vm_list()->mutable_default_wait();
  if (const auto vm = std::ranges::find_if(vms, HasHostWait); vm != vms.end())
    CopyWait(*vm, default_wait);
  // A reader takes a draining host that lists no VM for an empty one.
  const bool lists_first = !report.drains().empty() && std::ranges::none_of(vms, IsMoving);
  ClassCounter classes(report);
  for (v1::VmDrainStatus& vm : vms) {
    if (IsMoving(vm) || (lists_first && report.vms().empty())) {
      *report.add_vms() = vm;
    } else {
      classes.Add(vm);
    }
    ClearVolatileFields(default_wait, vm);
  }
  return WriteSegment(vms);
}

// The log starts anew once its changes are as large as the list, so a change costs twice its size.
std::vector<StoreOperation> VmListWriter::WriteSegment(const std::vector<v1::VmDrainStatus>& vms) {
  records::VmListSegment segment;
  std::map<uint64_t, uint64_t> digests;
  size_t list_bytes = 0;
  for (const v1::VmDrainStatus& vm : vms) {
    const std::string bytes = vm.SerializeAsString();
    list_bytes += bytes.size();
    const uint64_t digest = digests[vm.id()] = XXH3_64bits(bytes.data(), bytes.size());
    const auto stored = digests_.extract(vm.id());
    if (stored.empty() || stored.mapped() != digest) *segment.add_vms() = vm;
  }
  for (const auto& [id, digest] : digests_) segment.add_removed_vm_ids(id);
  digests_ = std::move(digests);
  const uint64_t index = segment_count_.value_or(0);
  if (index > 0 && segment.ByteSizeLong() == 0) return {};

  segment.set_format_version(kRecordFormatVersion);
  change_bytes_ += GetSegmentKey(index).size() + segment.ByteSizeLong();
  if (index > 0 && change_bytes_ <= list_bytes) {
    segment_count_ = index + 1;
    return {StoreOperation::Put(GetSegmentKey(index), segment.SerializeAsString())};
  }
  segment.clear_removed_vm_ids();
  segment.mutable_vms()->Assign(vms.begin(), vms.end());
  segment_count_ = 1;
  change_bytes_ = 0;
  return {StoreOperation::Put(GetSegmentKey(0), segment.SerializeAsString()),
          DeleteSegmentsFrom(1)};
}

std::string VmListWriter::GetSegmentKey(uint64_t index) const {
  return fmt::format("{}{}{:06}", report_key_, kSegmentSeparator, index);
}

StoreOperation VmListWriter::DeleteSegmentsFrom(uint64_t index) const {
  return StoreOperation::DeleteRange(GetSegmentKey(index),
                                     GetPrefixEnd(report_key_ + kSegmentSeparator));
}

void RestoreVms(std::vector<records::VmListSegment> segments, records::HostReport& report) {
  if (!report.has_vm_list()) return;
  const records::HostReport::VmList& list = report.vm_list();
  std::map<uint64_t, v1::VmDrainStatus*> vms;
  for (records::VmListSegment& segment : segments) {
    for (const uint64_t id : segment.removed_vm_ids()) vms.erase(id);
    for (v1::VmDrainStatus& vm : *segment.mutable_vms()) vms[vm.id()] = &vm;
  }
  google::protobuf::RepeatedPtrField<v1::VmDrainStatus> moving_vms;
  moving_vms.Swap(report.mutable_vms());
  for (v1::VmDrainStatus& vm : moving_vms) vms[vm.id()] = &vm;
  for (const auto& [id, vm] : vms) {
    if (vm->wait_reason() == v1::WAIT_REASON_UNSPECIFIED) CopyWait(list.default_wait(), *vm);
    report.add_vms()->Swap(vm);
  }
  auto& classes = *report.mutable_unlisted_vms();
  classes.erase(classes.end() - std::min<ptrdiff_t>(list.class_count(), classes.size()),
                classes.end());
  report.set_omitted_vm_count(report.omitted_vm_count() -
                              std::min(list.omitted_vm_count(), report.omitted_vm_count()));
  report.clear_vm_list();
}

}  // namespace cutover
