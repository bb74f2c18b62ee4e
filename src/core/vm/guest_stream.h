#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "cutover/v1/api.pb.h"
#include "vm/guest_call.h"
#include "vm/guest_session_table.h"
#include "vm/read_throttle.h"

namespace cutover {

// The connection of a GuestStream. No function may call the stream before it returns, except that
// ResolveVmName may call `done`.
class GuestStreamClient {
 public:
  using NameCallback = std::function<void(const absl::StatusOr<VmId>&)>;

  virtual ~GuestStreamClient() = default;

  virtual void SendReplies(const v1::GuestReplyBatch& batch) = 0;
  virtual void Finish(const absl::Status& status) = 0;
  virtual bool IsCancelled() const = 0;
  // NotFound and InvalidArgument become the call's reply. Any other error ends the stream.
  virtual void ResolveVmName(const std::string& name, NameCallback done) = 0;
};

// One client's pipelined calls on one copy of a VM. Only the session's results migrate: the client
// opens a new stream on the next owner, and repeats the calls that have no reply.
class GuestStream : public std::enable_shared_from_this<GuestStream> {
 public:
  // The VM's state, for the duration of one slice.
  struct Context {
    Domain& domain;
    GuestSessionTable& table;
    PeerNames& names;
    Counters& counters;
    TimePoint now;
    // While the session's unconfirmed results take more than this when exported, a call starts only
    // once every earlier reply is confirmed.
    size_t max_result_bytes = SIZE_MAX;
    // Null unless the VM's sessions are being exported.
    ReadThrottle* read_throttle = nullptr;
  };

  explicit GuestStream(std::unique_ptr<GuestStreamClient> client) : client_(std::move(client)) {}

  // Ends the stream if `batch` is invalid or exceeds the limits above.
  void AddBatch(std::shared_ptr<const v1::GuestCallBatch> batch);
  // The stream ends once its calls are answered.
  void CloseInput();
  // Calls that have not started are dropped. Only the first End has an effect.
  void End(const absl::Status& status);
  void EndIfCancelled();
  bool HasEnded() const { return client_ == nullptr; }
  // True if it ended because its client cancelled it or lost the connection.
  bool IsAbandoned() const { return is_abandoned_; }
  // Valid after the first batch.
  uint64_t GetClientId() const { return client_id_; }

  // `wake` schedules a call of Serve. It is dropped when the stream ends.
  void SetWakeCallback(std::function<void()> wake) { wake_ = std::move(wake); }
  // Starts and answers the calls that can be. Returns when to call it again without a wake-up.
  TimePoint Serve(const Context& context);

 private:
  using Session = GuestSessionTable::Session;

  // Whether the stream could be a delayed copy of one that its client has replaced.
  enum class Freshness : uint8_t { kFresh, kUnknown, kChallengeable, kChallenged };

  struct QueuedBatch {
    std::shared_ptr<const v1::GuestCallBatch> message;
    // What it holds besides the calls' `data` and `remote`.
    size_t hidden_bytes = 0;
  };

  // What is known about the oldest call that has not started.
  struct NextCall {
    std::optional<TimePoint> deadline;
    std::optional<TimePoint> read_start_time;
    bool is_resolving = false;
    std::optional<absl::StatusOr<VmId>> remote;
    // True if `remote` was looked up for an earlier call. That holds only until the slice ends.
    bool is_remote_inherited = false;
    // True if the call has waited after its look-up.
    bool was_blocked = false;
  };

  absl::Status CheckBatch(const v1::GuestCallBatch& batch) const;
  void Wake() const;
  // Null if the stream must wait, or has ended.
  Session* UseSession(const Context& context);
  void RemoveNextCall();
  // Returns false if the call must wait.
  bool StartCall(const Context& context, Session& session, const v1::GuestCall& call);
  bool MustWaitForConfirmation(const Context& context, const Session& session,
                               const v1::GuestCall& call);
  bool CanOverlap(const Session& session, std::optional<VmId> peer) const;
  void ResolveRemote(const std::string& name);
  GuestCallResult ExecuteCall(const Context& context, const v1::GuestCall& call);
  void CollectReplies(const Session& session);
  void SendReplies();
  TimePoint GetWakeTime(TimePoint now) const;

  std::unique_ptr<GuestStreamClient> client_;
  std::function<void()> wake_;
  uint64_t client_id_ = 0;
  bool allows_reordering_ = false;
  bool is_input_closed_ = false;
  bool is_abandoned_ = false;
  Freshness freshness_ = Freshness::kFresh;
  // A batch, or the end of the input, has arrived since the last Serve.
  bool has_new_input_ = false;

  // In ascending order: the last call whose reply the client has confirmed, the last that was
  // answered, the last that has started, and the last that was received.
  uint64_t confirmed_sequence_ = 0;
  uint64_t answered_sequence_ = 0;
  uint64_t started_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  // Calls up to this one may have run before the stream was opened.
  uint64_t repeated_sequence_ = 0;
  // As in GuestCallBatch, until the first Serve.
  uint64_t first_missed_sequence_ = 0;
  // The latest READ_MEMORY. Its reply is not stored, so a repeat must find the same memory.
  uint64_t unstored_sequence_ = 0;
  // The latest TAKE_PENDING with ports. The next waits for its confirmation, or silent clients
  // would pass the same ports among themselves.
  uint64_t ports_sequence_ = 0;
  // The VM that all unfinished calls go to, if others may overlap them.
  std::optional<VmId> overlap_peer_;

  // The calls that have not started begin at `call_index_` in the first batch.
  std::deque<QueuedBatch> batches_;
  int call_index_ = 0;
  size_t queued_data_bytes_ = 0;
  NextCall next_call_;
  // A member, so that its replies are allocated once.
  v1::GuestReplyBatch output_;
};

}  // namespace cutover
