#include "hypervisor/grant_table.h"

namespace cutover {

ResultCode GrantTable::Revoke(GrantRef ref) {
  const GrantEntry* grant = Find(ref);
  if (grant == nullptr) return ResultCode::kInvalidGrant;
  if (grant->map_count > 0) return ResultCode::kGrantInUse;
  Erase(ref);
  return ResultCode::kOk;
}

ResultCode GrantTable::AcceptMap(GrantRef ref, VmId remote) {
  if (FindGrantTo(ref, remote) == nullptr) return ResultCode::kInvalidGrant;
  ++Modify(ref).map_count;
  return ResultCode::kOk;
}

ResultCode GrantTable::AcceptUnmap(GrantRef ref, VmId remote) {
  const CallResult access = CheckAccess(ref, remote, /*is_write=*/false);
  if (access.IsOk()) --Modify(ref).map_count;
  return access.code;
}

CallResult GrantTable::CheckAccess(GrantRef ref, VmId remote, bool is_write) const {
  const GrantEntry* grant = FindGrantTo(ref, remote);
  if (grant == nullptr || grant->map_count == 0) return {ResultCode::kInvalidGrant};
  if (is_write && grant->access != GrantEntry::Access::kWritable) return {ResultCode::kReadOnly};
  return {ResultCode::kOk, grant->page};
}

void GrantTable::UnmapAll(VmId remote) {
  for (GrantRef ref = 1; ref < GetSize(); ++ref) {
    if (FindGrantTo(ref, remote) != nullptr) Modify(ref).map_count = 0;
  }
}

const GrantEntry* GrantTable::FindGrantTo(GrantRef ref, VmId remote) const {
  const GrantEntry* grant = Find(ref);
  return grant != nullptr && grant->remote == remote ? grant : nullptr;
}

}  // namespace cutover
