#include "rpc/rpc_server.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <google/protobuf/wire_format_lite.h>
#include <grpc/grpc_security_constants.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "rpc/accept_barrier.h"
#include "rpc/client_authenticator.h"
#include "rpc/connection_acceptor.h"
#include "rpc/grpc_call.h"
#include "rpc/grpc_conversions.h"
#include "rpc/grpc_runtime.h"
#include "rpc/method.h"
#include "rpc/parsed_size.h"
#include "rpc/server_credentials.h"
#include "rpc/stream_admission.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

using google::protobuf::Message;

constexpr int kHandshakeTimeoutMs = 10'000;
// A connection with calls in progress is pinged, and closed if its client does not answer.
constexpr int kKeepaliveIntervalMs = 10'000;
constexpr int kKeepaliveTimeoutMs = 20'000;
// A parsed field can take 60 times its encoded size, so a stream's request may not have more.
constexpr size_t kMaxStreamRequestFields = 8192;
// What gRPC may hold on any host in requests that have partly arrived.
constexpr uint64_t kMinQuotaBytes = uint64_t{6} << 20;
// The quota also counts each connection's buffers, which the account was charged for at admission.
constexpr uint64_t kQuotaBytesPerConnection = uint64_t{128} << 10;
constexpr Duration kQuotaInterval = 100ms;

using Event = GrpcCall::Event;

bool HasTooManyFields(grpc::ByteBuffer& bytes) {
  using google::protobuf::internal::WireFormatLite;
  if (bytes.Length() <= 2 * kMaxStreamRequestFields) return false;
  grpc::ProtoBufferReader reader(&bytes);
  google::protobuf::io::CodedInputStream input(&reader);
  for (size_t count = 0; count <= kMaxStreamRequestFields; ++count) {
    if (!WireFormatLite::SkipField(&input, input.ReadTag())) return false;
  }
  return true;
}

// An arena makes a request cheap to free on the handler's thread.
struct RequestStorage {
  RequestStorage() = default;
  RequestStorage(const RequestStorage&) = delete;
  RequestStorage& operator=(const RequestStorage&) = delete;
  ~RequestStorage() {
    if (buffers != nullptr) buffers->Release(charged_bytes);
  }

  google::protobuf::Arena arena;
  std::shared_ptr<BufferBudget::Share> buffers;
  uint64_t charged_bytes = 0;
};

absl::Status MakeInvalidRequestError(const Message& prototype) {
  return absl::InvalidArgumentError("the request is not a valid " + prototype.GetTypeName());
}

// A stream's request is charged until it is freed. A unary handler may keep a copy of its request,
// so that is charged twice, until the call ends.
absl::StatusOr<std::shared_ptr<const Message>> ParseRequest(const Message& prototype,
                                                            GrpcCall& call) {
  const GrpcCall::State& state = call.GetState();
  const uint64_t size_bytes =
      EstimateParsedBytes(*prototype.GetDescriptor(), call.GetRequestBytes());
  CUTOVER_RETURN_IF_ERROR(state.buffers->Charge(state.is_streaming ? size_bytes : 2 * size_bytes));
  auto storage = std::make_shared<RequestStorage>();
  if (state.is_streaming) {
    storage->buffers = state.buffers;
    storage->charged_bytes = size_bytes;
  }
  Message* const request = prototype.New(&storage->arena);
  if (!ParseMessage(call.GetRequestBytes(), *request)) return MakeInvalidRequestError(prototype);
  return std::shared_ptr<const Message>(std::move(storage), request);
}

std::string_view GetProperty(const grpc::AuthContext& peer, const std::string& name) {
  const std::vector<grpc::string_ref> values = peer.FindPropertyValues(name);
  return values.empty() ? std::string_view() : std::string_view(values[0].data(), values[0].size());
}

class GrpcServer final : public RpcServer {
 public:
  GrpcServer(Duration max_connection_age, MemoryAccount& memory)
      : max_connection_age_(max_connection_age), memory_(memory) {}
  GrpcServer(const GrpcServer&) = delete;
  GrpcServer& operator=(const GrpcServer&) = delete;
  ~GrpcServer() override;

