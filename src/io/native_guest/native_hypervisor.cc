#include "native_guest/native_hypervisor.h"

#include <sys/auxv.h>
#include <sys/eventfd.h>

#include "memory/thread_start.h"
#include "native_guest/answer_predictor.h"
#include "native_guest/call_executor.h"
#include "native_guest/dirty_tracker.h"
#include "native_guest/image_loader.h"
#include "native_guest/prefault.h"
#include "native_guest/processor_features.h"
#include "system/system_error.h"
#include "vm/in_loop_hypervisor.h"
#include "vm/resource_release.h"
#include "vm/vm_set.h"

namespace cutover {
namespace {

// HWCAP2_FSGSBASE, which only the headers for x86 define.
constexpr uint64_t kFsgsbaseCapability = 2;
// The most that the SDK's unfinished calls to one VM can leave unread.
constexpr uint64_t kMaxUnreadBytesPerPeer = (512 << 10) + (2 * ABI_PAGE_SIZE);

// A guest that makes calls at full speed rings the doorbell again within this time, and would fill
// its queue before a sleeping loop has woken.
constexpr Duration kRefillTime = 50us;
// About what a doorbell and a packet cost the loop, which a wait for an answer saves.
constexpr Duration kAnswerTimeout = 8us;

abi_control& InitializeControl(const SharedMemory& memory, const HypervisorContext& vm) {
  const v1::VmSpec& spec = vm.spec;
  auto& control = *reinterpret_cast<abi_control*>(memory.GetData());
  control.memory_bytes = spec.memory_bytes();
  control.memory_file_offset = GetSharedMemory(vm.domain)->GetFileOffset();
  control.text_address = spec.native().text_address();
  control.text_bytes = spec.native().text_bytes();
  control.system_call_entry = spec.native().system_call_entry();
  control.daemon_pid = getpid();
  control.has_fsgsbase = (getauxval(AT_HWCAP2) & kFsgsbaseCapability) != 0 ? 1 : 0;
  HideOtherProcessorFeatures(spec.native().processor_features(), control);
  return control;
}

class NativeHypervisor final : public Hypervisor, private NativeVcpuListener {
 public:
  NativeHypervisor(NativeContext& context, const HypervisorContext& vm,
                   std::shared_ptr<SharedMemory> control, FileDescriptor doorbell)
      : vm_(vm),
        loop_(context.loop),
        poller_(context.poller),
        host_clock_offset_(context.clock_offset),
        control_(InitializeControl(*control, vm)),
        vcpu_(context, GetSharedMemory(vm.domain), std::move(control), std::move(doorbell), *this),
        queues_(control_.calls, control_.events),
        tracker_(control_, vcpu_, vm.domain.GetMemory()),
        window_(context, control_, vcpu_, vm.domain, vm.owner),
        executor_(context, queues_, window_, vm.domain, vm.owner),
        prefault_timer_(context.loop.GetTimers(),
                        [this, &context] { StartPrefault(context.prefault_thread); }) {
    vcpu_.SetRegisters({CreateBootRegisters(vm.spec.native()), {}});
    vm.domain.GetEndpoint().EnableLogLimitByPacing();
    if (vm.spec.native().abi_version() > 1) vm.domain.GetPorts().EnableChangeReports();
    poller_.Add(this, [this] {
      UpdateDoorbell();
      if (queues_.HasCalls() || queues_.HasEventBacklog()) vm_.owner.Wake();
    });
  }
  NativeHypervisor(const NativeHypervisor&) = delete;
  NativeHypervisor& operator=(const NativeHypervisor&) = delete;
  ~NativeHypervisor() override { poller_.Remove(this); }

  bool IsStarting() const override { return vcpu_.IsStarting(); }

