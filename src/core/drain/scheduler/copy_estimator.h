#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "drain/agent/local_vms.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// Up to `count` pages of `memory`, one from each of as many equal ranges, in ascending order. It
// leaves out those that are untouched, since reading them could allocate memory.
std::vector<PageIndex> SampleTouchedPages(const GuestMemory& memory, uint32_t count);

// Estimates how many non-zero bytes the copies of one host's VMs have, from a sample of each VM's
// pages. A VM that is not yet sampled counts in full. It belongs to the host's thread.
class CopyEstimator {
 public:
  // Samples a bounded number of the VMs that are new in `vms`.
  void Update(std::span<const LocalVm> vms);

  uint64_t GetCopyBytes(const v1::VmSpec& vm) const { return GetLastBytes(vm, vm.memory_bytes()); }
  // What the VM's attempt has left, or else the whole copy.
  uint64_t GetRemainingBytes(const LocalVm& vm) const;

 private:
  // A share of non-zero pages is then known to within a sixteenth.
  static constexpr uint32_t kSampleCount = 64;

  // Those among the last `size_bytes` of the VM's memory.
  uint64_t GetLastBytes(const v1::VmSpec& vm, uint64_t size_bytes) const;

  // For each range of each VM, whether its sampled page is zero.
  std::map<uint64_t, std::bitset<kSampleCount>> zero_ranges_;
};

}  // namespace cutover
