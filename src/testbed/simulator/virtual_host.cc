#include "simulator/virtual_host.h"

#include <algorithm>

#include "base/check.h"
#include "channel/load_monitor.h"

namespace cutover::simulator {
namespace {

constexpr int kMaxPollsPerTurn = 64;
// Virtual time starts at this Unix time.
constexpr Duration kUnixTimeOffset = 1'700'000'000s;
constexpr std::string_view kVersion = "0.0.0";
constexpr Duration kRegistrationRetryInterval = 250ms;

// A record that a peer has restored from the host's reference names no process.
bool IsProvedDead(const records::HostRecord& predecessor) { return predecessor.has_process(); }

records::HostRecord CreateHostRecord(const VirtualHostOptions& options, uint64_t incarnation) {
  records::HostRecord record;
  *record.mutable_ref() = HostRef::Create(options.name, incarnation, options.name + ":1").ToProto();
  if (options.rack) record.set_rack(*options.rack);
  record.set_pool(options.pool);
  record.set_version(std::string(kVersion));
  record.set_memory_bytes(options.capacity_bytes);
  return record;
}

// A world's first generation starts open, as that of a cluster on loopback.
std::unique_ptr<AttachedStore> CreateAttachedStore(const VirtualHostOptions& options,
                                                   VirtualStore& store, Process& process,
                                                   bool is_first_incarnation) {
  AttachmentOptions attachment{.host_name = options.name, .mutation = options.core.mutation};
  if (is_first_incarnation) {
    attachment.is_cold_start = [](const std::vector<HostView>& hosts) { return hosts.empty(); };
  }
  return std::make_unique<AttachedStore>(store, store.CreateContinuityStream(), process.GetTimers(),
                                         process.GetMachine().random.DrawBits(),
                                         std::move(attachment));
}

}  // namespace

// A host that is killed within an event runs on to the end of it. These keep the extension from
// seeing that part.
class VirtualHost::Adapters final : public MigrationObserver,
                                    public GuestProgram,
                                    public Admission,
                                    public MemoryAllocator,
                                    public MemoryAccount {
 public:
  explicit Adapters(VirtualHost& host)
      : host_(host),
        observer_(host.extension_->GetObserver()),
        program_(host.extension_->GetProgram()) {}

  GuestProgram* GetProgram() { return program_ == nullptr ? nullptr : this; }
  bool WatchesPorts() const override { return program_->WatchesPorts(); }

  void OnMigrationEvent(const MigrationEvent& event) override {
    if (!host_.IsDead()) observer_.OnMigrationEvent(event);
  }
  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    if (!host_.IsDead()) observer_.OnAttemptEnded(summary);
  }
  void OnVcpuStarted(VmId vm, Epoch epoch) override {
    if (!host_.IsDead()) observer_.OnVcpuStarted(vm, epoch);
  }
  void OnVcpuStopped(VmId vm, Epoch epoch) override {
    if (!host_.IsDead()) observer_.OnVcpuStopped(vm, epoch);
  }

  void OnTimer(Vcpu& vcpu) override {
    if (!host_.IsDead()) program_->OnTimer(vcpu);
  }
  void OnInterrupt(Vcpu& vcpu) override {
    if (!host_.IsDead()) program_->OnInterrupt(vcpu);
  }
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    if (!host_.IsDead()) program_->OnCompletions(vcpu, completions);
  }
  void OnWritable(Vcpu& vcpu) override {
    if (!host_.IsDead()) program_->OnWritable(vcpu);
  }
  void OnSignal(Vcpu& vcpu, Cookie value) override {
    if (!host_.IsDead()) program_->OnSignal(vcpu, value);
  }

  absl::Status Admit(const v1::VmSpec& spec) override {
    uint64_t size_bytes = spec.memory_bytes();
    for (const LocalVm& vm : host_.core_->ListVms()) size_bytes += vm.spec->memory_bytes();
    if (size_bytes <= host_.options_.capacity_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError("the VM does not fit the host's capacity");
  }

  absl::StatusOr<std::shared_ptr<GuestMemory>> Allocate(uint64_t size_bytes) override {
    if (host_.is_short_of_memory_)
      return absl::ResourceExhaustedError("the host is short of memory");
    return host_.allocator_.Allocate(size_bytes);
  }

  absl::Status Charge(uint64_t size_bytes, MemoryUse use) override {
    if (!host_.refuses_charge_ || !host_.refuses_charge_(size_bytes, use)) return absl::OkStatus();
    return absl::ResourceExhaustedError("the host is short of memory");
  }
  bool CanAllocate(uint64_t size_bytes) override {
    return Charge(size_bytes, MemoryUse::kEssential).ok();
  }

 private:
  VirtualHost& host_;
  MigrationObserver& observer_;
  GuestProgram* program_;
};

DrainEnvironment CreateDrainEnvironment(Process& process, StoreClient& store, Mutation mutation) {
  const Scheduler& scheduler = process.GetMachine().scheduler;
  return {.timers = process.GetTimers(),
          .store = store,
          .get_unix_ms =
              [&scheduler] { return (scheduler.Now() - kStartTime + kUnixTimeOffset) / 1ms; },
          .mutation = mutation};
}

