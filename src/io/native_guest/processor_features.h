#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "abi.h"

namespace cutover {

// A bit for each instruction set extension of this processor that a program may select when it
// starts. The bits are part of the host protocol. It omits `hidden_names` if a runner can trap
// CPUID. It includes kGuestAbi2Feature.
uint64_t ReadProcessorFeatures(std::span<const std::string> hidden_names = {});

// The bit of a flag of /proc/cpuinfo, or 0 if it has none.
uint64_t FindProcessorFeature(std::string_view name);

// Makes the guest's CPUID report no known feature besides `features`.
void HideOtherProcessorFeatures(uint64_t features, abi_control& control);

// Such as "avx2, avx512f".
std::string FormatProcessorFeatures(uint64_t features);

}  // namespace cutover
