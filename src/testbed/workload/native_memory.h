#pragma once

#include <memory>
#include <string>
#include <vector>

#include "workload/native_program.h"

namespace cutover {

// Where the parts of native_program.h lie in the memory of one VM.
class NativeMemoryMap {
 public:
  NativeMemoryMap(const Topology& topology, VmIndex vm);

  // The scenario's size, and what the image needs besides.
  uint64_t GetSizeBytes() const;
  PageIndex GetFirstPage() const { return state_.first_page; }
  std::vector<std::string> ListArguments() const;

  // `memory` holds the loaded image.
  void BuildImage(const std::shared_ptr<GuestMemory>& memory) const;

  // The pages of the VM's VmLayout.
  std::shared_ptr<const GuestMemory> CreateLayoutView(
      const std::shared_ptr<const GuestMemory>& memory) const;
  // The guest must be idle.
  VcpuRegisters ReadRegisters(const GuestMemory& memory) const;
  void AppendClaims(const GuestMemory& memory, Ledger& ledger) const;

 private:
  const Topology& topology_;
  VmIndex vm_;
  uint32_t outbound_count_;
  uint64_t state_address_;
  NativeProgramState state_;
};

}  // namespace cutover
