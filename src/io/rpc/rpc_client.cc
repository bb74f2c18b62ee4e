#include "rpc/rpc_client.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/credentials.h>

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <numeric>
#include <optional>

#include "base/check.h"
#include "rpc/channel_credentials.h"
#include "rpc/grpc_conversions.h"
#include "rpc/grpc_runtime.h"
#include "rpc/grpc_stream.h"
#include "rpc/method.h"

namespace cutover {
namespace {

constexpr Duration kHedgeDelay = 250ms;
// For each host that has acknowledged its call. Another copy would only add to the directory's
// load.
constexpr Duration kAcknowledgedHedgeDelay = 2s;
// Hosts share one directory, so after a few that reach it have answered with an error, the others
// probably would too.
constexpr size_t kMaxUnpacedErrorCount = 3;
constexpr Duration kErrorDelay = 100ms;
constexpr size_t kMaxCachedChannels = 64;
// A server's limit varies by a tenth. Leaving earlier keeps a call from crossing its GOAWAY.
constexpr Duration kMaxChannelAge = kMaxConnectionAge * 3 / 4;
// A connection on which calls have only timed out for this long may have died without a reset.
constexpr Duration kMaxChannelSilence = 5s;
// Stays below the usual limit of 1,024 descriptors.
constexpr size_t kMaxWindow = 768;

std::shared_ptr<grpc::ChannelCredentials> CreateCredentials(const Credentials* credentials) {
  ConfigureGrpc();
  if (credentials == nullptr) return grpc::InsecureChannelCredentials();
  return CreateChannelCredentials(*credentials);
}

// The indexes of the addresses that are yet to be called.
class AddressQueue {
 public:
  explicit AddressQueue(size_t count) : indexes_(count) {
    std::iota(indexes_.begin(), indexes_.end(), 0);
  }

  // kNever if it is empty.
  TimePoint GetStartTime() const { return indexes_.empty() ? kNever : start_time_; }
  void Clear() { indexes_.clear(); }

  size_t Pop() {
    const size_t index = indexes_.front();
    indexes_.pop_front();
    return index;
  }

  void AddError(size_t index, const absl::Status& error, bool is_acknowledged) {
    if (IsRetryable(error) || IsOverload(error)) failed_indexes_.push_back(index);
    if (is_acknowledged && ++error_count_ > kMaxUnpacedErrorCount)
      start_time_ = GetSteadyTime() + kErrorDelay;
  }

  void RequeueFailedCalls() {
    indexes_.insert(indexes_.end(), failed_indexes_.begin(), failed_indexes_.end());
    failed_indexes_.clear();
  }

 private:
  std::deque<size_t> indexes_;
  std::vector<size_t> failed_indexes_;
  size_t error_count_ = 0;
  TimePoint start_time_;
};

}  // namespace

bool IsRetryable(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsCancelled(status);
}

bool IsOverload(const absl::Status& status) {
  return absl::IsResourceExhausted(status) && !IsConnectionError(status);
}

bool IsConnectionError(const absl::Status& status) {
  return absl::StartsWith(status.message(), kConnectionErrorPrefix);
}

class RpcClient::Connections {
 public:
  explicit Connections(const Credentials* credentials)
      : credentials_(CreateCredentials(credentials)) {
    if (credentials != nullptr && credentials->files.has_value()) loaded_ = *credentials;
    arguments_.SetMaxReceiveMessageSize(kMaxReplyBytes);
    arguments_.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments_.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    arguments_.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
    arguments_.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
    // A new channel must not inherit the reconnection backoff of the one that it replaces.
    arguments_.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  }

  // Invalid files, as in the middle of a renewal, are an error only after the expiry.
  absl::Status RefreshCredentials() {
    if (!loaded_.has_value()) return absl::OkStatus();
    const bool has_expired = std::chrono::system_clock::now() >= loaded_->expiry;
    if (!has_expired && ReadFileVersions(*loaded_->files) == loaded_->file_versions)
      return absl::OkStatus();
    absl::StatusOr<Credentials> renewed =
        LoadCredentials(*loaded_->files, ValidateCredentials, /*renewal_timeout=*/0s);
    if (!renewed.ok()) {
      return has_expired ? absl::UnauthenticatedError(renewed.status().message())
                         : absl::OkStatus();
    }
    loaded_ = *std::move(renewed);
    credentials_ = CreateCredentials(&*loaded_);
    channels_.clear();
    return absl::OkStatus();
  }

  std::shared_ptr<grpc::Channel> GetChannel(const std::string& address) {
    if (const auto cached = channels_.find(address); cached != channels_.end()) {
      // A failed channel refuses calls until a backoff has passed, and no thread polls it between
      // calls.
      const auto& [channel, expiry, silence_expiry] = cached->second;
      if (channel->GetState(false) != GRPC_CHANNEL_TRANSIENT_FAILURE &&
          GetSteadyTime() < std::min(expiry, silence_expiry))
        return channel;
      channels_.erase(cached);
    }
    if (channels_.size() == kMaxCachedChannels) channels_.clear();
    auto channel = grpc::CreateCustomChannel("dns:///" + address, credentials_, arguments_);
    channels_[address] = {channel, GetSteadyTime() + kMaxChannelAge};
    return channel;
  }

