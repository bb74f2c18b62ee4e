#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "channel/route_table.h"

namespace cutover {

// Groups VMs by the link of their route, so that each host gets one message about all of its VMs.
// It must not outlive the links.
class LinkBatches {
 public:
  struct Batch {
    Link* link = nullptr;
    std::vector<uint64_t> vms;
  };

  // A link with more than `max_vm_count` VMs gets several batches.
  explicit LinkBatches(size_t max_vm_count) : max_vm_count_(max_vm_count) {}

  // Skips a route that has no link.
  void Add(const Route& route) {
    if (route.link == nullptr) return;
    const auto [entry, is_new] = open_indexes_.try_emplace(route.link);
    if (is_new || batches_[entry->second].vms.size() == max_vm_count_) {
      entry->second = batches_.size();
      batches_.push_back({.link = route.link});
    }
    batches_[entry->second].vms.push_back(static_cast<uint64_t>(route.vm));
  }

  // In the order of their first VMs.
  const std::vector<Batch>& GetBatches() const { return batches_; }

 private:
  size_t max_vm_count_;
  absl::flat_hash_map<const Link*, size_t> open_indexes_;
  std::vector<Batch> batches_;
};

}  // namespace cutover
