#include "rpc/rpc_server.h"

#include <fmt/format.h>
#include <grpc/grpc_security_constants.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "rpc/client_authenticator.h"
#include "rpc/connection_acceptor.h"
#include "rpc/grpc_conversions.h"
#include "rpc/grpc_runtime.h"
#include "rpc/method.h"
#include "rpc/server_credentials.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

using google::protobuf::Message;

constexpr int kHandshakeTimeoutMs = 10'000;

class Call;

// The tag of an operation in the completion queue.
struct Event {
  enum class Kind : uint8_t { kAccepted, kRead, kFinished, kClosed };

  Call* call;
  Kind kind;
};

// One call. It keeps itself alive while an operation is pending, and then frees its gRPC objects
// even if a handler still refers to it, because the server's shutdown waits for them.
class Call {
 public:
  static void Accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue) {
    auto call = std::make_shared<Call>();
    call->self_ = call;
    call->pending_count_ = 2;
    call->stream_->context.AsyncNotifyWhenDone(&call->closed_);
    service.RequestCall(&call->stream_->context, &call->stream_->stream, &queue, &queue,
                        &call->accepted_);
  }

  // These five are for the server's thread, while an operation is pending.
  std::shared_ptr<Call> Share() const { return self_; }
  const grpc::GenericServerContext& GetContext() const { return stream_->context; }
  bool ParseRequest(Message& request) { return ParseMessage(stream_->request, request); }
  void MarkClosed() { is_closed_ = true; }
  void ReadRequest() {
    const std::lock_guard lock(mutex_);
    ++pending_count_;
    stream_->stream.Read(&stream_->request, &read_);
  }

  // Returns true after the last operation.
  bool EndOperation() {
    std::shared_ptr<Call> self;
    const std::lock_guard lock(mutex_);
    if (--pending_count_ > 0) return false;
    stream_.reset();
    self = std::move(self_);
    return true;
  }

  void Finish(const absl::Status& status, const Message* reply) {
    const grpc::ByteBuffer bytes = reply != nullptr ? SerializeMessage(*reply) : grpc::ByteBuffer();
    const std::lock_guard lock(mutex_);
    if (is_closed_) return;
    ++pending_count_;
    if (reply != nullptr) {
      stream_->stream.WriteAndFinish(bytes, {}, grpc::Status::OK, &finished_);
    } else {
      stream_->context.AddTrailingMetadata(kAnswerMetadataKey, "1");
      stream_->stream.Finish(ConvertStatus(status), &finished_);
    }
  }

  void Cancel() {
    const std::lock_guard lock(mutex_);
    if (!is_closed_) stream_->context.TryCancel();
  }

  bool IsClosed() const { return is_closed_; }

 private:
  struct Stream {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter stream{&context};
    grpc::ByteBuffer request;
  };

  Event accepted_{this, Event::Kind::kAccepted};
  Event read_{this, Event::Kind::kRead};
  Event finished_{this, Event::Kind::kFinished};
  Event closed_{this, Event::Kind::kClosed};
  std::atomic<bool> is_closed_ = false;

  std::mutex mutex_;
  int pending_count_ = 0;
  std::unique_ptr<Stream> stream_ = std::make_unique<Stream>();
  std::shared_ptr<Call> self_;
};

class CallHandle final : public ServerCall {
 public:
  explicit CallHandle(std::shared_ptr<Call> call) : call_(std::move(call)) {}
  CallHandle(const CallHandle&) = delete;
  CallHandle& operator=(const CallHandle&) = delete;
  ~CallHandle() override {
    if (!is_finished_) call_->Cancel();
  }

  void Finish(const absl::Status& status, const Message* reply) override {
    if (!is_finished_.exchange(true)) call_->Finish(status, reply);
  }
  bool IsCancelled() const override { return call_->IsClosed(); }

 private:
  std::shared_ptr<Call> call_;
  std::atomic<bool> is_finished_ = false;
};

std::string_view GetProperty(const grpc::AuthContext& peer, const std::string& name) {
  const std::vector<grpc::string_ref> values = peer.FindPropertyValues(name);
  return values.empty() ? std::string_view() : std::string_view(values[0].data(), values[0].size());
}

class GrpcServer final : public RpcServer {
 public:
  GrpcServer() = default;
  GrpcServer(const GrpcServer&) = delete;
  GrpcServer& operator=(const GrpcServer&) = delete;
  ~GrpcServer() override;

  absl::Status Listen(const std::string& address, const CredentialStore* credentials);
  void SetExecutor(Executor executor) override { executor_ = std::move(executor); }
  void Start() override { is_started_ = true; }
  uint16_t GetPort() const override { return port_; }

 private:
  struct Method {
    const Message* request_prototype;
    Access access;
    Executor executor;
    Handler handler;
  };

  void AddUntypedMethod(const Message& request, const Message& reply, Access access,
                        Handler handler) override {
    CUTOVER_CHECK(!is_started_ && executor_ != nullptr);
    methods_[GetMethodPath(*request.GetDescriptor(), *reply.GetDescriptor())] =
        std::make_shared<const Method>(Method{&request, access, executor_, std::move(handler)});
  }

  void ServeQueue();
  void OnEvent(const Event& event, bool is_ok);
  void AcceptNextCall();
  absl::Status CheckCall(const grpc::GenericServerContext& context);
  absl::Status CheckAccess(const grpc::GenericServerContext& context, Access access);
  void DispatchCall(Call& call, bool has_request);

