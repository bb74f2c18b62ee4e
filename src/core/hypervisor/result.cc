#include "hypervisor/result.h"

#include <array>
#include <utility>

namespace cutover {
namespace {

constexpr std::array<std::pair<std::string_view, std::string_view>,
                     static_cast<size_t>(ResultCode::kCount)>
    kResults = {{
        {"ok", "success"},
        {"would_block", "the send log toward the remote VM is full"},
        {"invalid_port", "the port is not allocated"},
        {"port_not_bound", "the port is not bound, or its other end has closed"},
        {"port_not_offered", "the remote port is not unbound and offered to this VM"},
        {"closed_but_bind_refused",
         "the port was closed, but the remote port is not unbound and offered to this VM"},
        {"invalid_grant", "the grant does not exist or is for another VM"},
        {"grant_in_use", "the grant is mapped"},
        {"read_only", "the grant is read-only"},
        {"invalid_handle", "the handle is not mapped"},
        {"out_of_bounds", "the range is outside the page or the VM's memory"},
        {"table_full",
         "the VM has reached its limit of 131071 ports, or 1048575 grants or mappings, or its host "
         "is short of memory, or the listening VM has yet to accept 64 of its connections or 1024 "
         "in all"},
        {"remote_gone", "the remote VM is lost or destroyed"},
        {"outcome_unknown", "the remote VM was lost or destroyed before it acknowledged"},
    }};

}  // namespace

std::string_view GetResultName(ResultCode code) {
  return kResults.at(static_cast<size_t>(code)).first;
}

std::string_view GetResultDescription(ResultCode code) {
  return kResults.at(static_cast<size_t>(code)).second;
}

}  // namespace cutover
