#include "host/host.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "directory/records/names.h"
#include "directory/records/vm_attributes.h"
#include "host/host_prober.h"
#include "host/local_peers.h"
#include "host/vm_prober.h"
#include "migration/migrator.h"
#include "vm/start_waiter.h"

namespace cutover {
namespace {

// Same-host operations are issued, applied and completed in alternate steps.
constexpr int kStepsPerPoll = 3;
constexpr Duration kAttemptRecordPollInterval = 5ms;

// The names come first, since the other errors quote them and must fit a REJECT.
absl::Status ValidateSpec(const v1::VmSpec& spec, bool has_program) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", spec.name()));
  CUTOVER_RETURN_IF_ERROR(ValidateAttributes(spec));
  if (!spec.pool().empty()) CUTOVER_RETURN_IF_ERROR(ValidateName("pool", spec.pool()));
  if (spec.id() == 0) return absl::InvalidArgumentError("spec.id must not be 0");
  if (spec.memory_bytes() == 0 || spec.memory_bytes() % kPageSize != 0 ||
      spec.memory_bytes() > kMaxVmMemoryBytes) {
    return absl::InvalidArgumentError(
        fmt::format("a memory size of {} bytes is not a multiple of {} between that and {}",
                    spec.memory_bytes(), kPageSize, FormatSize(kMaxVmMemoryBytes)));
  }
  if (spec.has_program() && !has_program) {
    return absl::FailedPreconditionError(
        fmt::format("{} runs a built-in program, which this host does not have", spec.name()));
  }
  return absl::OkStatus();
}

LocalVm DescribeIncoming(const IncomingMigration& incoming) {
  const Attempt& attempt = incoming.GetAttempt();
  const std::string vote_reason = incoming.GetVoteWaitReason();
  return {.spec = &attempt.GetSpec(),
          .residency = Residency::kIncoming,
          .epoch = attempt.GetId().epoch,
          .wait_reason =
              vote_reason.empty() ? "arriving from " + attempt.GetSource().name : vote_reason,
          .source = attempt.GetSource().name,
          .is_ready = incoming.IsReady(),
          .is_source_paused = incoming.IsPaused()};
}

class ComposedHost final : public Host, private RouterDelegate {
 public:
  ComposedHost(HostRef self, const HostOptions& options, const HostEnvironment& environment)
      : self_(std::move(self)),
        environment_(environment),
        native_pages_(environment.native != nullptr
                          ? environment.native->WrapPageTransport(environment.pages)
                          : nullptr),
        pages_(native_pages_ != nullptr ? *native_pages_ : environment.pages),
        channel_context_{environment.timers, counters_,
                         send_latency_,      options.channel,
                         options.mutation,   IsOneSided(options.migration.cut_mode),
                         environment.memory},
        router_(channel_context_, environment.network, environment.directory, self_, *this),
        vms_(router_, {environment.program, environment.native, options.hypervisor_delays},
             [this](const Vm& vm) { ReportVcpu(vm); }),
        scheduler_(channel_context_, pages_, router_.GetLinks(), options.migration),
        introducer_(environment.timers, router_.GetLinks(), pages_, options.migration),
        migration_context_{self_,
                           options.migration,
                           options.mutation,
                           environment.timers,
                           counters_,
                           router_,
                           vms_,
                           environment.directory,
                           pages_,
                           scheduler_,
                           introducer_,
                           environment.observer},
        migrator_(migration_context_,
                  [this](const v1::VmSpec& spec) { return Reserve(spec, nullptr); }),
        deferred_timer_(environment.timers, [this] {
          for (const auto& task : std::exchange(deferred_, {})) task();
        }) {}

  void PrefetchFor(std::span<const ReceivedPacket> packets) override {
    router_.PrefetchFor(packets);
  }

  void OnPacket(const HostRef& from, ByteSpan packet) override {
    router_.OnPacket(from, packet);
    migrator_.OnPacket();
  }