  absl::Status Listen(const std::string& address, const CredentialStore* credentials);
  void SetExecutor(Executor executor) override { executor_ = std::move(executor); }
  void SetInterceptor(Interceptor interceptor) override { interceptor_ = std::move(interceptor); }
  void Start() override { is_started_ = true; }
  uint16_t GetPort() const override { return port_; }

 private:
  struct Method {
    const Message* request_prototype;
    bool is_streaming;
    Executor executor;
    Handler handler;
  };

  void AddUntypedMethod(const Message& request, const Message& reply, bool is_streaming,
                        Handler handler) override {
    CUTOVER_CHECK(!is_started_ && executor_ != nullptr);
    methods_[GetMethodPath(*request.GetDescriptor(), *reply.GetDescriptor())] =
        std::make_shared<const Method>(
            Method{&request, is_streaming, executor_, std::move(handler)});
  }

  void ServeQueue();
  // Returns false once the queue is shut down.
  bool WaitForEvent(void*& tag, bool& is_ok);
  void UpdateQuota();
  void OnEvent(const Event& event, bool is_ok);
  void AcceptNextCall();
  absl::Status AdmitCall(GrpcCall& call);
  absl::Status CheckAccess(GrpcCall& call);
  absl::StatusOr<AuthenticatedClient> AuthenticateClient(const GrpcCall& call);
  void EndUntrustedCalls();
  void ReleaseCall(GrpcCall& call);
  absl::Status CheckStreamRequest(GrpcCall& call) const;
  void DispatchRequest(GrpcCall& call, bool has_request);
  void DispatchEndOfInput(const GrpcCall::State& state);

  const Duration max_connection_age_;
  MemoryAccount& memory_;
  std::shared_ptr<BufferBudget> budget_ = std::make_shared<BufferBudget>(memory_);
  StreamAdmission stream_admission_{memory_};
  grpc::ResourceQuota quota_;
  TimePoint next_quota_time_;
  Interceptor interceptor_;
  Executor executor_;
  // Constant once is_started_ is true.
  std::map<std::string, std::shared_ptr<const Method>> methods_;
  std::atomic<bool> is_started_ = false;
  // Empty for plaintext.
  std::optional<ClientAuthenticator> authenticator_;
  uint16_t port_ = 0;
  absl::flat_hash_set<GrpcCall*> admitted_calls_;
  // Of those: the calls of all but operators, those of guests, and those of each guest.
  size_t non_operator_call_count_ = 0;
  size_t guest_call_count_ = 0;
  std::map<std::string, size_t> call_counts_by_guest_;

  // gRPC forbids requesting a call from a server that has begun to shut down.
  std::mutex shutdown_mutex_;
  bool is_shut_down_ = false;

  std::shared_ptr<grpc::ServerCredentials> credentials_;
  grpc::AsyncGenericService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<AcceptBarrier> accept_barrier_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> connection_sink_;
  std::unique_ptr<ConnectionAcceptor> acceptor_;
  std::shared_ptr<ConnectionBudget> connection_budget_;
  std::thread thread_;
};

