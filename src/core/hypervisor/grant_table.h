#pragma once

#include <cstdint>

#include "hypervisor/tracked_table.h"
#include "hypervisor/vcpu.h"

namespace cutover {

struct GrantEntry {
  enum class Access : uint32_t { kNone, kReadOnly, kWritable };

  VmId remote{};
  uint64_t map_count = 0;
  PageIndex page = 0;
  Access access = Access::kNone;

  bool IsFree() const { return access == Access::kNone; }
};

// The mapper's side of a grant. The page stays in the granter's memory.
struct Mapping {
  enum class State : uint32_t { kFree, kMapping, kMapped };

  VmId remote{};
  GrantRef ref = 0;
  State state = State::kFree;

  bool IsFree() const { return state == State::kFree; }
};

inline bool IsWithinPage(uint64_t offset, uint64_t length) { return offset + length <= kPageSize; }

// The pages that a VM lets others access.
class GrantTable : public TrackedTable<GrantEntry, kMaxGrantIndex> {
 public:
  ResultCode Revoke(GrantRef ref);

  // Operations from the VM `remote`.
  ResultCode AcceptMap(GrantRef ref, VmId remote);
  ResultCode AcceptUnmap(GrantRef ref, VmId remote);
  // On success, the value is the page.
  CallResult CheckAccess(GrantRef ref, VmId remote, bool is_write) const;
  void UnmapAll(VmId remote);

 private:
  const GrantEntry* FindGrantTo(GrantRef ref, VmId remote) const;
};

}  // namespace cutover
