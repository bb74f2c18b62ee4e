#pragma once

#include <absl/status/status.h>

#include <map>
#include <string>

#include "cutover/v1/guest.pb.h"
#include "vm/domain.h"

namespace cutover {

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

// True for the operations that have the field `remote`.
bool HasRemoteField(v1::GuestCall::Operation operation);
// True for the operations whose stored reply has data or ports.
bool HasReplyData(v1::GuestCall::Operation operation);

// Makes the hypercall that an API call stands for. TAKE_PENDING blocks only if `may_wait`.
GuestCallResult ExecuteGuestCall(Domain& domain, const v1::GuestCall& call, VmId remote,
                                 const Caller& caller, const PeerNames& names, bool may_wait);

v1::GuestReply MakeGuestReply(v1::GuestCall::Operation operation, CallResult result,
                              ByteSpan data = {});
v1::GuestReply MakeUnknownOutcomeReply(std::string message);
// For a call that did not run because of `cause`.
v1::GuestReply MakeRefusalReply(const absl::Status& cause);

}  // namespace cutover