  bool Poll() override {
    for (int step = 0; step < kStepsPerPoll && HasWork(); ++step) {
      router_.DeliverLocalPackets();
      vms_.RunSlices();
    }
    return HasWork();
  }

  void Flush(FlushScope scope) override {
    if (scope == FlushScope::kAll) {
      router_.GetLinks().FlushAll();
    } else {
      router_.GetLinks().FlushUrgent();
    }
  }

  bool HasUnsentFrames() const override { return router_.GetLinks().HasUnsentFrames(); }
  Duration GetTypicalRoundTrip() const override { return router_.GetLinks().GetTypicalRoundTrip(); }
  uint32_t GetActiveLinkCount() const override { return router_.GetLinks().GetActiveCount(); }
  void AddLoadSample(double utilization) override { router_.GetLinks().AddLoadSample(utilization); }
  TimePoint GetReplyPollEnd() const override { return migration_context_.reply_poll_end; }

  void CreateVm(const v1::VmSpec& spec, std::shared_ptr<GuestMemory> image,
                StatusCallback done) override {
    const VmId id{spec.id()};
    absl::StatusOr<std::shared_ptr<GuestMemory>> memory = Reserve(spec, std::move(image));
    if (memory.ok() && (vms_.Find(id) != nullptr || migrator_.FindReceiving(id) != nullptr)) {
      memory = absl::AlreadyExistsError(fmt::format("VM id {:016x} is in use", spec.id()));
    }
    if (!memory.ok()) {
      Defer([done = std::move(done), status = memory.status()] { done(status); });
      return;
    }
    // It takes its memory from now on, and runs once it is recorded.
    Vm& vm = vms_.Add(std::make_unique<Vm>(vms_, spec, *std::move(memory)));
    if (!spec.has_native()) return RecordVm(vm, std::move(done));
    changes_[id] = std::make_shared<StartWaiter>(
        environment_.timers, vm.GetHypervisor(),
        [this, &vm, done = std::move(done)](const absl::Status& status) {
          status.ok() ? RecordVm(vm, done) : FinishCreation(vm, status, done);
        });
  }

  void DestroyVm(VmId id, StatusCallback done) override {
    if (const absl::Status status = CheckResident(id); !status.ok()) {
      Defer([done = std::move(done), status] { done(status); });
      return;
    }
    RecordDestruction(id, std::move(done));
  }

  // A request that records an earlier attempt claims the VM, so it must not outlive it.
  void RecordDestruction(VmId id, StatusCallback done) {
    if (migrator_.HasUnrecordedAttempt({id, UINT64_MAX})) {
      const auto timer = std::make_shared<Timer>(environment_.timers, [this, id, done] {
        const auto finished = changes_.extract(id);
        RecordDestruction(id, done);
      });
      timer->StartAfter(kAttemptRecordPollInterval);
      changes_[id] = timer;
      return;
    }
    const TransitionRequest request{.transition = Transition::kDestroy,
                                    .attempt = {id, vms_.Find(id)->GetEpoch()},
                                    .spec = vms_.Find(id)->GetSpec()};
    destructions_[id] = request;
    changes_[id] = environment_.directory.Apply(
        request, [this, id, done = std::move(done)](const VmView& view) {
          const auto finished = changes_.extract(id);
          destructions_.erase(id);
          if (view.record.state() != records::VmRecord::DESTROYED) {
            done(absl::FailedPreconditionError("the VM's record does not allow its destruction"));
            return;
          }
          vms_.Find(id)->Seal();
          migrator_.AnnounceDestruction(*vms_.Find(id));
          vms_.Remove(id);
          router_.GetRoutes().MarkGone(id);
          done(absl::OkStatus());
        });
  }

