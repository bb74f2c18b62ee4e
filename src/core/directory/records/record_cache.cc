#include "directory/records/record_cache.h"

#include <utility>

namespace cutover {

const StoredVm* RecordCache::Find(VmId vm) const {
  const auto entry = index_.find(vm);
  return entry == index_.end() ? nullptr : &entry->second->second;
}

void RecordCache::Store(VmId vm, StoredVm stored) {
  Erase(vm);
  if (entries_.size() == capacity_) Erase(entries_.front().first);
  index_[vm] = entries_.emplace(entries_.end(), vm, std::move(stored));
}

void RecordCache::Erase(VmId vm) {
  const auto entry = index_.find(vm);
  if (entry == index_.end()) return;
  entries_.erase(entry->second);
  index_.erase(entry);
}

}  // namespace cutover
