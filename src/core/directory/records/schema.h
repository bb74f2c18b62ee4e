#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cutover/internal/records.pb.h"
#include "directory/store/key_value_store.h"

// The keys and encodings of the directory's records; docs/directory.md has the table.
namespace cutover {

inline constexpr uint32_t kRecordFormatVersion = 1;

// Every key of the product begins with kKeyPrefix.
inline constexpr std::string_view kKeyPrefix = "/cutover/";
inline constexpr std::string_view kHostKeyPrefix = "/cutover/hosts/";
inline constexpr std::string_view kVmKeyPrefix = "/cutover/vms/";
inline constexpr std::string_view kNamesakeKeyPrefix = "/cutover/namesakes/";
inline constexpr std::string_view kHistoryKeyPrefix = "/cutover/history/";

struct HostView {
  records::HostRecord record;
  // Whether the incarnation in `record` is fenced.
  bool is_fenced = false;
  // Set by FleetDirectory::ListHosts; see HasUnconfirmedFence.
  bool has_unconfirmed_fence = false;

  HostRef GetRef() const { return HostRef::FromProto(record.ref()); }
  bool ListsAsDead(uint64_t incarnation) const;
  // A higher incarnation is fenced only if this one has taken the name back from it.
  bool IsFenced(uint64_t incarnation) const;
};

std::string GetHostKey(std::string_view host_name);
std::string GetVmKey(VmId vm);
std::string GetNameKey(std::string_view vm_name);
// A VM that has a record with `vm_name`, although a repair has given that name to another VM.
std::string GetNamesakeKey(std::string_view vm_name, VmId vm);
std::string GetNamesakePrefix(std::string_view vm_name);
std::string GetHistoryPrefix(VmId vm);
std::string GetHistoryKey(VmId vm, Epoch epoch);

// FailedPrecondition if `format_version` is newer than this build's, and DataLoss if it is 0.
absl::Status CheckFormatVersion(std::string_view key, uint32_t format_version);

// Parses a message that has a format_version field.
template <typename Record>
absl::StatusOr<Record> ParseRecord(std::string_view key, std::string_view bytes) {
  Record record;
  const bool is_parsed = record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  absl::Status status = CheckFormatVersion(key, is_parsed ? record.format_version() : 0);
  if (!status.ok()) return status;
  return record;
}

std::string EncodeNameRecord(VmId vm);

// A host's value begins with its highest fenced incarnation in fixed-width decimal, so that one key
// holds the record and the fence, and the store can test the fence with a bytewise compare.
std::string EncodeHost(const HostView& host);
absl::StatusOr<HostView> DecodeHost(const KeyValue& entry);
absl::StatusOr<std::vector<HostView>> DecodeHosts(const std::vector<KeyValue>& entries);

// `host_entry` is the entry at the host's key. A host without one is not fenced.
bool IsIncarnationFenced(const std::optional<KeyValue>& host_entry, uint64_t incarnation);

// The guard of every write that a host makes: it has a record, and is not fenced.
Compare RequireUnfenced(const HostRef& host);

}  // namespace cutover