  RequestHandle UpdateVm(const v1::VmSpec& spec, StatusCallback done) override {
    const VmId id{spec.id()};
    if (!IsRunning(id)) {
      Defer([done = std::move(done)] { done(absl::UnavailableError("the VM does not run here")); });
      return nullptr;
    }
    Vm& vm = *vms_.Find(id);
    vm.UpdateSpec(spec);
    return environment_.directory.Apply(
        {.transition = Transition::kUpdateSpec, .attempt = {id, 0}, .spec = vm.GetSpec()},
        [revision = vm.GetSpec().revision(), done = std::move(done)](const VmView& view) {
          done(view.record.spec().revision() >= revision
                   ? absl::OkStatus()
                   : absl::UnavailableError("the directory has not recorded the update"));
        });
  }

  absl::StatusOr<Vm*> FindVmForApi(VmId id) {
    Vm* vm = vms_.Find(id);
    if (IncomingMigration* incoming = migrator_.FindReceiving(id);
        incoming != nullptr && incoming->IsReady()) {
      vm = &incoming->GetVm();
    }
    if (vm == nullptr) return absl::UnavailableError("the VM is not on this host");
    // The API's calls would take the program's notifications, and unmap what it has mapped.
    if (vm->GetSpec().has_native()) {
      return absl::FailedPreconditionError("the VM runs an image, so the API cannot act for it");
    }
    // Only a slice removes calls, so a VM that runs none must not take them without bound.
    if (!vm->CanServeCalls() && vm->GetSessions().IsFull()) {
      return absl::UnavailableError("the VM is in a handoff, and its call queue is full");
    }
    return vm;
  }

  void CallGuest(VmId id, const v1::GuestCall& call, VmId remote, GuestCallback done,
                 std::function<bool()> is_abandoned) override {
    const absl::StatusOr<Vm*> vm = FindVmForApi(id);
    if (!vm.ok()) return Defer([done = std::move(done), status = vm.status()] { done(status); });
    (*vm)->Call(call, remote, std::move(done), std::move(is_abandoned));
  }

  void AddGuestStream(VmId id, std::shared_ptr<GuestStream> stream) override {
    const absl::StatusOr<Vm*> vm = FindVmForApi(id);
    if (!vm.ok()) return stream->End(vm.status());
    (*vm)->AddStream(std::move(stream));
  }

  std::optional<VmId> FindVmByName(const std::string& name) const override {
    for (const auto& [id, vm] : vms_.GetAll()) {
      if (vm->GetSpec().name() == name && vm->GetEpoch() > 0) return id;
    }
    for (const auto& [id, vm] : vms_.GetAll()) {
      if (const std::optional<VmId> peer = vm->GetSessions().FindPeer(name)) return peer;
    }
    return std::nullopt;
  }

  void ProbeVm(VmId vm, std::function<void(bool)> done) override {
    vm_prober_.StartProbe(vm, std::move(done));
  }

  std::string GetVmName(VmId id) const override {
    if (const Vm* vm = vms_.Find(id)) return vm->GetSpec().name();
    for (const auto& [other_id, vm] : vms_.GetAll()) {
      if (const std::string* name = vm->GetSessions().FindPeerName(id)) return *name;
    }
    return fmt::format("{:016x}", static_cast<uint64_t>(id));
  }

  std::optional<std::string> FindOwner(VmId id) const override {
    if (const Vm* vm = vms_.Find(id); vm != nullptr && !vm->GetEndpoint().IsClosed()) {
      return self_.name;
    }
    const Route* route = router_.GetRoutes().Find(id);
    if (route == nullptr || route->link == nullptr) return std::nullopt;
    return route->link->GetHost().name;
  }

  void OfferView(const VmView& view) override {
    if (!view.IsGone()) router_.GetRoutes().Update(view);
  }

  void AddRouteHint(VmId vm, const HostRef& host) override {
    router_.GetRoutes().Update(vm, 1, host);
  }