  void RecordResult(const std::string& address, const absl::Status& status) {
    const auto cached = channels_.find(address);
    if (cached == channels_.end()) return;
    TimePoint& expiry = cached->second.silence_expiry;
    expiry = absl::IsDeadlineExceeded(status) && IsConnectionError(status)
                 ? std::min(expiry, GetSteadyTime() + kMaxChannelSilence)
                 : kNever;
  }

 private:
  struct CachedChannel {
    std::shared_ptr<grpc::Channel> channel;
    TimePoint expiry;
    TimePoint silence_expiry = kNever;
  };

  std::optional<Credentials> loaded_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  grpc::ChannelArguments arguments_;
  std::map<std::string, CachedChannel> channels_;
};

// Calls of one request that are in progress. Its destructor cancels them.
class RpcClient::CallSet {
 public:
  struct Result {
    size_t index;
    absl::Status status;
    bool is_acknowledged;
  };

  CallSet(const Message& request, Message& reply)
      : path_(GetMethodPath(*request.GetDescriptor(), *reply.GetDescriptor())),
        request_(SerializeMessage(request)),
        reply_(reply) {}
  CallSet(const CallSet&) = delete;
  CallSet& operator=(const CallSet&) = delete;

  ~CallSet() {
    for (PendingCall& call : calls_) call.context.TryCancel();
    queue_.Shutdown();
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.Next(&tag, &is_ok)) {
    }
  }

  size_t GetSize() const { return calls_.size(); }

  // Until when the hosts that have acknowledged their calls need no further copy.
  TimePoint GetHedgeTime() const {
    TimePoint latest_time;
    int acknowledged_count = 0;
    for (const PendingCall& call : calls_) {
      if (!call.acknowledgment_time) continue;
      latest_time = std::max(latest_time, *call.acknowledgment_time);
      ++acknowledged_count;
    }
    return latest_time + acknowledged_count * kAcknowledgedHedgeDelay;
  }

  void Start(size_t index, const std::string& address, std::shared_ptr<grpc::Channel> channel,
             Duration timeout) {
    PendingCall& call = calls_.emplace_back();
    call.index = index;
    call.address = &address;
    call.channel = std::move(channel);
    call.context.set_deadline(ConvertToDeadline(timeout));
    call.reader =
        grpc::GenericStub(call.channel).PrepareUnaryCall(&call.context, path_, request_, &queue_);
    call.reader->StartCall();
    call.reader->ReadInitialMetadata(&call.acknowledgment_time);
    call.reader->Finish(&call.reply, &call.status, &call);
  }

  // Returns how many calls it has started.
  size_t FillWindow(size_t window, AddressQueue& queue, const std::vector<std::string>& addresses,
                    Connections& connections, const Schedule& schedule) {
    const size_t initial_size = GetSize();
    while (queue.GetStartTime() <= GetSteadyTime() && GetSize() < window) {
      const Duration timeout = std::min(schedule.call_timeout, schedule.deadline - GetSteadyTime());
      if (timeout <= Duration::zero()) {
        queue.Clear();
        break;
      }
      const size_t index = queue.Pop();
      Start(index, addresses[index], connections.GetChannel(addresses[index]), timeout);
    }
    return GetSize() - initial_size;
  }

  std::optional<Result> WaitForResult(TimePoint deadline) {
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.AsyncNext(&tag, &is_ok, ConvertToDeadline(deadline - GetSteadyTime())) ==
           grpc::CompletionQueue::GOT_EVENT) {
      const auto call = std::ranges::find_if(calls_, [tag](const PendingCall& other) {
        return tag == &other || tag == &other.acknowledgment_time;
      });
      if (tag != &*call && is_ok &&
          call->context.GetServerInitialMetadata().contains(kProgressMetadataKey)) {
        call->acknowledgment_time = GetSteadyTime();
      }
      if (--call->pending_count > 0) continue;
      Result result = {
          call->index,
          ConvertCallResult(*call->address, call->context, call->status, call->reply, reply_),
          call->acknowledgment_time.has_value()};
      calls_.erase(call);
      return result;
    }
    return std::nullopt;
  }

 private:
  struct PendingCall {
    size_t index = 0;
    const std::string* address = nullptr;
    std::shared_ptr<grpc::Channel> channel;
    grpc::ClientContext context;
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
    grpc::ByteBuffer reply;
    grpc::Status status;
    // Its address is the tag of the initial metadata.
    std::optional<TimePoint> acknowledgment_time;
    // That metadata, and the result.
    int pending_count = 2;
  };

  const std::string path_;
  const grpc::ByteBuffer request_;
  Message& reply_;
  grpc::CompletionQueue queue_;
  std::list<PendingCall> calls_;
};

