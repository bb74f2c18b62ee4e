#pragma once

#include <absl/status/statusor.h>
#include <grpcpp/channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/security/credentials.h>

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "etcd/cluster_identity.h"
#include "etcd/completion_loop.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_error.h"
#include "etcd/retry_pacer.h"

namespace cutover {

// The present contents of `options.credentials`.
grpc::SslCredentialsOptions GetTlsOptions(const EtcdOptions& options);

// The channels to etcd's members, and the choice among them. A slow member must not be mistaken for
// a dead one, since a fleet's handshakes with the other members would add to the overload. So while
// a call is late, it probes the member with a request that bypasses the consensus log, and leaves
// only if that fails. It belongs to the loop's thread.
class MemberSet {
 public:
  // `on_unresponsive` runs when a member has answered nothing until the deadline of a call.
  MemberSet(CompletionLoop& loop, EtcdOptions options, grpc::SslCredentialsOptions tls,
            std::function<void(size_t)> on_unresponsive);

  size_t GetCount() const { return members_.size(); }
  // Thread-safe.
  uint64_t GetSwitchCount() const { return switch_count_; }
  TimePoint GetLastOutageEnd() const { return last_outage_end_; }

  size_t GetCurrentMember() const { return current_index_; }
  // For an urgent retry: moves on, with no probe, from a member that has left a call unanswered.
  void LeaveSilentMember();
  // Whether the member or the leader has changed since `send_time`. If neither has, an unanswered
  // call is only queued.
  bool MayHaveLostCall(TimePoint send_time) const { return send_time <= last_change_time_; }
  // Whether a retry that is not urgent may be sent now.
  bool AdmitRetry() { return pacer_.AdmitRetry(loop_.GetTimers().Now()); }
  // Moves on if the connection to the member is broken.
  void ReportFailure(size_t index);

  const std::shared_ptr<grpc::Channel>& GetChannel(size_t index);
  // Counts a message on the member's channel toward the limit of its TLS keys.
  void CountRecords(size_t index, size_t message_bytes);
  // Fails, and leaves the member, if it belongs to another cluster.
  grpc::Status RecordHeader(size_t index, uint64_t cluster_id, uint64_t term);

  // The error is from ConvertEtcdError.
  template <typename Response, typename Request>
  void Call(size_t index, const std::string& method, const Request& request, Duration timeout,
            std::function<void(absl::StatusOr<Response>)> done) {
    if (identity_.IsVerified(index)) {
      return CallUnverified<Response>(index, method, request, timeout, std::move(done));
    }
    VerifyMember(index, timeout, [=, this](const absl::Status& status) {
      status.ok() ? CallUnverified<Response>(index, method, request, timeout, done) : done(status);
    });
  }

  // See EtcdClient::CheckEndpoints.
  void CheckEndpoints(Duration timeout, const std::function<void(absl::Status)>& done);

 private:
  struct Member {
    // Null until first used.
    std::shared_ptr<grpc::Channel> channel;
    uint64_t tls_version = 0;
    // An upper estimate of the channel's TLS records, and the channel that will replace it.
    uint64_t record_count = 0;
    std::shared_ptr<grpc::Channel> next_channel;
    // When the first call since the member's last answer was sent.
    TimePoint silent_since = kNever;
    // The send times of its unanswered calls.
    std::multiset<TimePoint> pending_calls;
    TimePoint last_answer_time;
    TimePoint last_probe_answer_time;
    // From the last probe, and when one last showed an increase.
    int64_t revision = INT64_MAX;
    TimePoint last_progress_time;
  };

  template <typename Response, typename Request>
  void CallUnverified(size_t index, const std::string& method, const Request& request,
                      Duration timeout, std::function<void(absl::StatusOr<Response>)> done) {
    const TimePoint send_time = BeginCall(index);
    StartCall<Response>(index, method, request, timeout,
                        [this, index, send_time, done = std::move(done)](grpc::Status grpc_status,
                                                                         Response& response) {
                          if constexpr (requires { response.header(); }) {
                            const auto& header = response.header();
                            if (grpc_status.ok())
                              grpc_status =
                                  RecordHeader(index, header.cluster_id(), header.raft_term());
                          }
                          const absl::Status status = EndCall(index, send_time, grpc_status);
                          status.ok() ? done(std::move(response)) : done(status);
                        });
  }

  template <typename Response, typename Request>
  void StartCall(size_t index, const std::string& method, const Request& request, Duration timeout,
                 std::function<void(const grpc::Status&, Response&)> done,
                 bool requires_leader = false) {
    struct State {
      grpc::ClientContext context;
      std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
      Response response;
      grpc::Status status;
    };
    const auto state = std::make_shared<State>();
    if (requires_leader) RequireLeader(state->context);
    state->context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                             gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
    state->reader = grpc::TemplatedGenericStub<Request, Response>(GetChannel(index))
                        .PrepareUnaryCall(&state->context, method, request, loop_.GetQueue());
    state->reader->StartCall();
    CountRecords(index, request.ByteSizeLong());
    const auto finish = [this, index, state, done = std::move(done)](bool /*is_ok*/) {
      CountRecords(index, state->response.ByteSizeLong());
      done(state->status, state->response);
    };
    state->reader->Finish(&state->response, &state->status,
                          loop_.CreateTag({state, &state->context}, finish));
  }

  void VerifyMember(size_t index, Duration timeout, std::function<void(absl::Status)> done);
  TimePoint BeginCall(size_t index);
  absl::Status EndCall(size_t index, TimePoint send_time, const grpc::Status& status);
  void ProbeIfLate();
  void EndProbe(size_t index, TimePoint send_time, bool is_answered, bool has_leader);
  void RecordTerm(uint64_t term);
  void RecordChange();
  bool IsConnected(size_t index) const;
  void RekeyIfDue(size_t index);
  void SwitchMember();
  void ReloadTlsFiles();
  std::shared_ptr<grpc::Channel> CreateChannel(const std::string& endpoint) const;

  CompletionLoop& loop_;
  const EtcdOptions options_;
  const std::function<void(size_t)> on_unresponsive_;
  std::vector<Member> members_;
  ClusterIdentity identity_{options_.endpoints};
  TimePoint next_mismatch_log_time_;
  size_t current_index_;
  std::atomic<uint64_t> switch_count_ = 0;
  // Since the last answer.
  size_t left_member_count_ = 0;
  bool has_lost_connection_ = false;
  std::atomic<TimePoint> last_outage_end_ = TimePoint::min();
  RetryPacer pacer_;

  Timer probe_timer_;
  bool is_probing_ = false;
  // Of the last call that was answered, and of the last probe.
  Duration call_latency_{};
  Duration probe_latency_{};
  TimePoint leaderless_since_ = kNever;
  uint64_t term_ = 0;
  TimePoint last_change_time_;

  grpc::SslCredentialsOptions tls_;
  uint64_t tls_version_ = 0;
  TimePoint next_reload_time_;
};

}  // namespace cutover