  void SignalVm(VmId id, Cookie value) override {
    if (Vm* vm = vms_.Find(id); vm != nullptr && !vm->GetEndpoint().IsClosed()) {
      vm->Signal(value);
      return;
    }
    const Route* route = router_.GetRoutes().Find(id);
    if (route == nullptr || route->link == nullptr) return;
    wire::Control control;
    control.mutable_signal()->set_vm(static_cast<uint64_t>(id));
    control.mutable_signal()->set_first(value[0]);
    control.mutable_signal()->set_second(value[1]);
    route->link->SendControl(control, Urgency::kUrgent);
  }

  const Domain* FindOpenDomain(VmId id) const override {
    const Vm* vm = vms_.Find(id);
    return vm != nullptr && vm->GetEndpoint().IsOpen() ? &vm->GetDomain() : nullptr;
  }

  std::optional<VmInspection> InspectVm(VmId id) const override {
    if (FindOpenDomain(id) == nullptr) return std::nullopt;
    const Vm* vm = vms_.Find(id);
    const Domain& domain = vm->GetDomain();
    VmInspection inspection{.memory = domain.GetMemory().GetMemory(),
                            .registers = vm->GetHypervisor().GetProgramRegisters(),
                            .epoch = vm->GetEpoch(),
                            .unfinished_call_count = domain.CountUnfinishedCalls(),
                            .grants = domain.GetGrants().CopyEntries(),
                            .mappings = domain.GetMappings().CopyEntries()};
    for (PortNumber port = 0; port < domain.GetPorts().GetSize(); ++port) {
      inspection.ports.push_back(domain.GetPorts().GetStatus(port));
    }
    return inspection;
  }

  uint32_t CountBusyGuests() const override {
    return std::ranges::count_if(
        vms_.GetAll(), [](const auto& entry) { return entry.second->GetHypervisor().IsBusy(); });
  }

  std::optional<v1::GuestExit> GetGuestExit(VmId id) const override {
    const Vm* vm = vms_.Find(id);
    if (vm == nullptr || !vm->GetEndpoint().IsOpen()) return std::nullopt;
    return vm->GetHypervisor().GetExit();
  }

  const HostRef& GetSelf() const override { return self_; }
  const Counters& GetCounters() const override { return counters_; }
  const Histogram& GetSendLatency() const override { return send_latency_; }
  std::vector<UnacknowledgedSend> ListOldestSends() const override {
    return router_.GetTimeoutMonitor().ListOldestSends();
  }
  size_t GetLinkCount() const override { return router_.GetLinks().GetRemoteCount(); }

  std::vector<LocalVm> ListVms() const override {
    std::vector<LocalVm> list;
    for (const auto& [id, vm] : vms_.GetAll()) list.push_back(DescribeVm(*vm));
    for (const auto& [id, incoming] : migrator_.GetIncoming()) {
      if (incoming->IsReceiving()) list.push_back(DescribeIncoming(*incoming));
    }
    std::ranges::sort(list, {}, [](const LocalVm& vm) { return vm.spec->id(); });
    return list;
  }

  std::vector<VmId> ListCopies() const override {
    std::vector<VmId> vms;
    for (const auto& [id, vm] : vms_.GetAll()) vms.push_back(id);
    for (const auto& [id, incoming] : migrator_.GetIncoming()) {
      if (incoming->IsReady()) vms.push_back(id.vm);
    }
    return vms;
  }

  std::optional<TransitionRequest> GetClaim(VmId id) const override {
    // The destruction may have applied before a restore, and another VM may have the name since.
    if (const auto entry = destructions_.find(id); entry != destructions_.end()) {
      return entry->second;
    }
    if (std::optional<TransitionRequest> claim = migrator_.GetClaim(id)) return claim;
    const Vm* vm = vms_.Find(id);
    if (vm == nullptr) return std::nullopt;
    return TransitionRequest{
        .transition = vm->GetEpoch() == 0 ? Transition::kNone : Transition::kClaimOwnership,
        .attempt = {id, vm->GetEpoch()},
        .spec = vm->GetSpec()};
  }

