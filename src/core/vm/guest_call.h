#pragma once

#include <map>
#include <string>

#include "cutover/v1/guest.pb.h"
#include "vm/domain.h"

namespace cutover {

inline constexpr uint32_t kMaxMemoryAccessBytes = 1 << 20;

// The names under which API clients know a VM's peers.
using PeerNames = std::map<VmId, std::string>;

struct GuestCallResult {
  enum class Progress : uint8_t {
    kDone,
    // Accepted. An event for `caller` follows, which MakeGuestReply turns into the reply.
    kAwaitingCompletion,
    // Nothing happened. Repeat the call when the VM next wakes.
    kBlocked,
  };

  Progress progress = Progress::kDone;
  v1::GuestReply reply;
};

// Makes the hypercall that an API call stands for. TAKE_PENDING blocks only if `may_wait`.
GuestCallResult ExecuteGuestCall(Domain& domain, const v1::GuestCall& call, VmId remote,
                                 const Caller& caller, const PeerNames& names, bool may_wait);

v1::GuestReply MakeGuestReply(v1::GuestCall::Operation operation, CallResult result,
                              ByteSpan data = {});
v1::GuestReply MakeUnknownOutcomeReply(std::string message);

}  // namespace cutover
