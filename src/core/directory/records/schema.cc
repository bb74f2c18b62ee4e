#include "directory/records/schema.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "directory/recovery/recovery.h"

namespace cutover {
namespace {

constexpr size_t kFenceBytes = 20;

std::string EncodeFence(uint64_t incarnation) {
  return fmt::format("{:0{}}", incarnation, kFenceBytes);
}

bool IsFencedByPrefix(const KeyValue& host_entry, uint64_t incarnation) {
  // A fence stops a host and loses its VMs, so a damaged value must not pass for one.
  return host_entry.value >= EncodeFence(incarnation) && host_entry.value.size() > kFenceBytes &&
         host_entry.value.find_first_not_of("0123456789") >= kFenceBytes;
}

}  // namespace

bool HostView::ListsAsDead(uint64_t incarnation) const {
  return std::ranges::count(record.dead_incarnations(), incarnation) > 0;
}

bool HostView::IsFenced(uint64_t incarnation) const {
  return incarnation < record.ref().incarnation() + (is_fenced ? 1 : 0) || ListsAsDead(incarnation);
}

std::string GetHostKey(std::string_view host_name) {
  return fmt::format("{}{}", kHostKeyPrefix, host_name);
}

std::string GetVmKey(VmId vm) {
  return fmt::format("{}{:016x}", kVmKeyPrefix, static_cast<uint64_t>(vm));
}

std::string GetNameKey(std::string_view vm_name) {
  return fmt::format("{}names/{}", kKeyPrefix, vm_name);
}

std::string GetNamesakeKey(std::string_view vm_name, VmId vm) {
  return fmt::format("{}{:016x}", GetNamesakePrefix(vm_name), static_cast<uint64_t>(vm));
}

std::string GetNamesakePrefix(std::string_view vm_name) {
  return fmt::format("{}{}/", kNamesakeKeyPrefix, vm_name);
}

std::string GetHistoryPrefix(VmId vm) {
  return fmt::format("{}{:016x}/", kHistoryKeyPrefix, static_cast<uint64_t>(vm));
}

std::string GetHistoryKey(VmId vm, Epoch epoch) {
  return fmt::format("{}{:016x}", GetHistoryPrefix(vm), epoch);
}

absl::Status CheckFormatVersion(std::string_view key, uint32_t format_version) {
  if (format_version == 0) {
    return absl::DataLossError(fmt::format("the directory record at '{}' is malformed", key));
  }
  if (format_version > kRecordFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the directory record at '{}' has format_version {}, and this build reads up "
                    "to {}: upgrade this program",
                    key, format_version, kRecordFormatVersion));
  }
  return absl::OkStatus();
}

std::string EncodeNameRecord(VmId vm) {
  records::NameRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_vm_id(static_cast<uint64_t>(vm));
  return record.SerializeAsString();
}

std::string EncodeHost(const HostView& host) {
  const uint64_t incarnation = host.record.ref().incarnation();
  CUTOVER_CHECK(incarnation > 0);
  records::HostRecord record = host.record;
  if (IsStoredAsPredecessor(record)) record.mutable_ref()->set_incarnation(incarnation - 1);
  const uint64_t highest_fenced =
      host.is_fenced ? incarnation : std::max<uint64_t>(record.ref().incarnation(), 1) - 1;
  return EncodeFence(highest_fenced) + record.SerializeAsString();
}

absl::StatusOr<HostView> DecodeHost(const KeyValue& entry) {
  const std::string_view value = entry.value;
  auto record = ParseRecord<records::HostRecord>(
      entry.key, value.size() > kFenceBytes ? value.substr(kFenceBytes) : "");
  if (!record.ok()) return record.status();
  const uint64_t incarnation =
      record->ref().incarnation() + (IsStoredAsPredecessor(*record) ? 1 : 0);
  record->mutable_ref()->set_incarnation(incarnation);
  if (incarnation == 0) return CheckFormatVersion(entry.key, 0);
  return HostView{*std::move(record), IsFencedByPrefix(entry, incarnation)};
}

absl::StatusOr<std::vector<HostView>> DecodeHosts(const std::vector<KeyValue>& entries) {
  std::vector<HostView> hosts;
  hosts.reserve(entries.size());
  for (const KeyValue& entry : entries) {
    absl::StatusOr<HostView> host = DecodeHost(entry);
    if (!host.ok()) return host.status();
    hosts.push_back(*std::move(host));
  }
  return hosts;
}

bool IsIncarnationFenced(const std::optional<KeyValue>& host_entry, uint64_t incarnation) {
  if (!host_entry) return false;
  if (IsFencedByPrefix(*host_entry, incarnation)) return true;
  const absl::StatusOr<HostView> host = DecodeHost(*host_entry);
  return host.ok() && host->IsFenced(incarnation);
}

Compare RequireUnfenced(const HostRef& host) {
  return Compare::ValueLess(GetHostKey(host.name), EncodeFence(host.incarnation));
}

}  // namespace cutover