  // A process would run on while its daemon is stopped, and a gated copy may be reclaimed by its
  // source. So the guest starts only past the gate.
  void Run() override {
    if (!vm_.domain.GetEndpoint().IsOpen()) return;
    StoreShared(control_.clock_offset_ns,
                vm_.clock.ToGuestTime(TimePoint(host_clock_offset_)).time_since_epoch().count());
    StoreShared(control_.host_clock_offset_ns, host_clock_offset_.count());
    StoreShared(control_.clock_generation, vm_.domain.GetEndpoint().GetEpoch());
    vcpu_.Run();
  }

  bool Pause() override {
    const bool is_stopped = vcpu_.Pause();
    tracker_.ReleaseWaitingFault();
    return is_stopped;
  }

  void Halt() override { vcpu_.Halt(); }

  void DeliverCompletions(std::span<const Completion> completions, TimePoint /*now*/) override {
    if (vcpu_.GetExit()) return;
    for (const Completion& completion : completions) executor_.PushCompletion(completion);
  }

  void DeliverSignal(Cookie value, TimePoint /*now*/) override {
    if (!vcpu_.GetExit()) queues_.PushEvent({.cookie = {value[0], value[1]}, .kind = ABI_SIGNAL});
  }

  TimePoint RunSlice(TimePoint now) override {
    if (!vm_.domain.GetEndpoint().IsOpen()) return kNever;
    UpdateDoorbell();
    const bool has_calls = queues_.HasCalls();
    const bool is_notified = CanPushPendingPorts();
    if (is_notified) executor_.PushPendingPorts();
    bool has_published = PublishEvents();
    queues_.LimitCalls(has_calls ? GetExtraBacklogBytes() : 0);
    const uint32_t call_head = queues_.GetCallHead();
    if (is_notified && !has_calls) AwaitAnswer(now);
    TimePoint deadline = std::min(tracker_.UpdateThrottle(now), ExecuteCalls(now));
    has_published |= PublishEvents();
    if (CanPushPendingPorts()) deadline = now;
    if (has_calls || has_published) PollWithGuest(now);
    if (queues_.GetCallHead() - call_head >= ABI_DOORBELL_BYTES) {
      loop_.SuggestPollEnd(loop_.Now() + kRefillTime);
    }
    if (has_published && TakeShared(control_.is_guest_waiting) != 0) {
      WakeFutex(control_.is_guest_waiting);
    }
    return deadline;
  }

  bool FenceMappings() override { return window_.FenceMappings(); }
  std::function<void()> PrepareProtection(std::span<const PageIndex> pages) override {
    return tracker_.PrepareProtection(pages);
  }
  void CollectDirtyPages() override { tracker_.CollectDirtyPages(); }

  void ExportEvents(wire::VmState& state) override {
    if (queues_.HasMessages()) queues_.ExportBacklog(*state.mutable_native());
  }
  void ForgetExports() override { queues_.ForgetExports(); }
  bool ImportEvents(const wire::VmState& state) override {
    return !state.has_native() || queues_.ImportBacklog(state.native());
  }

  uint64_t GetEventMemoryBytes() const override { return queues_.GetBacklogMemoryBytes(); }
  uint64_t GetEventGrowthBytes(uint64_t size_bytes) const override {
    return queues_.GetBacklogGrowthBytes(size_bytes);
  }

  uint64_t GetQueuedBytes() const override { return queues_.GetQueuedBytes(); }

  bool IsBusy() const override {
    return queues_.HasMessages() || LoadShared(control_.is_guest_waiting) == 0;
  }

  void Export(wire::VmState& state) const override {
    const NativeRegisters& registers = vcpu_.GetRegisters();
    if (std::ranges::all_of(std::as_bytes(std::span(&registers.extra, 1)),
                            [](std::byte byte) { return byte == std::byte{}; })) {
      AppendRecord(*state.mutable_vcpu(), registers.base);
    } else {
      AppendRecord(*state.mutable_native()->mutable_all_registers(), registers);
    }
    const Duration cpu_time =
        vcpu_.GetProcess() ? vcpu_.GetProcess()->ReadCpuTime() : Duration::zero();
    state.mutable_native()->set_cpu_time_ns(
        static_cast<uint64_t>(LoadShared(control_.cpu_clock_offset_ns)) + cpu_time.count());
    queues_.Export(*state.mutable_native());
    state.mutable_native()->set_uses_connections(executor_.UsesConnections());
    if (vcpu_.GetExit()) *state.mutable_native()->mutable_exit() = *vcpu_.GetExit();
  }