  std::vector<HostRef> ListPeerHosts() const override {
    return router_.GetLinks().ListRemoteHosts();
  }

  void RevertPeerHost(const HostRef& host) override { router_.GetLinks().RevertLink(host); }

  void StopDuplicate(VmId id, const VmView& view) override {
    // An attempt or a destruction has a pointer to the VM. The next check finds it again.
    if (!CheckResident(id).ok()) return;
    counters_.Add(Counter::kDuplicatesStopped);
    vms_.Remove(id);
    router_.GetRoutes().Update(view);
  }

  std::optional<LocalVm> FindVm(VmId id) const override {
    if (const Vm* vm = vms_.Find(id)) return DescribeVm(*vm);
    const IncomingMigration* incoming = migrator_.FindReceiving(id);
    if (incoming == nullptr) return std::nullopt;
    return DescribeIncoming(*incoming);
  }

  uint64_t GetUsedBytes() const override {
    uint64_t size_bytes = vms_.GetMemoryBytes();
    for (const auto& [id, incoming] : migrator_.GetIncoming()) {
      if (incoming->IsReceiving()) size_bytes += incoming->GetAttempt().GetSpec().memory_bytes();
    }
    return size_bytes;
  }

  PeerTraffic CountPeerTraffic(VmId id) const override {
    PeerTraffic traffic;
    const Vm* vm = vms_.Find(id);
    if (vm == nullptr) return traffic;
    for (const auto& stream : vm->GetEndpoint().GetStreams()) {
      const Link* link = stream->GetRoute().link;
      if (link == nullptr || link->IsLocal()) continue;
      traffic[link->GetHost().id] += stream->GetLog().GetLastAppended() + stream->GetApplied();
    }
    return traffic;
  }

  LocalPeerList ListLocalPeers() const override { return FindLocalPeers(vms_); }

  bool IsEmpty() const override { return vms_.GetAll().empty() && migrator_.IsIdle(); }
  std::string GetWitnessHoldReason() const override { return migrator_.GetWitnessHoldReason(); }

  void SetWitnessStatus(bool is_cordoned, std::optional<uint32_t> rack) override {
    migration_context_.witness_status.set_is_cordoned(is_cordoned);
    if (rack) migration_context_.witness_status.set_rack(*rack);
  }

  void ProbeHost(const HostProbe& probe, ProbeCallback done) override {
    prober_.StartProbe(probe, std::move(done));
  }

  void SendSchedulerMessage(const HostRef& receiver, std::string message) override {
    wire::Control control;
    control.set_scheduler_message(std::move(message));
    router_.GetLinks().GetLink(receiver).SendControl(control, Urgency::kBatched);
  }

  void SetSchedulerMessageCallback(MessageCallback on_message) override {
    on_scheduler_message_ = std::move(on_message);
  }

  absl::Status StartMigration(VmId vm, const HostRef& destination, const MigrationRequest& request,
                              MigrationCallback done) override {
    CUTOVER_RETURN_IF_ERROR(CheckResident(vm));
    if (destination.id == self_.id) {
      return absl::InvalidArgumentError(fmt::format("the VM is already on {}", self_.name));
    }
    migrator_.Start(*vms_.Find(vm), destination, request, std::move(done));
    return absl::OkStatus();
  }

  void CancelMigration(VmId vm) override {
    if (OutgoingMigration* outgoing = migrator_.FindOutgoing(vm)) outgoing->Cancel();
  }

  void RejectIncomingCopies(const std::string& reason) override {
    for (const auto& [id, incoming] : migrator_.GetIncoming()) {
      if (!incoming->IsReady()) incoming->Reject(reason);
    }
  }

  void RejectPausedCopies(const std::string& reason) override {
    for (const auto& [id, incoming] : migrator_.GetIncoming()) {
      if (incoming->IsPaused()) incoming->Reject(reason);
    }
  }

