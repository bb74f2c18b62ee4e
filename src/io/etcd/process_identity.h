#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>

#include "cutover/internal/records.pb.h"

namespace cutover {

// Differs after each boot of a machine.
std::string ReadBootId();

// The start time of a process, in clock ticks since boot. Nullopt if it cannot be read.
std::optional<uint64_t> ReadProcessStartTicks(int pid);

// True only if no thread of that process of this boot is left. A zombie has ended.
bool HasProcessEnded(int pid, uint64_t start_ticks);

// The identity of a running process in the caller's pid namespace.
absl::StatusOr<records::ProcessIdentity> ReadProcessIdentity(int pid);

// True if `other` ran on the machine of `self`, and either that machine has rebooted since or the
// process is gone. A paused process is not dead.
bool IsProvedDead(const records::ProcessIdentity& other, const records::ProcessIdentity& self);

}  // namespace cutover
