#include "migration/arrival_memory.h"

#include <string>

#include "base/units.h"

namespace cutover {
namespace {

// A charge may wait for a measurement, so the usual FINAL makes none. The next check sees it.
constexpr uint64_t kMaxUnchargedBytes = 512 * kKiB;
// The parsed message, and queues that reserve twice their size.
constexpr uint64_t kBytesPerEncodedByte = 3;
// Upper bounds, without a reply's data.
constexpr uint64_t kSessionBytes = 2 * kKiB;
constexpr uint64_t kResultBytes = 512;

absl::Status ChargeUnlessSmall(MemoryAccount& account, uint64_t size_bytes) {
  return size_bytes > kMaxUnchargedBytes ? ChargeArrival(account, size_bytes) : absl::OkStatus();
}

}  // namespace

absl::Status ChargeArrival(MemoryAccount& account, uint64_t size_bytes) {
  absl::Status status = account.Charge(size_bytes, MemoryUse::kArrival);
  if (status.ok()) return status;
  return absl::ResourceExhaustedError("the destination has no memory for the VM and its state: " +
                                      std::string(status.message()));
}

absl::Status ChargeParsing(MemoryAccount& account, uint64_t encoded_bytes) {
  return ChargeUnlessSmall(account, kBytesPerEncodedByte * encoded_bytes);
}

absl::Status ChargeImport(MemoryAccount& account, const Vm& copy, const wire::VmState& state) {
  uint64_t size_bytes =
      copy.GetDomain().GetTableGrowthBytes(state) +
      copy.GetHypervisor().GetEventGrowthBytes(state.native().event_backlog().size());
  for (const auto& session : state.changed_sessions()) {
    size_bytes += kSessionBytes + (session.earlier_size() * kResultBytes);
  }
  return ChargeUnlessSmall(account, size_bytes);
}

}  // namespace cutover
