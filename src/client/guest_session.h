#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

#include "client/vm_locator.h"
#include "cutover/v1/guest.pb.h"

namespace cutover {

// Makes calls as a VM's program, one at a time. Each takes effect exactly once, wherever the VM is.
class GuestSession {
 public:
  // `client` must outlive the session.
  GuestSession(ClusterClient& client, std::string vm_name);
  GuestSession(const GuestSession&) = delete;
  GuestSession& operator=(const GuestSession&) = delete;
  // Frees the session's state in the VM, best effort.
  ~GuestSession();

  // Fails if the cluster is down, or with VmLocator's errors. It succeeds for a VM that exists but
  // is out of reach.
  absl::Status Open();

  // Waits for as long as the VM is paused or out of reach. Fails with VmLocator's errors, after
  // which the call may or may not have taken effect. It fills in the call's sequence fields.
  absl::StatusOr<v1::GuestReply> Call(v1::GuestCall call);

 private:
  absl::StatusOr<v1::GuestReply> RepeatUntilAnswered(v1::GuestCall call);
  absl::StatusOr<v1::GuestReply> CallOwner(const v1::CallGuestRequest& request);
  bool HasVmLeft(const std::string& address, Duration call_age, Duration timeout);
  v1::CallGuestRequest CreateRequest(v1::GuestCall call);

  ClusterClient& client_;
  VmLocator locator_;
  const uint64_t client_id_;
  uint64_t sequence_ = 0;
  bool is_owner_known_ = false;
};

}  // namespace cutover