  bool Import(const wire::VmState& state, TimePoint now) override {
    NativeRegisters registers{};
    const bool has_registers =
        ByteReader(AsBytes(state.native().all_registers())).Read(registers) ||
        ByteReader(AsBytes(state.vcpu())).Read(registers.base);
    if (vcpu_.GetExit() || !has_registers || !queues_.Import(state.native())) return false;
    control_.cpu_clock_offset_ns = static_cast<int64_t>(state.native().cpu_time_ns());
    vcpu_.SetRegisters(registers);
    executor_.SetUsesConnections(state.native().uses_connections());
    vm_.clock.Import(state, kNever, now);
    prefault_timer_.StartAfter(kPostHandoffDelay);
    if (state.native().has_exit()) vcpu_.End(state.native().exit());
    return true;
  }

  std::optional<v1::GuestExit> GetExit() const override { return vcpu_.GetExit(); }

 private:
  void OnProcessStarted() override { window_.OnProcessStarted(); }
  void OnProcessLost() override { window_.OnProcessEnded(); }
  bool IsMemoryProtected() const override { return vm_.domain.GetMemory().HasDirtyLog(); }
  void OnDoorbell() override { vm_.owner.Wake(); }
  void OnPaused() override { vm_.owner.OnVcpuStopped(); }

  void OnEnded() override {
    window_.OnProcessEnded();
    vm_.owner.Wake();
  }

  // A call maps pages of one mapping only, so it skips the stack and the code.
  void StartPrefault(LoopThread& thread) {
    if (!StartThreadWithinLimits(thread).ok()) return;
    const v1::NativeImage& image = vm_.spec.native();
    thread.Post([process = std::weak_ptr(vcpu_.GetProcess()), memory = GetSharedMemory(vm_.domain),
                 address = image.text_address() + image.text_bytes() - ABI_MEMORY_ADDRESS] {
      PrefaultRunner(process, *memory, address);
    });
  }

  // A guest that polls expects an event sooner than a sleeping loop would deliver it. A loop that
  // batches polls only during a series of synchronous calls, since the others wait for the batch.
  void PollWithGuest(TimePoint now) {
    const TimePoint poll_end =
        now + Duration(std::min<uint32_t>(LoadShared(control_.poll_ns), ABI_MAX_POLL_NS));
    const uint64_t call_count = executor_.GetSynchronousCallCount();
    const bool continues_series =
        std::exchange(synchronous_call_count_, call_count) != call_count &&
        now < std::exchange(series_end_, poll_end);
    if (continues_series || !poller_.IsPolling()) loop_.SuggestPollEnd(poll_end);
  }

  // Executes calls until the guest has sent a notification in return. That needs no doorbell, and
  // shares a packet with the acknowledgment, whose own would delay it
  // (journal/one-round-trip-rings.md).
  void AwaitAnswer(TimePoint now) {
    if (loop_.GetWakeMode() == WakeMode::kBatched || LoadShared(control_.is_guest_waiting) != 0 ||
        !answer_predictor_.ShouldWait()) {
      return;
    }
    StoreShared(control_.is_daemon_waiting, 0);
    const uint64_t notify_count = executor_.GetNotifyCount();
    const TimePoint end = loop_.Now() + kAnswerTimeout;
    while (executor_.GetNotifyCount() == notify_count && loop_.Now() < end) ExecuteCalls(now);
    answer_predictor_.RecordWait(executor_.GetNotifyCount() != notify_count);
    UpdateDoorbell();
  }

  // A call that is queued after this is polled for, or rings the doorbell.
  void UpdateDoorbell() {
    const uint32_t is_waiting = poller_.IsPolling() ? 0 : 1;
    if (LoadShared(control_.is_daemon_waiting) != is_waiting)
      StoreShared(control_.is_daemon_waiting, is_waiting);
  }

