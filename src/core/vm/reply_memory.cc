#include "vm/reply_memory.h"

#include <fmt/core.h>

#include "base/guest_api_limits.h"
#include "base/units.h"

namespace cutover {
namespace {

// Even a host that can allocate nothing more tries this much, so that it can be drained.
constexpr uint64_t kMaxUncheckedBytes = 64 * kKiB;
// A Channel message, its pointer in a growing array, and its encodings.
constexpr uint64_t kBytesPerChannel = 128;
// A taken port in the reply's copies, and in the two trees of UnconfirmedPorts.
constexpr uint64_t kBytesPerTakenPort = 160;

// The ports are counted only if the whole table would not fit.
absl::Status CheckPortListMemory(const Domain& domain, uint64_t bytes_per_port,
                                 bool (*is_listed)(const PortStatus&)) {
  MemoryAccount& memory = domain.GetEndpoint().GetContext().memory;
  const auto& ports = domain.GetPorts();
  if (CheckReplyMemory(memory, ports.GetSize() * bytes_per_port).ok()) return absl::OkStatus();
  uint64_t port_count = 0;
  for (PortNumber port = 0; port < ports.GetSize(); ++port) {
    if (is_listed(ports.GetStatus(port))) ++port_count;
  }
  return CheckReplyMemory(memory, port_count * bytes_per_port);
}

}  // namespace

absl::Status CheckReplyMemory(MemoryAccount& memory, uint64_t peak_bytes) {
  if (peak_bytes <= kMaxUncheckedBytes || memory.CanAllocate(peak_bytes)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the host has too little memory for the reply, which needs {}", FormatSize(peak_bytes)));
}

absl::Status CheckGuestReplyMemory(const Domain& domain, const v1::GuestCall& call) {
  if (call.operation() == v1::GuestCall::TAKE_PENDING) {
    return CheckPortListMemory(domain, kBytesPerTakenPort, [](const PortStatus& status) {
      return status.is_pending && !status.is_masked;
    });
  }
  if (call.operation() != v1::GuestCall::READ_MEMORY || call.length() > kMaxGuestDataBytes ||
      !domain.GetMemory().Contains(call.address(), call.length())) {
    return absl::OkStatus();
  }
  return CheckReplyMemory(domain.GetEndpoint().GetContext().memory,
                          kReplyCopyCount * call.length());
}

absl::Status CheckChannelListMemory(const Domain& domain) {
  return CheckPortListMemory(domain, kBytesPerChannel, [](const PortStatus& status) {
    return status.state != PortState::kFree;
  });
}

}  // namespace cutover
