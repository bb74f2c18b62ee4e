#pragma once

#include <cstdint>
#include <string_view>

namespace cutover {

// The result of a hypercall. The values are part of the host protocol.
enum class ResultCode : uint8_t {
  kOk,
  kWouldBlock,
  kInvalidPort,
  kPortNotBound,
  kPortNotOffered,
  kClosedButBindRefused,
  kInvalidGrant,
  kGrantInUse,
  kReadOnly,
  kInvalidHandle,
  kOutOfBounds,
  kTableFull,
  kRemoteGone,
  kOutcomeUnknown,
  kCount,
};

// The code that API clients see, such as "port_not_bound".
std::string_view GetResultName(ResultCode code);
std::string_view GetResultDescription(ResultCode code);

// `value` is the port, grant reference or mapping handle that the call allocated, if any.
struct CallResult {
  ResultCode code = ResultCode::kOk;
  uint32_t value = 0;

  bool IsOk() const { return code == ResultCode::kOk; }
};

}  // namespace cutover
