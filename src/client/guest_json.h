#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "base/guest_api_limits.h"
#include "cutover/v1/guest.pb.h"

// The JSON lines of `cutover guest`.
namespace cutover {

inline constexpr size_t kMaxGuestLineBytes = 2 * kMaxGuestDataBytes + 4096;

// InvalidArgument for a line that is not exactly one request. A byte order mark and white space
// around the object are ignored.
absl::StatusOr<v1::GuestCall> ParseGuestRequest(std::string_view line);

// Appends the line for `reply`, or for an error of ParseGuestRequest or GuestSession.
void AppendGuestReply(v1::GuestCall::Operation operation,
                      const absl::StatusOr<v1::GuestReply>& reply, std::string& output);

}  // namespace cutover