  Executor executor_;
  // Constant once is_started_ is true.
  std::map<std::string, std::shared_ptr<const Method>> methods_;
  std::atomic<bool> is_started_ = false;
  // Empty for plaintext.
  std::optional<ClientAuthenticator> authenticator_;
  uint16_t port_ = 0;
  size_t call_count_ = 0;

  // gRPC forbids requesting a call from a server that has begun to shut down.
  std::mutex shutdown_mutex_;
  bool is_shut_down_ = false;

  std::shared_ptr<grpc::ServerCredentials> credentials_;
  grpc::AsyncGenericService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> connection_sink_;
  std::unique_ptr<ConnectionAcceptor> acceptor_;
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
  builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
  builder.SetMaxSendMessageSize(kMaxReplyBytes);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_AGE_MS,
                             static_cast<int>(kMaxConnectionAge / 1ms));
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
  if (server_ == nullptr) return absl::InternalError("cannot start the gRPC server at " + address);
  AcceptNextCall();
  thread_ = std::thread([this] { ServeQueue(); });
  pthread_setname_np(thread_.native_handle(), "api");
  acceptor_ = std::make_unique<ConnectionAcceptor>(*std::move(listener), [this](int socket) {
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
    parameters.fd = socket;
    connection_sink_->HandleNewConnection(&parameters);
  });
  return absl::OkStatus();
}

GrpcServer::~GrpcServer() {
  if (server_ == nullptr) return;
  acceptor_.reset();
  {
    const std::lock_guard lock(shutdown_mutex_);
    is_shut_down_ = true;
  }
  // The grace period lets replies that were just sent reach their clients.
  server_->Shutdown(std::chrono::system_clock::now() + 100ms);
  queue_->Shutdown();
  thread_.join();
}

void GrpcServer::ServeQueue() {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_->Next(&tag, &is_ok)) {
    const Event event = *static_cast<Event*>(tag);
    if (event.kind == Event::Kind::kAccepted && !is_ok) {
      // A call that never started gets no kClosed event.
      event.call->EndOperation();
      event.call->EndOperation();
      continue;
    }
    OnEvent(event, is_ok);
    if (event.call->EndOperation()) --call_count_;
  }
}

void GrpcServer::OnEvent(const Event& event, bool is_ok) {
  Call& call = *event.call;
  if (event.kind == Event::Kind::kClosed) {
    call.MarkClosed();
  } else if (event.kind == Event::Kind::kRead) {
    DispatchCall(call, is_ok);
  } else if (event.kind == Event::Kind::kAccepted) {
    ++call_count_;
    AcceptNextCall();
    const absl::Status status = CheckCall(call.GetContext());
    if (status.ok()) {
      call.ReadRequest();
    } else {
      call.Finish(status, nullptr);
    }
  }
}

void GrpcServer::AcceptNextCall() {
  const std::lock_guard lock(shutdown_mutex_);
  if (!is_shut_down_) Call::Accept(service_, *queue_);
}

absl::Status GrpcServer::CheckCall(const grpc::GenericServerContext& context) {
  if (!is_started_) return absl::UnavailableError("the host is starting");
  const auto method = methods_.find(context.method());
  if (method == methods_.end()) {
    return absl::UnimplementedError("unknown method " + context.method());
  }
  if (authenticator_.has_value())
    CUTOVER_RETURN_IF_ERROR(CheckAccess(context, method->second->access));
  if (call_count_ > kMaxConcurrentCalls) {
    return absl::ResourceExhaustedError(
        fmt::format("the host has more than {} calls in progress", kMaxConcurrentCalls));
  }
  return absl::OkStatus();
}

absl::Status GrpcServer::CheckAccess(const grpc::GenericServerContext& context, Access access) {
  const std::shared_ptr<const grpc::AuthContext> peer = context.auth_context();
  const absl::StatusOr<AuthenticatedClient> client =
      authenticator_->Authenticate(GetProperty(*peer, GRPC_X509_PEM_CERT_PROPERTY_NAME),
                                   GetProperty(*peer, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME));
  if (!client.ok() || access == Access::kAnyCertificate) return client.status();
  if (client->identity.has_value() && client->identity->role == Role::kOperator)
    return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("{} requires an operator certificate, with the SAN URI {}operator/NAME",
                  context.method(), kIdentityUriPrefix));
}

void GrpcServer::DispatchCall(Call& call, bool has_request) {
  const std::shared_ptr<const Method>& method = methods_.at(call.GetContext().method());
  std::shared_ptr<Message> request(method->request_prototype->New());
  if (!has_request || !call.ParseRequest(*request)) {
    call.Finish(absl::InvalidArgumentError("the request is not a valid " + request->GetTypeName()),
                nullptr);
    return;
  }
  method->executor(
      [method, request = std::move(request), handle = std::make_shared<CallHandle>(call.Share())] {
        if (!handle->IsCancelled()) method->handler(*request, handle);
      });
}

}  // namespace

absl::StatusOr<std::unique_ptr<RpcServer>> RpcServer::Create(const std::string& address,
                                                             const CredentialStore* credentials) {
  ConfigureGrpc();
  auto server = std::make_unique<GrpcServer>();
  CUTOVER_RETURN_IF_ERROR(server->Listen(address, credentials));
  return server;
}

}  // namespace cutover
