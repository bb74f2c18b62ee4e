#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>

#include "abi.h"
#include "cutover/v1/types.pb.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

inline constexpr size_t kMaxArgumentBytes = 64 << 10;

// Copies a static ELF file and the initial stack into zeroed `memory`. `arguments` is the whole
// argv. The result has no processor features. InvalidArgument names what is wrong with the file.
absl::StatusOr<v1::NativeImage> LoadImage(ByteSpan file, std::span<const std::string> arguments,
                                          GuestMemory& memory);

// Checks a description that another host has sent.
absl::Status ValidateImage(const v1::NativeImage& image, uint64_t memory_bytes);

abi_registers CreateBootRegisters(const v1::NativeImage& image);

}  // namespace cutover