  void SetRequiredPageRate(double rate) override { scheduler_.SetRequiredRate(rate); }
  void SetPageWeight(double weight) override { scheduler_.SetWeight(weight); }
  uint64_t GetSentPageBytes() const override { return scheduler_.GetSentBytes(); }
  double GetCompressedFraction() const override { return scheduler_.GetCompressedFraction(); }
  void SetMigrationsUrgent(bool is_urgent) override { migration_context_.is_urgent = is_urgent; }

  void SetMigrationsSuspended(bool is_suspended) override {
    migration_context_.is_suspended = is_suspended;
    scheduler_.Dispatch();
  }

 private:
  void RecordVm(Vm& vm, StatusCallback done) {
    changes_[vm.GetId()] = environment_.directory.CreateVm(
        vm.GetSpec(), [this, &vm, done = std::move(done)](const absl::Status& status) {
          FinishCreation(vm, status, done);
        });
  }

  void FinishCreation(Vm& vm, const absl::Status& status, const StatusCallback& done) {
    const auto finished = changes_.extract(vm.GetId());
    if (status.ok()) {
      vm.Run(1);
    } else {
      vms_.Remove(vm.GetId());
    }
    done(status);
  }

  bool LogFrame(const Link& from, VmId receiver, ByteSpan body) override {
    IncomingMigration* incoming = migrator_.FindReceiving(receiver);
    if (incoming != nullptr) incoming->LogFrame(from.GetHost(), body);
    return incoming != nullptr;
  }

  void OnControl(Link& from, const wire::Control& control) override {
    if (prober_.OnControl(control) || vm_prober_.OnControl(from, control)) return;
    if (control.has_scheduler_message()) {
      if (on_scheduler_message_) on_scheduler_message_(from.GetHost(), control.scheduler_message());
    } else if (!control.has_signal()) {
      migrator_.OnControl(from, control);
    } else if (Vm* vm = vms_.Find(VmId{control.signal().vm()})) {
      vm->Signal({control.signal().first(), control.signal().second()});
    }
  }

  bool HasWork() const { return vms_.HasRunnableVcpus() || router_.GetLinks().HasLocalPackets(); }

  void ReportVcpu(const Vm& vm) const {
    if (vm.IsPaused()) {
      environment_.observer.OnVcpuStopped(vm.GetId(), vm.GetEpoch());
    } else {
      environment_.observer.OnVcpuStarted(vm.GetId(), vm.GetEpoch());
    }
  }

  absl::StatusOr<std::shared_ptr<GuestMemory>> Reserve(const v1::VmSpec& spec,
                                                       std::shared_ptr<GuestMemory> image) const {
    CUTOVER_RETURN_IF_ERROR(ValidateSpec(spec, vms_.HasProgram()));
    CUTOVER_RETURN_IF_ERROR(environment_.admission.Admit(spec));
    if (spec.has_native() && environment_.native == nullptr) {
      return absl::FailedPreconditionError(fmt::format("{} cannot run native guests", self_.name));
    }
    if (image == nullptr && spec.has_native()) return environment_.native->AllocateMemory(spec);
    if (image == nullptr) return environment_.allocator.Allocate(spec.memory_bytes());
    CUTOVER_CHECK(image->GetSizeBytes() == spec.memory_bytes());
    return image;
  }

  // False while the directory may already have recorded the VM's destruction.
  bool IsRunning(VmId id) const {
    const Vm* vm = vms_.Find(id);
    return vm != nullptr && vm->GetEndpoint().IsOpen() && !changes_.contains(id);
  }

