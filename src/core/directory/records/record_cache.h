#pragma once

#include <cstddef>
#include <list>
#include <unordered_map>

#include "base/ids.h"
#include "directory/records/vm_snapshot.h"

namespace cutover {

// The VM records that a host saw last. They may be stale, so they serve only as the expected value
// of a compare. When it is full, the entry that was stored longest ago is evicted.
class RecordCache {
 public:
  explicit RecordCache(size_t capacity) : capacity_(capacity) {}

  // Null if absent. The pointer is valid until the next Store or Erase.
  const StoredVm* Find(VmId vm) const;
  void Store(VmId vm, StoredVm stored);
  void Erase(VmId vm);

 private:
  using Entries = std::list<std::pair<VmId, StoredVm>>;

  size_t capacity_;
  // Oldest first.
  Entries entries_;
  std::unordered_map<VmId, Entries::iterator> index_;
};

}  // namespace cutover