  // The SDK of version 0.5 returns from a call without reading its events, so none of its calls is
  // held while the host has the memory for them.
  uint64_t GetExtraBacklogBytes() const {
    if (!queues_.HasEventBacklog()) return 0;
    const Endpoint& endpoint = vm_.domain.GetEndpoint();
    const bool has_memory = endpoint.GetContext().memory.GetAvailableBytes(MemoryUse::kBuffer) >=
                            queues_.GetBacklogGrowthBytes(kMaxUnreadBytesPerPeer);
    return has_memory ? endpoint.GetStreams().size() * kMaxUnreadBytesPerPeer : 0;
  }

  // While the guest reads no events, notifications coalesce in the port table.
  bool CanPushPendingPorts() const {
    return vm_.domain.GetPorts().HasInterrupt() && !is_event_queue_full_ && !vcpu_.GetExit();
  }

  bool PublishEvents() {
    if (vcpu_.GetExit()) queues_.DiscardBacklog();
    bool has_published = queues_.Publish();
    if (queues_.HasEventBacklog()) {
      StoreShared(control_.has_event_backlog, 1);
      // The guest may have made room before it saw the flag.
      has_published |= queues_.Publish();
    } else {
      TakeShared(control_.has_event_backlog);
    }
    is_event_queue_full_ = queues_.HasEventBacklog();
    return has_published;
  }

  // The calls that a guest queued before it ended still take effect.
  TimePoint ExecuteCalls(TimePoint now) {
    const absl::StatusOr<TimePoint> deadline = executor_.ExecuteCalls(now);
    if (!deadline.ok()) vcpu_.Crash(std::string(deadline.status().message()));
    if (vcpu_.GetExit() && executor_.UsesConnections() && (!deadline.ok() || !queues_.HasCalls())) {
      executor_.SetUsesConnections(!ReleasePortsAndMappings(vm_.domain));
    }
    return deadline.value_or(kNever);
  }

  HypervisorContext vm_;
  EventLoop& loop_;
  QueuePoller& poller_;
  Duration host_clock_offset_;
  abi_control& control_;
  NativeVcpu vcpu_;
  GuestQueues queues_;
  DirtyTracker tracker_;
  GrantWindow window_;
  CallExecutor executor_;
  Timer prefault_timer_;
  AnswerPredictor answer_predictor_;
  bool is_event_queue_full_ = false;
  uint64_t synchronous_call_count_ = 0;
  // A synchronous call before this time continues a series.
  TimePoint series_end_;
};

// Holds the memory of a guest for which the daemon has no descriptors left.
class FailedHypervisor final : public InLoopHypervisor {
 public:
  FailedHypervisor(const HypervisorContext& vm, const absl::Status& error)
      : InLoopHypervisor(vm, /*program=*/nullptr, /*delays=*/{}) {
    exit_.set_crash_reason(std::string(error.message()));
  }

  bool Import(const wire::VmState& /*state*/, TimePoint /*now*/) override { return false; }
  void Export(wire::VmState& state) const override {
    AppendRecord(*state.mutable_vcpu(), abi_registers{});
    *state.mutable_native()->mutable_exit() = exit_;
  }
  std::optional<v1::GuestExit> GetExit() const override { return exit_; }

 private:
  v1::GuestExit exit_;
};

}  // namespace

std::unique_ptr<Hypervisor> CreateNativeHypervisor(NativeContext& context,
                                                   const HypervisorContext& vm) {
  auto control = SharedMemory::Create(sizeof(abi_control), context.reclaim_thread);
  FileDescriptor doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!doorbell.IsValid()) control = MakeSystemError("create an eventfd");
  if (!control.ok()) return std::make_unique<FailedHypervisor>(vm, control.status());
  return std::make_unique<NativeHypervisor>(context, vm, *std::move(control), std::move(doorbell));
}

}  // namespace cutover
