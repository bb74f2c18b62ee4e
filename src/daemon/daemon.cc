#include "daemon/daemon.h"

#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/atomic_file.h"
#include "base/check.h"
#include "daemon/api.h"
#include "daemon/audit_log.h"
#include "daemon/host_credentials.h"
#include "daemon/host_loop.h"
#include "daemon/logging.h"
#include "daemon/metrics.h"
#include "daemon/registration.h"
#include "daemon/rollout_service.h"
#include "daemon/shutdown_drain.h"
#include "daemon/stall_logger.h"
#include "daemon/startup_checks.h"
#include "daemon/wall_clock.h"
#include "directory/records/liveness_challenge.h"
#include "directory/store/listing_budget.h"
#include "event_loop/delay_queue.h"
#include "memory/heap_usage.h"
#include "memory/mapped_memory.h"
#include "memory/memory_reserve.h"
#include "native_guest/guest_limits.h"
#include "native_guest/linux_platform.h"
#include "native_guest/processor_features.h"
#include "rpc/enum_names.h"
#include "rpc/grpc_runtime.h"

namespace cutover {
namespace {

constexpr Duration kDrainCallTimeout = 5s;

// Guests that are overcommitted rely on their unwritten pages taking no memory.
std::optional<uint64_t> GetReserveSize(const DaemonConfig& config) {
  if (GetMemoryPolicy(config) == MemoryPolicy::kReserve) return config.memory_reserve_bytes;
  return config.memory_reserve_bytes.value_or(0);
}

void LogAttempt(const v1::AttemptSummary& attempt) {
  const bool is_completed = attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  LogEvent(is_completed ? spdlog::level::info : spdlog::level::warn, "attempt ended",
           {{"vm", attempt.vm_name()},
            {"epoch", attempt.epoch()},
            {"destination", attempt.destination()},
            {"outcome", GetEnumName(attempt.outcome())},
            {"reason", attempt.reason()},
            {"precopy_us", attempt.precopy_us()},
            {"paused_us", attempt.paused_us()},
            {"handoff_us", attempt.handoff_us()},
            {"blackout_us", attempt.blackout_us()},
            {"wire_bytes", attempt.wire_bytes()}});
}

// Logging wakes a thread, which would delay CONFIRM.
constexpr Duration kAttemptLogDelay = 500us;

// By default glibc returns a freed buffer of a few hundred KiB to the kernel. Each late round and
// FINAL would then take longer to fault their buffers in than to send them (journal/blackout.md).
void ConfigureHeap() {
  constexpr int kMaxBufferBytes = 4 << 20;
  mallopt(M_MMAP_THRESHOLD, kMaxBufferBytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kMaxBufferBytes);
  mallopt(M_TOP_PAD, kHeapStepBytes);
}

// Moves a successful result into `target`.
template <typename Value>
absl::Status Assign(Value& target, absl::StatusOr<Value> result) {
  if (result.ok()) target = *std::move(result);
  return result.status();  // NOLINT(bugprone-use-after-move): only the value is moved.
}

class RealDaemon final : public Daemon, private MigrationObserver {
 public:
  RealDaemon(EventLoop& loop, DaemonConfig config, DaemonHooks hooks)
      : loop_(loop), config_(std::move(config)), hooks_(std::move(hooks)) {}
  RealDaemon(const RealDaemon&) = delete;
  RealDaemon& operator=(const RealDaemon&) = delete;
  ~RealDaemon() override;

  absl::Status Start();
  absl::Status Run() override;
  void StartShutdown() override {
    rollout_service_->NotifyShutdown();
    shutdown_drain_->Start();
  }

  Host& GetHost() override { return *host_; }
  const MemoryReserve& GetMemoryReserve() const override { return memory_reserve_; }
  NativePlatform& GetNativePlatform() override { return native_platform_; }
  StoreClient& GetStoreClient() override { return *store_client_; }
  DrainAgent& GetDrainAgent() override { return *drain_agent_; }
  DrainClient& GetDrainClient() override { return *drain_client_; }
  RpcServer& GetRpcServer() override { return *server_; }

 private:
  absl::Status ConnectToDirectory();
  absl::Status Register(uint16_t peer_port);
  absl::Status StartHost(BoundEndpoint endpoint);
  void StartServices();
  absl::Status AnnounceReadiness() const;

