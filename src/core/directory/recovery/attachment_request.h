#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/mutation.h"
#include "directory/records/schema.h"
#include "directory/store/store_client.h"

// How a process joins a generation. It writes a nonce after it has opened its continuity stream,
// and an attached process that reads the nonce vouches for it: both streams were open at that
// moment, so no restore lies between them. Without a voucher it starts a new generation.
namespace cutover {

// How long a request waits for a voucher while the store answers. It affects only availability,
// since a needless generation is safe.
inline constexpr Duration kVoucherTimeout = 2s;
// The same for a process that has just started. It has lost no stream, so a silent voucher is more
// likely to be leaving a member that is paused or has a hung disk.
inline constexpr Duration kFirstVoucherTimeout = 8s;

struct AttachmentOptions {
  std::string host_name;
  // Optional, and used only before the first attachment. Returns true only with proof that no other
  // host runs, given those that have a record.
  std::function<bool(const std::vector<HostView>& hosts)> is_cold_start;
  // Optional. Runs after each change of generation or of Attachment::is_attached, for the log.
  std::function<void(const Attachment&)> on_change;
  Mutation mutation = Mutation::kNone;
};

// One try to attach, under one opening of the continuity stream. `client` must not be attached. It
// has StoreClient's thread.
class AttachmentRequest {
 public:
  // The generation of the last attachment, and the highest revision that was seen in it.
  struct History {
    GenerationId generation = 0;
    Revision revision = 0;
    // The store has shown a lower revision since, so no voucher for `generation` is believed.
    bool has_lost_writes = false;
  };
  // It may destroy the request.
  using Callback = std::function<void(Generation generation, bool is_founder)>;

  AttachmentRequest(StoreClient& client, const AttachmentOptions& options, History history,
                    Callback done);
  AttachmentRequest(const AttachmentRequest&) = delete;
  AttachmentRequest& operator=(const AttachmentRequest&) = delete;

  // FailedPrecondition while an operator must act first.
  const absl::Status& GetRefusal() const;

 private:
  void Poll();
  void OnPollResult(const TransactionResult& result);
  void SchedulePoll();
  // Returns true if `entry` answers this request, which may then be destroyed.
  bool AcceptAnswer(const std::optional<KeyValue>& entry);
  void CheckColdStart(Revision id_revision, bool is_due);
  void StartGeneration(Revision id_revision, const Generation& generation);

  StoreClient& client_;
  const AttachmentOptions& options_;
  History history_;
  Callback done_;
  // Also the id of the generation that this request may start.
  uint64_t nonce_;
  Generation stored_generation_;
  // The polls that have shown `stored_generation_` and `progress_revision_`.
  int poll_count_ = 0;
  Revision progress_revision_ = 0;
  // The mean of the last wait behind other requests.
  Duration queued_interval_{};
  bool is_broadcast_pending_ = false;
  absl::Status format_error_;
  RequestHandle answer_watch_;
  RequestHandle step_;
  RequestHandle broadcast_;
};

// Answers the requests of other processes. The one that has written the last answers, or started
// the generation, is the listener and answers at once. The others watch only a key that a request
// writes if no listener has answered, so that a host's start does not wake the fleet. `client` must
// be attached. It has StoreClient's thread.
class Voucher {
 public:
  Voucher(StoreClient& client, bool is_listener);
  Voucher(const Voucher&) = delete;
  Voucher& operator=(const Voucher&) = delete;

 private:
  void Listen();
  void OnBroadcast(const std::optional<KeyValue>& entry);
  void ReadRequests();
  void WriteAnswers(const TransactionResult& requests);
  void FinishRound();

  StoreClient& client_;
  Timer fallback_timer_;
  // The value that it writes to the progress key.
  std::string token_;
  bool is_reading_ = false;
  bool has_new_requests_ = false;
  RequestHandle signal_watch_;
  RequestHandle broadcast_watch_;
  RequestHandle step_;
};

}  // namespace cutover
