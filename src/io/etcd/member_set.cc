#include "etcd/member_set.h"

#include <fmt/format.h>
#include <grpcpp/create_channel.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <random>

#include "base/check.h"
#include "directory/records/schema.h"
#include "etcd/etcd_error.h"
#include "etcd/rpc.pb.h"
#include "tls/credentials.h"

namespace cutover {
namespace {

// Below StoreClient's shortest retry interval, so that its first retry already moves on.
constexpr Duration kSilenceThreshold = 10ms;
// A call is late after twice the recent peak of latency, and its probes follow each other after
// its age, within these bounds.
constexpr Duration kMinProbeInterval = 150ms;
constexpr Duration kMaxProbeInterval = 2s;
constexpr Duration kMinProbeTimeout = 600ms;
// Handshakes are slow when a fleet connects at once, and leaving one early would only add another.
constexpr Duration kHandshakeProbeTimeout = 1500ms;
// Longer than an election, after which the other members would be no better.
constexpr Duration kLeaderlessTimeout = 1s;
// A member that applies its log is only overloaded, but is left after this long without an answer.
constexpr Duration kMaxOverloadedSilence = 60s;
constexpr Duration kTlsReloadInterval = 1s;
constexpr Duration kMismatchLogInterval = 5s;
constexpr const char* kProbeMethod = "/etcdserverpb.KV/Range";
constexpr int kMaxResponseBytes = 256 << 20;

// A member answers it by itself, even as a learner. Unlike Maintenance/Status, which some versions
// of etcd reserve for the role root, it needs only the permission on kKeyPrefix.
etcdserverpb::RangeRequest CreateProbeRequest() {
  etcdserverpb::RangeRequest request;
  request.set_key(std::string(kKeyPrefix));
  request.set_serializable(true);
  return request;
}

}  // namespace

grpc::SslCredentialsOptions GetTlsOptions(const EtcdOptions& options) {
  if (options.credentials == nullptr) return {};
  const std::shared_ptr<const Credentials> credentials = options.credentials->Get();
  return {.pem_root_certs = credentials->ca_pem,
          .pem_private_key = credentials->key_pem,
          .pem_cert_chain = credentials->certificate_pem};
}

MemberSet::MemberSet(CompletionLoop& loop, EtcdOptions options, grpc::SslCredentialsOptions tls,
                     std::function<void(size_t)> on_unresponsive)
    : loop_(loop),
      options_(std::move(options)),
      on_unresponsive_(std::move(on_unresponsive)),
      members_(options_.endpoints.size()),
      // A random start spreads a fleet's connections over the members.
      current_index_(std::random_device()() % members_.size()),
      pacer_(std::random_device()()),
      probe_timer_(loop.GetTimers(), [this] { ProbeIfLate(); }),
      tls_(std::move(tls)) {}

void MemberSet::LeaveSilentMember() {
  if (members_[current_index_].silent_since <= loop_.GetTimers().Now() - kSilenceThreshold) {
    SwitchMember();
  }
}

void MemberSet::ReportFailure(size_t index) {
  if (index != current_index_ || IsConnected(index)) return;
  has_lost_connection_ = true;
  SwitchMember();
}

bool MemberSet::IsConnected(size_t index) const {
  const std::shared_ptr<grpc::Channel>& channel = members_[index].channel;
  return channel && channel->GetState(false) == GRPC_CHANNEL_READY;
}

void MemberSet::CountRecords(size_t index, size_t message_bytes) {
  // Headers, trailers, window updates and pings may each take a record.
  constexpr uint64_t kRecordsPerMessage = 4;
  constexpr uint64_t kMinFullRecordBytes = 1024;
  members_[index].record_count += kRecordsPerMessage + (message_bytes / kMinFullRecordBytes);
}

// Neither gRPC nor etcd updates TLS keys. Calls stay on the old connection until a new one is
// ready.
void MemberSet::RekeyIfDue(size_t index) {
  Member& member = members_[index];
  if (member.record_count < options_.rekey_record_count) return;
  ReloadTlsFiles();
  if (!member.next_channel || member.tls_version != tls_version_) {
    member.next_channel = CreateChannel(options_.endpoints[index]);
    member.tls_version = tls_version_;
  }
  if (member.next_channel->GetState(true) != GRPC_CHANNEL_READY && IsConnected(index)) return;
  member.channel = std::exchange(member.next_channel, nullptr);
  member.record_count = 0;
}

const std::shared_ptr<grpc::Channel>& MemberSet::GetChannel(size_t index) {
  Member& member = members_[index];
  RekeyIfDue(index);
  if (IsConnected(index)) return member.channel;
  ReloadTlsFiles();
  if (!member.channel || member.tls_version != tls_version_) {
    member.channel = CreateChannel(options_.endpoints[index]);
    member.tls_version = tls_version_;
  }
  return member.channel;
}

void MemberSet::CheckEndpoints(Duration timeout, const std::function<void(absl::Status)>& done) {
  const auto results = std::make_shared<std::map<size_t, absl::Status>>();
  const auto finish = [this, results, done] {
    absl::Status outcome = results->begin()->second;
    for (const auto& [index, result] : *results) {
      if (absl::IsInvalidArgument(result)) return done(result);
      if (!result.ok()) continue;
      outcome = result;
      if (!results->at(current_index_).ok()) current_index_ = index;
    }
    // Each connection costs etcd memory, so only a client that attaches keeps them all.
    for (size_t index = 0; outcome.ok() && !options_.attachment && index < members_.size();
         ++index) {
      if (index != current_index_) members_[index].channel.reset();
    }
    done(outcome);
  };
  for (size_t index = 0; index < members_.size(); ++index) {
    StartCall<etcdserverpb::RangeResponse>(
        index, kProbeMethod, CreateProbeRequest(), timeout,
        [=, this](const grpc::Status& status, const etcdserverpb::RangeResponse& response) {
          (*results)[index] = status.ok()
                                  ? identity_.RecordClusterId(index, response.header().cluster_id())
                                  : ConvertEtcdError(options_.endpoints[index], status);
          if (results->size() == members_.size()) finish();
        });
  }
}

void MemberSet::VerifyMember(size_t index, Duration timeout,
                             std::function<void(absl::Status)> done) {
  CallUnverified<etcdserverpb::RangeResponse>(
      index, kProbeMethod, CreateProbeRequest(), timeout,
      [done = std::move(done)](const auto& response) { done(response.status()); });
}

grpc::Status MemberSet::RecordHeader(size_t index, uint64_t cluster_id, uint64_t term) {
  const absl::Status status = identity_.RecordClusterId(index, cluster_id);
  if (status.ok()) {
    RecordTerm(term);
    return grpc::Status::OK;
  }
  const std::string message(status.message());
  if (const TimePoint now = loop_.GetTimers().Now(); now >= next_mismatch_log_time_) {
    next_mismatch_log_time_ = now + kMismatchLogInterval;
    spdlog::error("{}", message);
  }
  if (index == current_index_) SwitchMember();
  return {grpc::UNAVAILABLE, message};
}

TimePoint MemberSet::BeginCall(size_t index) {
  const TimePoint now = loop_.GetTimers().Now();
  pacer_.OnCall(now);
  Member& member = members_[index];
  // A watch's stream can end before the channel's state shows it, and ReportFailure then misses it.
  has_lost_connection_ |= member.last_answer_time != TimePoint() && !IsConnected(index);
  member.silent_since = std::min(member.silent_since, now);
  member.pending_calls.insert(now);
  if (!is_probing_ && !probe_timer_.IsActive()) probe_timer_.StartAfter(kMinProbeInterval);
  return now;
}

absl::Status MemberSet::EndCall(size_t index, TimePoint send_time, const grpc::Status& status) {
  Member& member = members_[index];
  member.pending_calls.erase(member.pending_calls.find(send_time));
  if (status.ok()) {
    pacer_.OnAnswer();
    member.silent_since = leaderless_since_ = kNever;
    member.last_answer_time = loop_.GetTimers().Now();
    if (has_lost_connection_ || left_member_count_ >= members_.size())
      last_outage_end_ = member.last_answer_time;
    has_lost_connection_ = false;
    left_member_count_ = 0;
    // An overloaded member's latency varies widely, and each needless probe adds to its load.
    call_latency_ = std::max(member.last_answer_time - send_time, call_latency_ * 3 / 4);
    probe_latency_ = std::min(probe_latency_, call_latency_);
    if (members_[current_index_].silent_since != kNever) {
      current_index_ = index;
      RecordChange();
    }
    return absl::OkStatus();
  }
  absl::Status error = ConvertEtcdError(options_.endpoints[index], status);
  if (!absl::IsUnavailable(error)) return error;
  if (member.channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) pacer_.AllowNextRetry();
  ReportFailure(index);
  // A member can answer probes and serve nothing, as when its disk hangs.
  const TimePoint last_sign_of_life =
      index == current_index_ ? member.last_answer_time
                              : std::max(member.last_answer_time, member.last_probe_answer_time);
  const bool has_timed_out = status.error_code() == grpc::DEADLINE_EXCEEDED;
  const TimePoint now = loop_.GetTimers().Now();
  if (has_timed_out && member.last_progress_time > send_time + (now - send_time) / 2 &&
      member.silent_since > now - kMaxOverloadedSilence) {
    pacer_.OnOverload(now);
  } else if (has_timed_out && last_sign_of_life < send_time) {
    if (index == current_index_) SwitchMember();
    on_unresponsive_(index);
  } else if (status.error_code() == grpc::UNAVAILABLE && index == current_index_ &&
             now - send_time < kLeaderlessTimeout &&
             member.silent_since <= now - kLeaderlessTimeout) {
    // It refuses every call at once, as a learner does, so no probe or timeout would leave it.
    SwitchMember();
  }
  return error;
}

void MemberSet::ProbeIfLate() {
  const size_t index = current_index_;
  const std::multiset<TimePoint>& pending_calls = members_[index].pending_calls;
  if (pending_calls.empty()) return;
  const TimePoint now = loop_.GetTimers().Now();
  const TimePoint due_time =
      *pending_calls.begin() + std::clamp(2 * call_latency_, kMinProbeInterval, kMaxProbeInterval);
  if (now < due_time) return probe_timer_.StartAt(due_time);
  is_probing_ = true;
  const Duration least = IsConnected(index) ? kMinProbeTimeout : kHandshakeProbeTimeout;
  StartCall<etcdserverpb::RangeResponse>(
      index, kProbeMethod, CreateProbeRequest(),
      std::min(least + 4 * probe_latency_ + call_latency_, options_.request_timeout),
      [this, index, now](const grpc::Status& status, const etcdserverpb::RangeResponse& response) {
        RecordTerm(response.header().raft_term());
        Member& member = members_[index];
        if (const int64_t revision = response.header().revision();
            status.ok() && revision > std::exchange(member.revision, revision)) {
          member.last_progress_time = loop_.GetTimers().Now();
        }
        EndProbe(index, now, status.ok() || IsLeaderlessError(status), status.ok());
      },
      /*requires_leader=*/true);
}

void MemberSet::EndProbe(size_t index, TimePoint send_time, bool is_answered, bool has_leader) {
  const TimePoint now = loop_.GetTimers().Now();
  Member& member = members_[index];
  is_probing_ = false;
  // After a timeout the next member gets longer, since all of them may be slow.
  probe_latency_ = now - send_time;
  if (is_answered) {
    member.last_probe_answer_time = now;
    leaderless_since_ = has_leader ? kNever : std::min(leaderless_since_, now);
  }
  const bool has_failed = is_answered ? leaderless_since_ <= now - kLeaderlessTimeout
                                      : member.last_answer_time < send_time;
  if (has_failed && index == current_index_) SwitchMember();
  const std::multiset<TimePoint>& pending_calls = members_[current_index_].pending_calls;
  if (pending_calls.empty()) return;
  probe_timer_.StartAfter(
      std::clamp(now - *pending_calls.begin(), kMinProbeInterval, kMaxProbeInterval));
}

void MemberSet::RecordTerm(uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  RecordChange();
}

void MemberSet::RecordChange() {
  last_change_time_ = loop_.GetTimers().Now();
  pacer_.AllowNextRetry();
}

// Prefers the next member whose connection is not known to be failing.
void MemberSet::SwitchMember() {
  ++left_member_count_;
  size_t next_index = (current_index_ + 1) % members_.size();
  for (size_t offset = 1; offset <= members_.size(); ++offset) {
    const size_t index = (current_index_ + offset) % members_.size();
    const std::shared_ptr<grpc::Channel>& channel = members_[index].channel;
    if (!channel || channel->GetState(false) != GRPC_CHANNEL_TRANSIENT_FAILURE) {
      next_index = index;
      break;
    }
  }
  if (next_index != current_index_) ++switch_count_;
  current_index_ = next_index;
  members_[current_index_].silent_since = leaderless_since_ = kNever;
  RecordChange();
}

// The earlier credentials stay in use while the files are invalid.
void MemberSet::ReloadTlsFiles() {
  const TimePoint now = loop_.GetTimers().Now();
  if (options_.credentials == nullptr || now < next_reload_time_) return;
  next_reload_time_ = now + kTlsReloadInterval;
  options_.credentials->Reload().IgnoreError();
  grpc::SslCredentialsOptions tls = GetTlsOptions(options_);
  if (tls.pem_root_certs == tls_.pem_root_certs && tls.pem_cert_chain == tls_.pem_cert_chain &&
      tls.pem_private_key == tls_.pem_private_key) {
    return;
  }
  tls_ = std::move(tls);
  ++tls_version_;
}

std::shared_ptr<grpc::Channel> MemberSet::CreateChannel(const std::string& endpoint) const {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxResponseBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
  // Despite its name, this is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 5000);
  // Only pings reveal a silent member to an idle watch. etcd tolerates one every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return grpc::CreateCustomChannel("dns:///" + endpoint,
                                   options_.credentials != nullptr
                                       ? grpc::SslCredentials(tls_)
                                       : grpc::InsecureChannelCredentials(),
                                   arguments);
}

}  // namespace cutover