  void OnReceivingVm() override { memory_reserve_.PostponeRefill(); }
  void OnMigrationEvent(const MigrationEvent& event) override;
  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    observer_.OnAttemptEnded(summary);
  }
  void OnAttemptMeasured(const v1::AttemptSummary& summary) override;
  void OnVcpuStarted(VmId vm, Epoch epoch) override { observer_.OnVcpuStarted(vm, epoch); }
  void OnVcpuStopped(VmId vm, Epoch epoch) override { observer_.OnVcpuStopped(vm, epoch); }

  EventLoop& loop_;
  const DaemonConfig config_;
  const DaemonHooks hooks_;
  MigrationObserver default_observer_;
  MigrationObserver& observer_ = hooks_.observer != nullptr ? *hooks_.observer : default_observer_;
  bool is_fenced_ = false;
  DelayQueue delayed_logs_{loop_.GetTimers()};

  // Each member may use those before it.
  const CoreSet initial_cores_ = CoreSet::GetCurrent();
  LoopCore loop_core_{config_.loop_cores.has_value()
                          ? *config_.loop_cores
                          : ChooseDefaultLoopCores(CoreSet::GetCurrent())};
  LoopThread control_thread_{"control", ThreadPriority::kNormal};
  std::shared_ptr<AuditLog> audit_log_ =
      std::make_shared<AuditLog>(config_.name, config_.audit_file);
  HostCredentials credentials_;
  std::unique_ptr<EtcdClient> etcd_;
  std::unique_ptr<KeyValueStore> etcd_store_;
  std::unique_ptr<StoreClient> store_client_;
  LocalIncarnations local_incarnations_{config_.name, config_.directory.endpoints};
  std::unique_ptr<HostSession> session_;
  MemoryReserve memory_reserve_{GetReserveSize(config_), config_.memory_bytes,
                                config_.has_native_memory_reserve};
  std::shared_ptr<HostMemoryAccount> memory_account_ =
      std::make_shared<HostMemoryAccount>(GetMemoryPolicy(config_), &memory_reserve_);
  std::unique_ptr<MemoryAllocator> allocator_ =
      CreateMappedMemoryAllocator(memory_account_, &memory_reserve_);
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<DrainAgent> drain_agent_;
  LinuxPlatform native_platform_{loop_,
                                 [this](const std::string& name, const auto& done) {
                                   return session_->GetFleetDirectory().ResolveVmName(name, done);
                                 },
                                 memory_account_, &memory_reserve_,
                                 config_.hidden_processor_features};
  std::unique_ptr<Host> host_;
  RequestHandle host_report_;
  RequestHandle challenge_watch_;
  std::unique_ptr<DrainClient> drain_client_;
  std::unique_ptr<ShutdownDrain> shutdown_drain_;
  std::optional<StallLogger> stall_logger_;
  std::unique_ptr<Api> api_;
  std::unique_ptr<RolloutService> rollout_service_;
  std::unique_ptr<MetricsServer> metrics_;
  std::unique_ptr<RpcServer> server_;
};

RealDaemon::~RealDaemon() {
  server_.reset();
  audit_log_->Stop();
  control_thread_.Stop();
  if (transport_ != nullptr) transport_->SetReceiver(nullptr);
}

absl::Status RealDaemon::Start() {
  CUTOVER_RETURN_IF_ERROR(credentials_.Open(config_, control_thread_));
  if (const absl::Status status = audit_log_->CheckWritable(); !status.ok()) {
    return absl::InvalidArgumentError("audit_file: " + std::string(status.message()));
  }
  BoundEndpoint endpoint;
  CUTOVER_RETURN_IF_ERROR(Assign(endpoint, BindEndpoint(config_.listen.peer)));
  CUTOVER_RETURN_IF_ERROR(Assign(
      server_, RpcServer::Create(config_.listen.api, credentials_.GetHostStore(),
                                 config_.tls.max_api_connection_age.value_or(kMaxConnectionAge),
                                 *memory_account_)));
  StartGrpcExecutorThreads();
  server_->SetInterceptor(
      std::bind_front(&AuditLog::RecordCall, audit_log_.get(), std::ref(*memory_account_)));
  if (!config_.listen.metrics.empty()) {
    CUTOVER_RETURN_IF_ERROR(Assign(metrics_, MetricsServer::Create(config_.listen.metrics)));
  }
  CUTOVER_RETURN_IF_ERROR(ConnectToDirectory());
  CUTOVER_RETURN_IF_ERROR(Register(endpoint.port));
  absl::Status status = StartHost(std::move(endpoint));
  // Again, for the hosts that registered at the same time.
  if (status.ok())
    status = CheckFleetCompatibility(loop_, *store_client_, config_, session_->GetView().record);
  if (session_->HasReleasedName()) return ReleaseName(*etcd_, session_->GetSelf());
  CUTOVER_RETURN_IF_ERROR(status);
  StartServices();
  return absl::OkStatus();
}

absl::Status RealDaemon::ConnectToDirectory() {
  CUTOVER_RETURN_IF_ERROR(Assign(
      etcd_,
      EtcdClient::Create({.endpoints = config_.directory.endpoints,
                          .credentials = credentials_.GetEtcdStore(),
                          .attachment = CreateAttachmentOptions(config_),
                          .listing_budget = std::make_shared<ListingBudget>(*memory_account_)})));
  etcd_store_ =
      etcd_->CreateStore([this](std::function<void()> task) { loop_.Post(std::move(task)); });
  store_client_ =
      std::make_unique<StoreClient>(*etcd_store_, loop_.GetTimers(), std::random_device()());
  store_client_->SetListingBudget(etcd_->GetListingBudget());
  return absl::OkStatus();
}

absl::Status RealDaemon::Register(uint16_t peer_port) {
  const absl::StatusOr<records::HostRecord> record =
      CreateHostRecord(config_, {.peer = peer_port,
                                 .api = server_->GetPort(),
                                 .metrics = metrics_ ? metrics_->GetPort() : uint16_t{0}});
  if (!record.ok()) return record.status();
  CUTOVER_RETURN_IF_ERROR(CheckLocalConfiguration(config_, *record));
  CUTOVER_RETURN_IF_ERROR(credentials_.SetApiAddress(config_, record->api_address()));
  CUTOVER_RETURN_IF_ERROR(WaitForDirectory(loop_, *etcd_));
  CUTOVER_RETURN_IF_ERROR(CheckFleetCompatibility(loop_, *store_client_, config_, *record));
  return Assign(session_, RegisterHost(loop_, *store_client_, *record, local_incarnations_, [this] {
                  is_fenced_ = true;
                  loop_.Stop();
                }));
}

absl::Status RealDaemon::StartHost(BoundEndpoint endpoint) {
  CUTOVER_RETURN_IF_ERROR(
      Assign(transport_,
             Transport::Create(loop_, std::move(endpoint), session_->GetSelf(),
                               {.credentials = credentials_.GetHostStore(),
                                .faults = hooks_.link_faults,
                                .memory = memory_account_.get(),
                                .channel_protocol = config_.channel_protocol,
                                .process = session_->GetView().record.process().SerializeAsString(),
                                .page_dscp = config_.page_dscp})));
  PageTransport& pages = transport_->GetPageTransport();
  pages.SetBandwidthLimit(config_.migration.bytes_per_second);
  DrainEnvironment drain_environment = {loop_.GetTimers(), *store_client_, GetUnixMilliseconds,
                                        [this](const HostProbe& probe, ProbeCallback done) {
                                          host_->ProbeHost(probe, std::move(done));
                                        }};
  drain_environment.requester = session_->GetSelf();
  drain_client_ = DrainClient::Create(drain_environment, kDrainCallTimeout);
  drain_agent_ = DrainAgent::Create(
      session_->GetView().record,
      {.bandwidth_bytes_per_second = config_.migration.bytes_per_second,
       .set_bandwidth_limit = [&pages](uint64_t limit) { pages.SetBandwidthLimit(limit); },
       .on_drained = [this] { drain_client_->RecordResults(config_.name, [] {}); },
       .processor_features = ReadProcessorFeatures(),
       .measure_admissible_bytes =
           std::bind_front(&HostMemoryAccount::MeasureAdmissibleBytes, memory_account_),
       .get_max_native_guest_count = GetMaxNativeGuestCount,
       .get_max_native_guest_bytes = GetMaxNativeGuestBytes,
       .get_max_vm_count = std::bind_front(&HostMemoryAccount::GetMaxGuestCount, memory_account_)},
      drain_environment);

  HostOptions options;
  options.migration.compression = config_.migration.compression;
  options.migration.cut_mode = config_.migration.cut_mode;
  if (hooks_.adjust_host_options) hooks_.adjust_host_options(options);
  host_ = Host::Create(session_->GetSelf(), options,
                       {.timers = loop_.GetTimers(),
                        .network = transport_->GetNetwork(),
                        .pages = pages,
                        .directory = session_->GetVmDirectory(),
                        .allocator = *allocator_,
                        .admission = *drain_agent_,
                        .observer = *this,
                        .program = hooks_.program,
                        .native = &native_platform_,
                        .memory = *memory_account_});

  // The agent's first write needs the host's record, which a restore may already have erased.
  host_report_ = session_->EnableReports(
      *host_, std::bind_front(&Transport::FindPeerProcess, transport_.get()));
  bool is_ready = false;
  drain_agent_->Start(*host_, [&is_ready] { is_ready = true; });
  while (!is_ready && !loop_.IsStopped()) loop_.WaitAndDispatch(kNever);
  if (is_fenced_) return absl::FailedPreconditionError("the host was fenced while it started");
  if (!is_ready) return absl::CancelledError("stopped before the host was ready");
  return absl::OkStatus();
}

void RealDaemon::StartServices() {
  const DaemonContext context = {loop_,          *host_,           *drain_agent_,   *session_,
                                 *store_client_, native_platform_, *memory_account_};
  challenge_watch_ = AnswerChallenges(*store_client_, session_->GetSelf());
  shutdown_drain_ = std::make_unique<ShutdownDrain>(
      context, *drain_client_, [this] { return rollout_service_->IsWaitingForCommand(); },
      [this] { loop_.Stop(); });
  api_ = std::make_unique<Api>(*server_, context, *etcd_, control_thread_,
                               credentials_.GetHostStore());
  rollout_service_ = std::make_unique<RolloutService>(
      context, control_thread_, api_->GetControlEnvironment(), config_.maintenance, initial_cores_);
  rollout_service_->AddMethods(*server_);
  if (metrics_ != nullptr)
    metrics_->Start(context, *etcd_, credentials_.GetHostStore(), *rollout_service_);
  stall_logger_.emplace(loop_.GetTimers(), *host_);
  control_thread_.Start();
}

absl::Status RealDaemon::AnnounceReadiness() const {
  const records::HostRecord& record = session_->GetView().record;
  const nlohmann::ordered_json description = {
      {"name", config_.name},
      {"incarnation", record.ref().incarnation()},
      {"pid", record.process().pid()},
      {"peer_address", record.ref().address()},
      {"api_address", record.api_address()},
      {"metrics_url", record.metrics_url()},
  };
  LogEvent(spdlog::level::info, "serving", description);
  if (config_.ready_file.empty()) return absl::OkStatus();
  return WriteFileAtomically(config_.ready_file, description.dump() + "\n");
}

absl::Status RealDaemon::Run() {
  transport_->SetReceiver(host_.get());
  server_->Start();
  CUTOVER_RETURN_IF_ERROR(AnnounceReadiness());
  RunHostLoop(loop_, *host_, loop_core_, config_.polls_between_batches, [this] {
    is_fenced_ = is_fenced_ || CheckOwnFence(*etcd_, *session_);
    return is_fenced_;
  });
  if (session_->HasReleasedName()) return ReleaseName(*etcd_, session_->GetSelf());
  if (!is_fenced_) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("incarnation {} of this host is fenced, so it stops and drops its {} VMs",
                  session_->GetSelf().incarnation, host_->ListVms().size()));
}

void RealDaemon::OnMigrationEvent(const MigrationEvent& event) {
  observer_.OnMigrationEvent(event);
  memory_reserve_.PostponeRefill();
  if (event.phase == MigrationPhase::kStarted && api_ != nullptr) api_->OnMigrationStarted(event);
}

void RealDaemon::OnAttemptMeasured(const v1::AttemptSummary& summary) {
  observer_.OnAttemptMeasured(summary);
  if (metrics_ != nullptr) metrics_->RecordAttempt(summary);
  delayed_logs_.Schedule(kAttemptLogDelay, [summary] { LogAttempt(summary); });
}

}  // namespace

absl::StatusOr<std::unique_ptr<Daemon>> Daemon::Create(EventLoop& loop, const DaemonConfig& config,
                                                       const DaemonHooks& hooks) {
  if (config.loop_cores.has_value()) CUTOVER_RETURN_IF_ERROR(ValidateLoopCores(*config.loop_cores));
  ConfigureHeap();
  auto daemon = std::make_unique<RealDaemon>(loop, config, hooks);
  CUTOVER_RETURN_IF_ERROR(daemon->Start());
  return daemon;
}

}  // namespace cutover
