#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "base/guest_api_limits.h"
#include "client/resend_backoff.h"
#include "client/vm_locator.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

struct GuestSessionOptions {
  // Overlaps calls to different VMs, which is 75 times faster for a client of 60 peers. Off,
  // because those calls can then overtake each other. Turn it on if no peer depends on another's
  // order (journal/guest-stream.md).
  bool allows_reordering = false;
  // Unless null, it receives the cause every few seconds while no host answers for the VM.
  std::function<void(const absl::Status&)> on_wait;
};

// Makes pipelined calls as a VM's program. Each takes effect exactly once, in order, wherever the
// VM is. On a host of version 0.4.0 they run one at a time.
class GuestSession {
 public:
  // An error is VmLocator's, after which the call may or may not have taken effect, or a refusal.
  using ReplyCallback =
      std::function<void(const v1::GuestCall&, const absl::StatusOr<v1::GuestReply>&)>;

  // `client` must outlive the session.
  GuestSession(ClusterClient& client, std::string vm_name, GuestSessionOptions options = {});
  GuestSession(const GuestSession&) = delete;
  GuestSession& operator=(const GuestSession&) = delete;
  // Frees the session's state in the VM, best effort. The ports of unconfirmed replies become
  // pending again.
  ~GuestSession();

  // Fails if the cluster is down, or with VmLocator's errors. It succeeds for a VM that exists but
  // is out of reach.
  absl::Status Open();

  // True if AddCall may be called, for a call with up to 1 MiB of data.
  bool HasCapacity() const;
  bool HasCalls() const { return !calls_.empty(); }
  // Queues `call`, which WaitForReplies sends.
  void AddCall(v1::GuestCall call);
  // Reports the oldest calls, at least one, and removes them. It waits for as long as the VM is
  // paused or out of reach. `on_reply` must not use the session.
  void WaitForReplies(const ReplyCallback& on_reply);
  // Call it once the reported replies have reached their consumer. WaitForReplies implies it.
  void ConfirmReplies();

  // AddCall, WaitForReplies and ConfirmReplies, for a session that has no other call.
  absl::StatusOr<v1::GuestReply> Call(v1::GuestCall call);

 private:
  // Those of the stream, for telling whether a refusal came before any call ran.
  struct StreamProgress {
    uint64_t initial_sent_sequence = 0;
    uint64_t written_sequence = 0;
    uint64_t written_confirmation = 0;
    size_t message_count = 0;
  };

  // Fills `replies_`. An error is final for the oldest call.
  absl::Status WaitForOwner();
  absl::Status RepeatUntilAnswered();
  absl::Status ExchangeOnStream();
  absl::Status ReadBatch();
  absl::Status CallWithoutStream();
  void WriteBatch();
  // The number of calls that may be sent, and the one at `index` among them.
  size_t CountSendableCalls() const {
    return is_resuming_ ? 1 : std::min(calls_.size(), max_sent_call_count_);
  }
  void CopyCall(size_t index, v1::GuestCall& copy) const;
  void RemoveOldestCall();
  // How long the calls wait on a connection that may have died.
  Duration GetConnectionWait() const;
  // Returns a function that is polled while a call is unanswered.
  std::function<bool()> CreateDepartureCheck();
  bool HasVmLeft(const std::string& address, Duration call_age, Duration timeout);

  ClusterClient& client_;
  VmLocator locator_;
  const GuestSessionOptions options_;
  const uint64_t client_id_;
  bool is_owner_known_ = false;
  bool does_owner_stream_ = true;

  // While true, the call after `confirmed_sequence_` is the session's own, and none of `calls_` has
  // been sent. Otherwise `calls_` are those after `confirmed_sequence_`.
  bool is_resuming_ = true;
  // When `calls_` last stopped being empty, and that time as of the last reply. They are wall-clock
  // times, since the steady clock stops while the machine is suspended.
  std::chrono::system_clock::time_point first_call_time_;
  std::chrono::system_clock::time_point last_contact_time_;
  uint64_t confirmed_sequence_ = 0;
  // The value of `confirmed_sequence_` when the caller last confirmed the replies.
  uint64_t delivered_sequence_ = 0;
  // As in GuestCallBatch, until a host has answered a stream that had it.
  uint64_t first_missed_sequence_ = 0;
  bool has_requested_ports_ = false;
  // Calls up to this one may have run.
  uint64_t sent_sequence_ = 0;
  std::deque<v1::GuestCall> calls_;
  size_t data_bytes_ = 0;
  TimePoint oldest_call_start_;

  std::unique_ptr<RpcStream> stream_;
  StreamProgress progress_;
  ResendBackoff resend_backoff_;
  // A host that is short of memory may refuse many calls at once for good, and yet take a few.
  size_t max_sent_call_count_ = kMaxStreamCalls;
  int connection_wait_factor_ = 1;
  // Members, so that their elements are allocated once.
  v1::GuestCallBatch batch_;
  v1::GuestReplyBatch replies_;
};

}  // namespace cutover