absl::Status GrpcServer::Listen(const std::string& address, const CredentialStore* credentials) {
  if (credentials != nullptr) authenticator_.emplace(*credentials);
  credentials_ = credentials != nullptr ? CreateServerCredentials(*credentials)
                                        : grpc::InsecureServerCredentials();
  absl::StatusOr<FileDescriptor> listener = BindTcpListener(address);
  if (!listener.ok()) return absl::FailedPreconditionError(listener.status().message());
  port_ = SocketAddress::GetLocalAddress(listener->Get()).GetPort();
  grpc::ServerBuilder builder;
  connection_sink_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, credentials_);
  builder.RegisterAsyncGenericService(&service_);
  UpdateQuota();
  builder.SetResourceQuota(quota_);
  builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
  builder.SetMaxSendMessageSize(kMaxReplyBytes);
  // gRPC 1.51 would inflate a whole request, outside its quota, before it checks the size.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_PER_MESSAGE_DECOMPRESSION, 0);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_AGE_MS,
                             static_cast<int>(max_connection_age_ / 1ms));
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  // By default, gRPC stops pinging a connection that carries no data.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
  if (server_ == nullptr) return absl::InternalError("cannot start the gRPC server at " + address);
  AcceptNextCall();
  accept_barrier_ = std::make_unique<AcceptBarrier>(*queue_);
  acceptor_ = std::make_unique<ConnectionAcceptor>(
      *std::move(listener), memory_,
      [this](int socket) {
        grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
        parameters.fd = socket;
        connection_sink_->HandleNewConnection(&parameters);
      },
      [this](ConnectionBudget::Task task) { accept_barrier_->PostTask(std::move(task)); });
  connection_budget_ = acceptor_->GetBudget();
  thread_ = std::thread([this] { ServeQueue(); });
  pthread_setname_np(thread_.native_handle(), "api");
  return absl::OkStatus();
}

GrpcServer::~GrpcServer() {
  if (server_ == nullptr) return;
  acceptor_.reset();
  accept_barrier_->Stop();
  {
    const std::lock_guard lock(shutdown_mutex_);
    is_shut_down_ = true;
  }
  // The grace period lets replies that were just sent reach their clients.
  server_->Shutdown(std::chrono::system_clock::now() + 100ms);
  queue_->Shutdown();
  thread_.join();
}

// The quota frees the memory of requests that never end: above it, gRPC closes idle connections and
// then resets calls. What gRPC holds is no longer available, so it gets about half of what the host
// can spare.
void GrpcServer::UpdateQuota() {
  const TimePoint now = SteadyClock().Now();
  if (now < next_quota_time_) return;
  next_quota_time_ = now + kQuotaInterval;
  uint64_t quota_bytes = std::max(memory_.GetAvailableBytes(MemoryUse::kBuffer), kMinQuotaBytes);
  if (quota_bytes < kMaxBufferedBytes && connection_budget_ != nullptr) {
    quota_bytes += connection_budget_->CountOpenConnections() * kQuotaBytesPerConnection;
  }
  quota_.Resize(std::min(quota_bytes, kMaxBufferedBytes));
}

bool GrpcServer::WaitForEvent(void*& tag, bool& is_ok) {
  while (connection_budget_->GetThrottle().ResumeLargeRequests() || !admitted_calls_.empty()) {
    UpdateQuota();
    EndUntrustedCalls();
    const auto status = queue_->AsyncNext(&tag, &is_ok, ConvertToDeadline(kQuotaInterval));
    if (status != grpc::CompletionQueue::TIMEOUT) return status == grpc::CompletionQueue::GOT_EVENT;
  }
  return queue_->Next(&tag, &is_ok);
}

void GrpcServer::ServeQueue() {
  void* tag = nullptr;
  bool is_ok = false;
  while (WaitForEvent(tag, is_ok)) {
    if (tag == accept_barrier_.get()) {
      accept_barrier_->OnAlarm();
      continue;
    }
    const Event event = *static_cast<Event*>(tag);
    if (event.kind == Event::Kind::kAccepted && !is_ok) {
      // A call that never started gets no kClosed event.
      event.call->EndOperation();
      event.call->EndOperation();
      continue;
    }
    const std::shared_ptr<GrpcCall> call = event.call->Share();
    OnEvent(event, is_ok);
    if (call->EndOperation()) ReleaseCall(*call);
  }
}

