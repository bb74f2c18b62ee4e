#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/memory_account.h"
#include "base/prefetch.h"
#include "hypervisor/vcpu.h"

namespace cutover {

// Entries numbered from 1, with a log of those that changed, so that a table can be pre-copied like
// memory and the cut carries only a delta. A value-initialized Entry is free, and has IsFree().
template <Record Entry, uint32_t MaxIndex = kMaxTableIndex>
class TrackedTable {
 public:
  // Bounds how long one export and its import hold their hosts' threads.
  static constexpr uint32_t kMaxInitialEntriesPerExport = 4096;

  // One more than the highest index in use.
  uint32_t GetSize() const { return static_cast<uint32_t>(entries_.size()); }

  // Null if the entry is free or out of range.
  const Entry* Find(uint32_t index) const {
    return index < entries_.size() && !entries_[index].IsFree() ? &entries_[index] : nullptr;
  }

  void PrefetchEntry(uint32_t index) const {
    if (index < entries_.size()) Prefetch(&entries_[index]);
  }

  Entry& Modify(uint32_t index) {
    if (is_tracking_) MarkChanged(index);
    return entries_[index];
  }

  uint64_t GetMemoryBytes() const { return entries_.capacity() * sizeof(Entry); }

  // Stores `entry` at the lowest free index, which it returns; 0 if the table is full, or if
  // `account` does not let it grow.
  uint32_t Insert(const Entry& entry, MemoryAccount& account = MemoryAccount::GetUnlimited()) {
    const uint32_t index = FindLowestFreeIndex();
    if (index > MaxIndex) return 0;
    const MemoryUse use = index < kEssentialEntryCount ? MemoryUse::kEssential : MemoryUse::kState;
    if (index >= GetSize() && !account.Charge(GetGrowthBytes(index), use).ok()) return 0;
    Grow(index);
    Modify(index) = entry;
    // An index that was erased twice is there twice.
    while (!erased_indexes_.empty() && erased_indexes_.top() == index) erased_indexes_.pop();
    return index;
  }

  void Erase(uint32_t index) {
    if (index < scan_index_) erased_indexes_.push(index);
    Modify(index) = Entry{};
  }

  // Every entry counts as changed. A large table takes several exports, until GetChangedBytes() is
  // 0 after one.
  void StartTracking() {
    StopTracking();
    is_tracking_ = true;
    initial_end_ = std::max(GetSize(), initial_index_);
  }

  void StopTracking() {
    is_tracking_ = false;
    changed_ = {};
    is_changed_ = {};
    initial_index_ = initial_end_ = 1;
  }

  uint64_t GetChangedBytes() const {
    return (changed_.size() + initial_end_ - initial_index_) * kExportedEntryBytes;
  }

  void ExportChanges(std::string& output) {
    const uint32_t end = std::min(initial_end_, initial_index_ + kMaxInitialEntriesPerExport);
    for (; initial_index_ < end; ++initial_index_) MarkChanged(initial_index_);
    output.reserve(output.size() + (changed_.size() * kExportedEntryBytes));
    for (const uint32_t index : changed_) {
      AppendRecord(output, index);
      AppendRecord(output, entries_[index]);
      is_changed_[index] = false;
    }
    changed_.clear();
  }

  // Stores each exported entry for which `accept(index, entry)` is true. Returns false, with part
  // of the input stored, at the first that is not, or that is malformed.
  template <typename Accept>
  bool ImportChanges(ByteSpan input, Accept accept) {
    scan_index_ = 1;
    erased_indexes_ = {};
    ByteReader reader(input);
    while (!reader.IsEmpty()) {
      uint32_t index = 0;
      Entry entry{};
      if (!reader.Read(index) || !reader.Read(entry)) return false;
      if (index == 0 || index > MaxIndex || !accept(index, entry)) return false;
      Grow(index);
      entries_[index] = entry;
    }
    return true;
  }

  // What ImportChanges(input) would allocate.
  uint64_t GetImportGrowthBytes(ByteSpan input) const {
    uint32_t max_index = 0;
    uint32_t index = 0;
    Entry entry{};
    for (ByteReader reader(input); reader.Read(index) && reader.Read(entry);) {
      max_index = std::max(max_index, index);
    }
    return max_index < GetSize() ? 0 : GetGrowthBytes(std::min(max_index, MaxIndex));
  }

  // Free entries included.
  std::vector<Entry> CopyEntries() const { return {entries_.begin(), entries_.end()}; }

 private:
  static constexpr size_t kExportedEntryBytes = sizeof(uint32_t) + sizeof(Entry);

  // A VM gets this many entries as long as its host has any memory to spare.
  static constexpr uint32_t kEssentialEntryCount = 256;

  uint32_t FindLowestFreeIndex() {
    if (!erased_indexes_.empty()) return erased_indexes_.top();
    while (Find(scan_index_) != nullptr) ++scan_index_;
    return scan_index_;
  }

  // For an index that is not below GetSize(). A cgroup counts spare capacity once it is written.
  uint64_t GetGrowthBytes(uint32_t index) const {
    return sizeof(Entry) *
           (index < entries_.capacity() ? index + 1 - GetSize() : std::bit_ceil(index + 1));
  }

  void Grow(uint32_t index) {
    if (index < entries_.size()) return;
    entries_.reserve(std::bit_ceil(index + 1));
    entries_.resize(index + 1);
  }

  void MarkChanged(uint32_t index) {
    if (index >= is_changed_.size()) is_changed_.resize(entries_.size());
    if (is_changed_[index]) return;
    is_changed_[index] = true;
    changed_.push_back(index);
  }

  std::vector<Entry> entries_;
  // Each free index below `scan_index_` is in the heap, so no entry is scanned twice.
  uint32_t scan_index_ = 1;
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> erased_indexes_;
  bool is_tracking_ = false;
  std::vector<uint32_t> changed_;
  std::vector<bool> is_changed_;
  // The entries that StartTracking found and no export has reached.
  uint32_t initial_index_ = 1;
  uint32_t initial_end_ = 1;
};

}  // namespace cutover
