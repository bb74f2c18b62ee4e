#include "drain/report_overflow.h"

namespace cutover {

std::string GetReportOverflowKey(std::string_view host_name) {
  return std::string(kReportOverflowKeyPrefix).append(host_name);
}

std::string SplitReport(records::HostReport& report) {
  int kept_count = 0;
  for (size_t size_bytes = 0; kept_count < report.vms_size(); ++kept_count) {
    size_bytes += report.vms(kept_count).ByteSizeLong();
    if (size_bytes > kMaxLivenessReportBytes) break;
  }
  if (kept_count == report.vms_size()) return "";

  records::HostReport overflow;
  overflow.set_format_version(report.format_version());
  overflow.set_omitted_vm_count(report.omitted_vm_count());
  overflow.mutable_unlisted_vms()->Swap(report.mutable_unlisted_vms());
  auto& vms = *overflow.mutable_vms();
  vms.Swap(report.mutable_vms());
  report.mutable_vms()->Add(vms.begin(), vms.begin() + kept_count);
  vms.DeleteSubrange(0, kept_count);
  uint32_t omitted_count = overflow.omitted_vm_count() + vms.size();
  for (const auto& vm_class : overflow.unlisted_vms()) omitted_count += vm_class.vm_count();
  report.set_omitted_vm_count(omitted_count);
  return overflow.SerializeAsString();
}

absl::Status MergeReportOverflow(const KeyValue& entry, DrainSnapshot& snapshot) {
  records::HostReport& report =
      snapshot.hosts[entry.key.substr(kReportOverflowKeyPrefix.size())].report;
  if (entry.value.empty() || report.omitted_vm_count() == 0) return absl::OkStatus();
  const auto overflow = ParseRecord<records::HostReport>(entry.key, entry.value);
  if (overflow.ok()) report.MergeFrom(*overflow);
  return overflow.status();
}

}  // namespace cutover
