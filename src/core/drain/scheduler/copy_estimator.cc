#include "drain/scheduler/copy_estimator.h"

#include <algorithm>
#include <array>

#include "base/random.h"

namespace cutover {
namespace {

// Keeps one Update within a few hundred microseconds.
constexpr int kMaxSampledVmCount = 16;

bool IsPageZero(const GuestMemory& memory, PageIndex page) {
  std::array<uint64_t, 32> words{};
  for (uint64_t offset = 0; offset < kPageSize; offset += sizeof(words)) {
    memory.Read((uint64_t{page} * kPageSize) + offset,
                {reinterpret_cast<uint8_t*>(words.data()), sizeof(words)});
    if (std::ranges::any_of(words, std::identity())) return false;
  }
  return true;
}

}  // namespace

std::vector<PageIndex> SampleTouchedPages(const GuestMemory& memory, uint32_t count) {
  const uint64_t page_count = memory.GetPageCount();
  // A fixed offset could match the stride of the guest's data.
  Random random(page_count);
  std::vector<PageIndex> pages;
  PageIndex touched_page = 0;
  for (uint64_t index = 0; index < count; ++index) {
    const auto page =
        static_cast<PageIndex>(((index * page_count) + random.DrawBelow(page_count)) / count);
    if (page >= touched_page) touched_page = memory.SkipUntouchedPages(page);
    if (page == touched_page) pages.push_back(page);
  }
  return pages;
}

void CopyEstimator::Update(std::span<const LocalVm> vms) {
  int sampled_count = 0;
  for (const LocalVm& vm : vms) {
    if (vm.memory == nullptr || vm.memory->GetPageCount() < kSampleCount) continue;
    const auto [entry, is_new] = zero_ranges_.try_emplace(vm.spec->id());
    if (!is_new) continue;
    entry->second.set();
    for (const PageIndex page : SampleTouchedPages(*vm.memory, kSampleCount)) {
      entry->second[uint64_t{page} * kSampleCount / vm.memory->GetPageCount()] =
          IsPageZero(*vm.memory, page);
    }
    if (++sampled_count == kMaxSampledVmCount) return;
  }
}

// The first pass goes through the memory in ascending order.
uint64_t CopyEstimator::GetRemainingBytes(const LocalVm& vm) const {
  if (vm.residency != Residency::kOutgoing) return GetCopyBytes(*vm.spec);
  const uint64_t size_bytes = std::min(vm.remaining_bytes, vm.spec->memory_bytes());
  return std::min(vm.is_sending_hot_pages ? size_bytes : GetLastBytes(*vm.spec, size_bytes),
                  GetCopyBytes(*vm.spec));
}

// A sample may miss a little data, so at least half of one range counts.
uint64_t CopyEstimator::GetLastBytes(const v1::VmSpec& vm, uint64_t size_bytes) const {
  const auto found = zero_ranges_.find(vm.id());
  if (found == zero_ranges_.end()) return size_bytes;
  const uint64_t range_bytes = vm.memory_bytes() / kSampleCount;
  const uint64_t zero_count =
      (found->second >> (kSampleCount - (size_bytes / range_bytes))).count();
  return std::max(size_bytes - (zero_count * range_bytes), std::min(size_bytes, range_bytes / 2));
}

}  // namespace cutover