void GrpcServer::OnEvent(const Event& event, bool is_ok) {
  GrpcCall& call = *event.call;
  if (event.kind == Event::Kind::kClosed) {
    call.MarkClosed();
    DispatchEndOfInput(call.GetState());
    call.GetState().handle.reset();
  } else if (event.kind == Event::Kind::kRead) {
    GrpcCall::State& state = call.GetState();
    if (is_ok && state.connection_record)
      state.connection_record->OnRequestReceived(state.is_streaming,
                                                 call.GetRequestBytes().Length());
    if (call.EndRead() && !call.IsClosed() && !state.is_untrusted) DispatchRequest(call, is_ok);
  } else if (event.kind == Event::Kind::kWritable) {
    call.OnWritable(is_ok);
  } else if (event.kind == Event::Kind::kAccepted) {
    accept_barrier_->OnCallAccepted();
    AcceptNextCall();
    const absl::Status status = AdmitCall(call);
    call.GetState().connection_record.emplace(connection_budget_, call.GetContext().peer(),
                                              call.GetState().info,
                                              [call = call.Share()](bool is_sole_sender) {
                                                call->RefuseOversizedRequest(is_sole_sender);
                                              });
    if (status.ok()) {
      call.ReadRequest();
    } else {
      call.GetState().connection_record->OnRefused();
      call.Finish(status, nullptr);
    }
  }
}

void GrpcServer::AcceptNextCall() {
  const std::lock_guard lock(shutdown_mutex_);
  if (!is_shut_down_) GrpcCall::Accept(service_, *queue_);
}

absl::Status GrpcServer::AdmitCall(GrpcCall& call) {
  if (!is_started_) return absl::UnavailableError(kHostStartingMessage);
  GrpcCall::State& state = call.GetState();
  CallInfo& info = state.info;
  info.method = call.GetContext().method();
  const auto method = methods_.find(info.method);
  if (method == methods_.end()) return absl::UnimplementedError("unknown method " + info.method);
  info.access = GetMethodAccess(info.method);
  if (authenticator_.has_value()) CUTOVER_RETURN_IF_ERROR(CheckAccess(call));
  if (admitted_calls_.size() == kMaxConcurrentCalls) {
    return absl::ResourceExhaustedError(
        fmt::format("the host has {} calls in progress, which is the limit", kMaxConcurrentCalls));
  }
  if (!info.IsFromOperator() && non_operator_call_count_ == kMaxNonOperatorCalls) {
    return absl::ResourceExhaustedError(
        fmt::format("the host has {} calls of readers and guests in progress, which is the limit",
                    kMaxNonOperatorCalls));
  }
  state.buffers = std::make_shared<BufferBudget::Share>(budget_, info);
  CUTOVER_RETURN_IF_ERROR(state.buffers->Charge(kCallBytes));
  if (info.IsFromGuest()) {
    const auto own = call_counts_by_guest_.find(info.client->name);
    const size_t own_count = own == call_counts_by_guest_.end() ? 0 : own->second;
    if (own_count == kMaxCallsPerGuest || guest_call_count_ == kMaxGuestCalls) {
      return absl::ResourceExhaustedError(fmt::format(
          "the host has {} calls of this guest and {} of all guests, and the limits are {} and {}",
          own_count, guest_call_count_, kMaxCallsPerGuest, kMaxGuestCalls));
    }
    ++call_counts_by_guest_[info.client->name];
    ++guest_call_count_;
  }
  if (!info.IsFromOperator()) ++non_operator_call_count_;
  admitted_calls_.insert(&call);
  state.is_streaming = method->second->is_streaming;
  state.start_time = std::chrono::steady_clock::now();
  return absl::OkStatus();
}

void GrpcServer::ReleaseCall(GrpcCall& call) {
  GrpcCall::State& state = call.GetState();
  state.connection_record.reset();
  if (admitted_calls_.erase(&call) == 0 || state.info.IsFromOperator()) return;
  --non_operator_call_count_;
  if (!state.info.IsFromGuest()) return;
  --guest_call_count_;
  const std::string& name = state.info.client->name;
  if (--call_counts_by_guest_[name] == 0) call_counts_by_guest_.erase(name);
}

absl::StatusOr<AuthenticatedClient> GrpcServer::AuthenticateClient(const GrpcCall& call) {
  const std::shared_ptr<const grpc::AuthContext> peer = call.GetContext().auth_context();
  return authenticator_->Authenticate(GetProperty(*peer, GRPC_X509_PEM_CERT_PROPERTY_NAME),
                                      GetProperty(*peer, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME));
}