VirtualHost::VirtualHost(uint32_t index, uint64_t min_incarnation,
                         const VirtualHostOptions& options, Fabric& fabric, Machine& machine,
                         VirtualDirectory& directory, const ExtensionFactory& create_extension)
    : index_(index),
      options_(options),
      fabric_(fabric),
      process_(machine, options.tick),
      network_(fabric, process_),
      pages_(fabric, process_, options.compression_model, options.has_block_hashes),
      store_(fabric, process_, directory),
      extension_(create_extension(*this)),
      adapters_(std::make_unique<Adapters>(*this)),
      attached_store_(options.has_attachment
                          ? CreateAttachedStore(options, store_, process_, min_incarnation == 1)
                          : nullptr),
      store_client_(std::make_unique<StoreClient>(
          attached_store_ ? static_cast<KeyValueStore&>(*attached_store_) : store_,
          process_.GetTimers(), machine.random.DrawBits())),
      registration_guard_(IsProvedDead) {
  pages_.SetBandwidthLimit(options.bandwidth_bytes_per_second);
  process_.Post([this, min_incarnation] { StartSession(min_incarnation); });
}

void VirtualHost::StartSession(uint64_t min_incarnation) {
  records::HostRecord record = CreateHostRecord(options_, min_incarnation);
  record.mutable_process()->set_start_ticks(process_.Now().time_since_epoch().count());
  const auto check_entry = [this](const std::optional<KeyValue>& entry) {
    return registration_guard_.CheckEntry(
        entry, /*local_incarnation=*/0, store_client_->GetStore().GetAttachment(), process_.Now());
  };
  const auto on_registered = [this](const absl::Status& status) {
    if (status.ok()) return StartCore();
    CUTOVER_CHECK(absl::IsFailedPrecondition(status));
    process_.Post([this] { session_->RetryRegistration(); }, kRegistrationRetryInterval);
  };
  HostSessionOptions session{.record = std::move(record),
                             .is_proved_dead = IsProvedDead,
                             .check_entry = check_entry,
                             .mutation = options_.core.mutation,
                             .on_registered = on_registered,
                             .on_fenced = [this] { Kill(); }};
  if (options_.edit_session) options_.edit_session(*this, session);
  session_ = std::make_unique<HostSession>(*store_client_, std::move(session));
}

VirtualHost::~VirtualHost() {
  process_.Kill();
  FreeProduct();
}

void VirtualHost::StartCore() {
  const HostRef self = session_->GetSelf();
  fabric_.Trace(process_.GetMachine(), "registered incarnation {}", self.incarnation);
  Admission* admission = adapters_.get();
  if (options_.has_drain_agent) {
    DrainEnvironment environment =
        CreateDrainEnvironment(process_, *store_client_, options_.core.mutation);
    environment.requester = self;
    drain_agent_ = DrainAgent::Create(session_->GetView().record,
                                      {options_.bandwidth_bytes_per_second,
                                       [this](uint64_t limit) { pages_.SetBandwidthLimit(limit); }},
                                      environment);
    admission = drain_agent_.get();
  }
  core_ = Host::Create(
      self, options_.core,
      {process_.GetTimers(), network_, pages_, session_->GetVmDirectory(), *adapters_, *admission,
       *adapters_, adapters_->GetProgram(), /*native=*/nullptr, *adapters_});
  KeepRequest(session_->EnableReports(*core_));
  if (options_.network_costs) network_.EnableCosts(*options_.network_costs, options_.core.mutation);
  network_.Listen(self, *core_);
  process_.SetTurnHandler([this] { return RunTurn(); });
  if (drain_agent_) {
    drain_agent_->Start(*core_, [this] { BecomeReady(); });
  } else {
    BecomeReady();
  }
}

void VirtualHost::BecomeReady() {
  is_ready_ = true;
  extension_->OnReady();
}

// As the daemon's loop while it batches: only a switchover does not wait for the tick.
TimePoint VirtualHost::RunTurn() {
  const TimePoint packet_time = network_.DeliverPackets();
  TimerQueue& timers = process_.GetTimers();
  if (process_.IsRunning()) timers.FireDueTimers();
  bool has_more_work = true;
  for (int count = 0; has_more_work && count < kMaxPollsPerTurn && process_.IsRunning(); ++count) {
    has_more_work = core_->Poll();
  }
  if (!process_.IsRunning()) return kNever;
  const TimePoint now = process_.Now();
  SampleLoad(now);
  if (now >= next_flush_time_) {
    core_->Flush(FlushScope::kAll);
    next_flush_time_ = process_.RoundUpToTick(now + Duration(1));
  } else {
    core_->Flush(FlushScope::kUrgent);
  }
  if (has_more_work) return now;
  const TimePoint timer_time = timers.GetNextDeadline();
  return std::min({packet_time, process_.RoundUpToTick(timer_time),
                   core_->HasUnsentFrames() ? next_flush_time_ : kNever});
}

void VirtualHost::SampleLoad(TimePoint now) {
  const Duration elapsed = now - sample_time_;
  if (elapsed < LoadMonitor::kSampleInterval) return;
  const Duration busy_time = network_.GetBusyTime();
  core_->AddLoadSample(options_.background_utilization +
                       (ToSeconds(busy_time - sampled_busy_time_) / ToSeconds(elapsed)));
  sample_time_ = now;
  sampled_busy_time_ = busy_time;
}

void VirtualHost::Kill() {
  if (IsDead()) return;
  fabric_.Trace(process_.GetMachine(), "killed");
  process_.Kill();
  process_.GetMachine().scheduler.ScheduleAfter({}, [this] { FreeProduct(); });
}

void VirtualHost::FreeProduct() {
  if (core_) final_counters_ = core_->GetCounters();
  requests_.clear();
  core_.reset();
  extension_.reset();
  drain_agent_.reset();
  session_.reset();
  store_client_.reset();
  attached_store_.reset();
}

}  // namespace cutover::simulator
