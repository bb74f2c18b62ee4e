#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "channel/stream.h"

namespace cutover {

// The ids of a VM's lost or destroyed peers whose streams it has dropped. Each stays for the life
// of the VM: a new stream would start at sequence 0, and apply a late frame a second time.
class GonePeers {
 public:
  // Bounds how long one export and its import hold their hosts' threads.
  static constexpr size_t kMaxIdsPerExport = 4096;

  bool Contains(VmId vm) const { return std::ranges::binary_search(ids_, vm); }
  // At most what adding `count` ids would allocate.
  uint64_t GetGrowthBytes(size_t count) const;
  // Not between StartExport and the last export.
  void Add(std::vector<VmId> ids);

  void StartExport() { exported_count_ = 0; }
  uint64_t GetUnexportedBytes() const;
  // Appends the next ids as the records of empty streams toward VMs that are gone.
  void Export(std::string& output);

  static bool IsOwnRecord(const StreamRecord& record);
  // Returns false unless the ids arrive in ascending order.
  bool Import(const StreamRecord& record);

 private:
  // Ascending.
  std::vector<VmId> ids_;
  size_t exported_count_ = 0;
};

}  // namespace cutover
