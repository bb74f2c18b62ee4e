#include "workload/native_memory.h"

#include <algorithm>

#include "workload/content.h"
#include "workload/image.h"

namespace cutover {
namespace {

// The stack, the console, the image and a small heap.
constexpr uint64_t kImageBytes = 3456 << 10;
// Large guests start on huge pages, as they do if they are created from a reserve.
constexpr uint64_t kMinPopulatedBytes = 32 << 20;
constexpr uint64_t kMinCallsPerPeer = 128;
// A backend has many channels to each peer, and more traffic.
constexpr uint64_t kCallsPerChannel = 16;

uint64_t RoundUpToPage(uint64_t size_bytes) {
  return (size_bytes + kPageSize - 1) / kPageSize * kPageSize;
}

class MemorySuffix final : public GuestMemory {
 public:
  MemorySuffix(std::shared_ptr<GuestMemory> memory, PageIndex first_page)
      : memory_(std::move(memory)), offset_(uint64_t{first_page} * kPageSize) {}

  uint64_t GetSizeBytes() const override { return memory_->GetSizeBytes() - offset_; }
  uint8_t* GetData() const override { return memory_->GetData() + offset_; }
  void Read(uint64_t address, MutableByteSpan output) const override {
    memory_->Read(offset_ + address, output);
  }
  void Write(uint64_t address, ByteSpan bytes) override {
    memory_->Write(offset_ + address, bytes);
  }
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override {
    memory_->Fill(offset_ + address, length, seed);
  }

 private:
  std::shared_ptr<GuestMemory> memory_;
  uint64_t offset_;
};

}  // namespace

NativeMemoryMap::NativeMemoryMap(const Topology& topology, VmIndex vm)
    : topology_(topology),
      vm_(vm),
      outbound_count_(topology.GetLayout(vm).outbound_count),
      state_{.seed = topology.GetScenario().seed,
             .traffic = topology.GetScenario().traffic,
             .may_lose_vms = topology.GetScenario().MayLoseVms() ? 1U : 0U} {
  const uint64_t peer_count = std::max<size_t>(topology.ListPeers(vm).size(), 1);
  state_.max_calls_per_peer = kMinCallsPerPeer + (outbound_count_ * kCallsPerChannel / peer_count);
  // A vector that grows by doubling may take four times its size.
  const uint64_t notify_count_bytes =
      state_.may_lose_vms * topology.GetLayout(vm).GetEndCount() * 4 * sizeof(uint32_t);
  state_address_ =
      RoundUpToPage(kImageBytes + (peer_count * state_.max_calls_per_peer * kNativeCallBytes) +
                    (outbound_count_ * kNativeReadBytes) + notify_count_bytes);
  state_.first_page =
      RoundUpToPage(state_address_ + sizeof(state_) + (outbound_count_ * sizeof(ChannelClaim))) /
      kPageSize;
}

uint64_t NativeMemoryMap::GetSizeBytes() const {
  return (uint64_t{state_.first_page} * kPageSize) + topology_.GetMemoryBytes(vm_);
}

std::vector<std::string> NativeMemoryMap::ListArguments() const {
  return {topology_.GetVmName(vm_), std::to_string(state_address_)};
}

void NativeMemoryMap::BuildImage(const std::shared_ptr<GuestMemory>& memory) const {
  if (const uint64_t size_bytes = topology_.GetResidentBytes(vm_);
      size_bytes >= kMinPopulatedBytes) {
    memory->PopulateFrom(memory->GetPageCount() - (size_bytes / kPageSize));
  }
  memory->Write(state_address_, ViewBytes(state_));
  MemorySuffix layout_pages(memory, state_.first_page);
  cutover::BuildImage(topology_, vm_, layout_pages);
}

std::shared_ptr<const GuestMemory> NativeMemoryMap::CreateLayoutView(
    const std::shared_ptr<const GuestMemory>& memory) const {
  return std::make_shared<MemorySuffix>(std::const_pointer_cast<GuestMemory>(memory),
                                        state_.first_page);
}

VcpuRegisters NativeMemoryMap::ReadRegisters(const GuestMemory& memory) const {
  NativeProgramState state;
  memory.Read(state_address_, ViewMutableBytes(state));
  return state.registers;
}

void NativeMemoryMap::AppendClaims(const GuestMemory& memory, Ledger& ledger) const {
  const std::span<ChannelClaim> claims = ledger.AppendZeroed<ChannelClaim>(outbound_count_);
  memory.Read(state_address_ + sizeof(state_),
              {reinterpret_cast<uint8_t*>(claims.data()), claims.size_bytes()});
}

}  // namespace cutover
