#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "directory/store/key_value_store.h"

// A host's VMs are stored beside its report, as a log of VmListSegments, so that a change writes a
// number of bytes that does not grow with the host (journal/host-reports.md).
namespace cutover {

// Follows the report's key in the key of each segment. It sorts before every character of a name.
inline constexpr char kSegmentSeparator = '!';

// Tracks the segments of one host.
class VmListWriter {
 public:
  explicit VmListWriter(std::string report_key) : report_key_(std::move(report_key)) {}

  // Takes the VMs out of a complete `report`, unless they are few. Returns the writes that must
  // accompany it, on the assumption that those of all earlier calls have applied.
  std::vector<StoreOperation> ExtractVms(records::HostReport& report);

  // Drops that assumption, so that the next writes replace all segments.
  void Reset() { segment_count_.reset(); }

 private:
  std::vector<StoreOperation> WriteSegment(const std::vector<v1::VmDrainStatus>& vms);
  std::string GetSegmentKey(uint64_t index) const;
  StoreOperation DeleteSegmentsFrom(uint64_t index) const;

  std::string report_key_;
  // Nullopt if it is unknown what the directory holds.
  std::optional<uint64_t> segment_count_;
  // The digest of each VM's stored entry.
  std::map<uint64_t, uint64_t> digests_;
  // Of the segments after the first.
  size_t change_bytes_ = 0;
};

// Reverses ExtractVms. `segments` are in the order of their keys.
void RestoreVms(std::vector<records::VmListSegment> segments, records::HostReport& report);

}  // namespace cutover
