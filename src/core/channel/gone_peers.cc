#include "channel/gone_peers.h"

namespace cutover {
namespace {

// The value of StreamRecord::is_remote_gone for an id that has no stream. A stream writes 0 or 1.
constexpr uint64_t kIdOnly = 2;

}  // namespace

uint64_t GonePeers::GetGrowthBytes(size_t count) const {
  return ids_.size() + count <= ids_.capacity() ? 0 : 2 * (ids_.size() + count) * sizeof(VmId);
}

void GonePeers::Add(std::vector<VmId> ids) {
  std::erase_if(ids, [this](VmId vm) { return Contains(vm); });
  std::ranges::sort(ids);
  const auto first_added = ids_.insert(ids_.end(), ids.begin(), ids.end());
  std::inplace_merge(ids_.begin(), first_added, ids_.end());
}

uint64_t GonePeers::GetUnexportedBytes() const {
  return (ids_.size() - exported_count_) * sizeof(StreamRecord);
}

void GonePeers::Export(std::string& output) {
  const size_t end = std::min(ids_.size(), exported_count_ + kMaxIdsPerExport);
  for (; exported_count_ < end; ++exported_count_) {
    AppendRecord(output, StreamRecord{.remote = ids_[exported_count_], .is_remote_gone = kIdOnly});
  }
}

bool GonePeers::IsOwnRecord(const StreamRecord& record) { return record.is_remote_gone == kIdOnly; }

bool GonePeers::Import(const StreamRecord& record) {
  if (!ids_.empty() && record.remote <= ids_.back()) return false;
  ids_.push_back(record.remote);
  return true;
}

}  // namespace cutover