  absl::Status CheckResident(VmId id) const {
    const Vm* vm = vms_.Find(id);
    if (vm == nullptr) return absl::NotFoundError(fmt::format("the VM is not on {}", self_.name));
    if (changes_.contains(id)) {
      return absl::FailedPreconditionError("the VM is being created or destroyed");
    }
    if (migrator_.FindOutgoing(id) != nullptr || !vm->GetEndpoint().IsOpen()) {
      return absl::FailedPreconditionError("the VM is migrating");
    }
    return absl::OkStatus();
  }

  std::string GetGateWaitReason(AttemptId attempt) const {
    const auto found = migrator_.GetIncoming().find(attempt);
    const std::string reason =
        found == migrator_.GetIncoming().end() ? "" : found->second->GetVoteWaitReason();
    return "gated, " + (reason.empty()
                            ? "waiting for the source or the directory to confirm the handoff"
                            : reason);
  }

  LocalVm DescribeVm(const Vm& vm) const {
    LocalVm entry{.spec = &vm.GetSpec(), .residency = Residency::kResident, .epoch = vm.GetEpoch()};
    entry.memory = vm.GetDomain().GetMemory().GetMemory().get();
    if (const OutgoingMigration* outgoing = migrator_.FindOutgoing(vm.GetId())) {
      entry.residency = outgoing->IsSealed() ? Residency::kSealed : Residency::kOutgoing;
      entry.destination = outgoing->GetAttempt().GetDestination().name;
      entry.remaining_bytes = outgoing->GetRemainingBytes();
      entry.page_bytes_per_second = outgoing->GetAttempt().GetPageRate();
      entry.dirty_bytes_per_second = outgoing->GetDirtyRate();
      entry.dirty_limit_bytes_per_second = outgoing->GetDirtyRateLimit();
      entry.is_sending_hot_pages = outgoing->IsSendingHotPages();
      entry.bottleneck = scheduler_.GetRecentBottleneck(outgoing->GetAttempt().GetId());
      entry.wait_reason = outgoing->GetWaitReason();
      entry.is_blocked = outgoing->IsBlocked();
    } else if (changes_.contains(vm.GetId())) {
      entry.residency = Residency::kIncoming;
      entry.wait_reason = "waiting for the directory to record its creation or destruction";
    } else if (!vm.GetEndpoint().IsOpen()) {
      entry.residency = Residency::kIncoming;
      entry.wait_reason = GetGateWaitReason({vm.GetId(), vm.GetEpoch()});
    } else if (migrator_.HasUnrecordedAttempt({vm.GetId(), vm.GetEpoch() + 1})) {
      entry.residency = Residency::kSettling;
      entry.wait_reason = "waiting for the directory to record the last attempt";
    }
    return entry;
  }

  void Defer(std::function<void()> task) {
    deferred_.push_back(std::move(task));
    if (!deferred_timer_.IsActive()) deferred_timer_.StartAfter(Duration::zero());
  }

  HostRef self_;
  HostEnvironment environment_;
  std::unique_ptr<PageTransport> native_pages_;
  PageTransport& pages_;
  Counters counters_;
  Histogram send_latency_;
  ChannelContext channel_context_;
  Router router_;
  VmSet vms_;
  EgressScheduler scheduler_;
  PeerIntroducer introducer_;
  MigrationContext migration_context_;
  Migrator migrator_;
  HostProber prober_{environment_.timers, router_.GetLinks()};
  VmProber vm_prober_{router_, [this](VmId id) { return IsRunning(id); }};
  MessageCallback on_scheduler_message_;
  // The kDestroy requests that have been sent to the directory and have no result yet.
  std::map<VmId, TransitionRequest> destructions_;
  // The VMs whose creation or destruction is being recorded.
  std::map<VmId, RequestHandle> changes_;
  std::vector<std::function<void()>> deferred_;
  Timer deferred_timer_;
};

}  // namespace

std::unique_ptr<Host> Host::Create(HostRef self, const HostOptions& options,
                                   const HostEnvironment& environment) {
  return std::make_unique<ComposedHost>(std::move(self), options, environment);
}

}  // namespace cutover