void GrpcServer::EndUntrustedCalls() {
  if (!authenticator_.has_value() || !authenticator_->UpdateAuthorities()) return;
  for (GrpcCall* const call : admitted_calls_) {
    const absl::Status status = AuthenticateClient(*call).status();
    if (status.ok()) continue;
    call->GetState().is_untrusted = true;
    call->Interrupt(std::string(status.message()));
  }
}

absl::Status GrpcServer::CheckAccess(GrpcCall& call) {
  EndUntrustedCalls();
  const absl::StatusOr<AuthenticatedClient> client = AuthenticateClient(call);
  if (!client.ok()) return client.status();
  GrpcCall::State& state = call.GetState();
  state.info.client = client->identity;
  state.certificate_expiry = client->expiry;
  return CheckMethodAccess(state.info.method, client->identity);
}

absl::Status GrpcServer::CheckStreamRequest(GrpcCall& call) const {
  const GrpcCall::State& state = call.GetState();
  if (std::chrono::system_clock::now() >= state.certificate_expiry) {
    return absl::UnauthenticatedError("a certificate of the client's chain has expired");
  }
  // A stream in progress would keep its connection from being replaced.
  if (std::chrono::steady_clock::now() - state.start_time >= max_connection_age_) {
    return absl::UnavailableError("the stream has reached its maximum age: open another");
  }
  if (HasTooManyFields(call.GetRequestBytes())) {
    return absl::ResourceExhaustedError(
        fmt::format("a request has more than {} fields", kMaxStreamRequestFields));
  }
  return absl::OkStatus();
}

void GrpcServer::DispatchRequest(GrpcCall& call, bool has_request) {
  GrpcCall::State& state = call.GetState();
  const bool is_first = state.handle == nullptr;
  if (!has_request && !is_first) return DispatchEndOfInput(state);
  const std::shared_ptr<ServerCall> handle =
      is_first ? GrpcCall::CreateHandle(call.Share()) : state.handle;
  if (has_request && state.is_streaming) {
    const absl::Status status = CheckStreamRequest(call);
    if (!status.ok()) return handle->Finish(status, nullptr);
  }
  const std::shared_ptr<const Method>& method = methods_.at(state.info.method);
  const Message& prototype = *method->request_prototype;
  const absl::StatusOr<std::shared_ptr<const Message>> parsed =
      has_request ? ParseRequest(prototype, call) : MakeInvalidRequestError(prototype);
  // A client that does not read would otherwise keep a refused request buffered.
  call.GetRequestBytes().Clear();
  if (!parsed.ok()) return handle->Finish(parsed.status(), nullptr);
  const std::shared_ptr<const Message>& request = *parsed;
  if (state.is_streaming) {
    state.handle = handle;
    call.OnRequestQueued();
  }
  auto run_handler = [method, request, handle, call = call.Share()](const absl::Status& status) {
    if (!status.ok()) return handle->Finish(status, nullptr);
    method->executor([method, request, handle, call] {
      if (!handle->IsCancelled()) method->handler(request, handle);
      if (method->is_streaming) call->OnRequestHandled();
    });
  };
  if (is_first && interceptor_) return interceptor_(*handle, *request, std::move(run_handler));
  run_handler(absl::OkStatus());
}

void GrpcServer::DispatchEndOfInput(const GrpcCall::State& state) {
  if (state.handle == nullptr) return;
  const std::shared_ptr<const Method>& method = methods_.at(state.info.method);
  method->executor([method, handle = state.handle] { method->handler(nullptr, handle); });
}

}  // namespace

absl::StatusOr<std::unique_ptr<RpcServer>> RpcServer::Create(const std::string& address,
                                                             const CredentialStore* credentials,
                                                             Duration max_connection_age,
                                                             MemoryAccount& memory) {
  ConfigureGrpc();
  auto server = std::make_unique<GrpcServer>(max_connection_age, memory);
  CUTOVER_RETURN_IF_ERROR(server->Listen(address, credentials));
  return server;
}

}  // namespace cutover