RpcClient::RpcClient(const Credentials* credentials)
    : connections_(std::make_unique<Connections>(credentials)) {}

RpcClient::~RpcClient() = default;

absl::StatusOr<std::unique_ptr<RpcStream>> RpcClient::OpenUntypedStream(const std::string& address,
                                                                        const Message& request,
                                                                        const Message& reply) {
  CUTOVER_RETURN_IF_ERROR(connections_->RefreshCredentials());
  const std::shared_ptr<grpc::Channel> channel = connections_->GetChannel(address);
  return std::make_unique<GrpcStream>(
      address, channel, GetMethodPath(*request.GetDescriptor(), *reply.GetDescriptor()),
      [this, address, channel] {
        CUTOVER_RETURN_IF_ERROR(connections_->RefreshCredentials());
        return connections_->GetChannel(address) == channel
                   ? absl::OkStatus()
                   : absl::UnavailableError("the connection was replaced");
      });
}

absl::Status RpcClient::CallOne(const std::string& address, const Message& request, Message& reply,
                                Duration timeout, const std::function<bool()>& should_cancel,
                                Duration poll_interval) {
  std::optional<absl::Status> result;
  RunCalls(
      {address}, request, reply,
      {.call_timeout = timeout, .window_interval = poll_interval, .should_cancel = should_cancel},
      [&result](size_t /*index*/, const absl::Status& status) {
        result = status;
        return true;
      });
  if (result.has_value()) return *result;
  return absl::CancelledError(fmt::format("{}{}", kConnectionErrorPrefix, address));
}

absl::Status RpcClient::CallInOrder(std::vector<std::string>& addresses, const Message& request,
                                    Message& reply, Duration timeout, bool* may_have_run) {
  std::optional<absl::Status> result;
  std::optional<absl::Status> refusal;
  size_t answered_index = 0;
  size_t refused_count = 0;
  const auto on_result = [&](size_t index, const absl::Status& status) {
    if (!status.ok() && !IsRetryable(status)) ++refused_count;
    // Another host may have room, or in a mixed fleet the method.
    if (IsOverload(status) || absl::IsUnimplemented(status)) {
      if (!refusal || IsOverload(status)) refusal = status;
      return false;
    }
    const bool is_final = !IsRetryable(status);
    if (is_final || !result || !IsConnectionError(status) || IsConnectionError(*result))
      result = status;
    if (is_final) answered_index = index;
    return is_final;
  };
  const size_t call_count = RunCalls(addresses, request, reply,
                                     {.call_timeout = timeout,
                                      .deadline = GetSteadyTime() + timeout,
                                      .window_interval = std::min(kHedgeDelay, timeout / 4),
                                      .is_hedged = true},
                                     on_result);
  if (may_have_run != nullptr && call_count > refused_count) *may_have_run = true;
  if (answered_index != 0) std::swap(addresses.front(), addresses[answered_index]);
  if (!result) {
    return refusal.value_or(
        absl::UnavailableError(fmt::format("{}any host", kConnectionErrorPrefix)));
  }
  // The refusal would be a definite answer, but the host that gave none may serve the call.
  if (refusal && IsRetryable(*result)) {
    return absl::UnavailableError(fmt::format("{}; another host answered: {}",
                                              std::string(result->message()),
                                              std::string(refusal->message())));
  }
  return *result;
}

size_t RpcClient::RunCalls(const std::vector<std::string>& addresses, const Message& request,
                           Message& reply, const Schedule& schedule,
                           const ResultCallback& on_result) {
  if (const absl::Status status = connections_->RefreshCredentials(); !status.ok()) {
    size_t index = 0;
    while (index < addresses.size() && !on_result(index, status)) ++index;
    return 0;
  }
  size_t call_count = 0;
  CallSet calls(request, reply);
  AddressQueue queue(addresses.size());
  size_t window = schedule.window;
  TimePoint growth_time = GetSteadyTime() + schedule.window_interval;
  while (true) {
    call_count += calls.FillWindow(window, queue, addresses, *connections_, schedule);
    const TimePoint start_time = calls.GetSize() < window ? queue.GetStartTime() : kNever;
    if (calls.GetSize() == 0 && start_time == kNever) return call_count;
    const auto result = calls.WaitForResult(std::min(start_time, growth_time));
    if (!result && start_time != kNever && start_time <= growth_time) continue;
    growth_time = GetSteadyTime() + schedule.window_interval;
    if (result) {
      connections_->RecordResult(addresses[result->index], result->status);
      if (on_result(result->index, result->status)) return call_count;
      if (schedule.is_hedged)
        queue.AddError(result->index, result->status, result->is_acknowledged);
    } else if (schedule.should_cancel && schedule.should_cancel()) {
      return call_count;
    } else if (!schedule.is_hedged || GetSteadyTime() >= calls.GetHedgeTime()) {
      queue.RequeueFailedCalls();
      window = std::min(window + schedule.window, kMaxWindow);
    }
  }
}

}  // namespace cutover
