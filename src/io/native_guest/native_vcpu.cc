#include "native_guest/native_vcpu.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <cstring>

namespace cutover {
namespace {

constexpr Duration kRestartInterval = 10ms;
constexpr Duration kRestartTimeout = 5s;

std::string GetSignalName(uint32_t number) {
  const char* name = sigabbrev_np(static_cast<int>(number));
  return name == nullptr ? fmt::format("signal {}", number) : fmt::format("SIG{}", name);
}

std::string DescribeCrash(const abi_control& control) {
  const uint32_t number = control.crash_signal;
  std::string cause = GetSignalName(number);
  if (number == SIGSYS) {
    cause = fmt::format("forbidden system call {}", control.crash_detail);
  } else if (number == SIGSEGV || number == SIGBUS) {
    cause += fmt::format(" on address {:#x}", control.crash_detail);
  }
  return fmt::format("{} at instruction {:#x}", cause, control.crash_instruction);
}

}  // namespace

NativeVcpu::NativeVcpu(NativeContext& context, std::shared_ptr<SharedMemory> memory,
                       std::shared_ptr<SharedMemory> control, FileDescriptor doorbell,
                       NativeVcpuListener& listener)
    : context_(context),
      memory_(std::move(memory)),
      control_memory_(std::move(control)),
      control_(*reinterpret_cast<abi_control*>(control_memory_->GetData())),
      loop_(context.loop),
      listener_(listener),
      doorbell_(std::make_shared<FileDescriptor>(std::move(doorbell))),
      doorbell_watch_(loop_, doorbell_->Get(), [this] { OnDoorbell(); }),
      pause_watchdog_(loop_.GetTimers(), [this] { Crash("it blocked the signal that pauses it"); }),
      restart_timer_(loop_.GetTimers(), [this] { Spawn(); }),
      end_timer_(loop_.GetTimers(), [this] {
        listener_.OnEnded();
        ReportPause();
      }) {
  Spawn();
}

void NativeVcpu::Spawn() {
  context_.runner_thread.Post([&context = context_, memory = memory_, control = control_memory_,
                               doorbell = doorbell_, weak_self = std::weak_ptr(self_)] {
    auto process =
        RunnerProcess::Spawn({doorbell->Get(), memory->GetDescriptor(), control->GetDescriptor()},
                             context.reclaim_thread);
    context.loop.Post([weak_self, process = std::move(process)] {
      if (const auto self = weak_self.lock()) (*self)->OnSpawned(process);
    });
  });
}

// Another thread may still hold the process.
NativeVcpu::~NativeVcpu() {
  if (process_ != nullptr) process_->SendSignal(SIGKILL);
}

void NativeVcpu::OnSpawned(const absl::StatusOr<std::shared_ptr<RunnerProcess>>& process) {
  if (state_ == State::kEnded) return;
  if (!process.ok()) return RestartOrCrash(std::string(process.status().message()));
  if (listener_.IsMemoryProtected()) return Crash("its runner died as a migration began");
  process_ = *process;
  exit_watch_.emplace(loop_, process_->GetExitDescriptor(), [this] { OnProcessExit(); });
  state_ = State::kStarting;
  process_->SendSignal(ABI_PAUSE_SIGNAL);
  pause_watchdog_.Start(*process_);
  listener_.OnProcessStarted();
}

void NativeVcpu::Run() {
  should_run_ = true;
  is_pause_awaited_ = false;
  if (state_ == State::kPaused) Resume();
}

bool NativeVcpu::Pause() {
  should_run_ = false;
  if (state_ == State::kRunning) {
    state_ = State::kPausing;
    process_->SendSignal(ABI_PAUSE_SIGNAL);
    pause_watchdog_.Start(*process_);
  }
  is_pause_awaited_ = state_ == State::kPausing;
  return !is_pause_awaited_;
}

void NativeVcpu::Halt() {
  should_run_ = is_pause_awaited_ = false;
  if (state_ == State::kRunning || state_ == State::kPausing) Crash("the VM was destroyed");
}

void NativeVcpu::Resume() {
  state_ = State::kRunning;
  control_.registers = registers_.base;
  control_.extra_registers = registers_.extra;
  StoreShared(control_.is_paused, 0);
  WakeFutex(control_.is_paused);
  process_->SendSignal(SIGCONT);
}

void NativeVcpu::OnDoorbell() {
  eventfd_t count = 0;
  eventfd_read(doorbell_->Get(), &count);
  if (state_ == State::kSpawning || state_ == State::kEnded || state_ == State::kPaused) return;
  if (LoadShared(control_.is_paused) == 1) {
    const bool has_run_guest = state_ != State::kStarting;
    state_ = State::kPaused;
    pause_watchdog_.Stop();
    restart_deadline_ = kNever;
    if (has_run_guest) registers_ = {control_.registers, control_.extra_registers};
    if (should_run_) {
      Resume();
    } else if (has_run_guest) {
      // The guest could have set the flag itself, and run on.
      process_->SendSignal(SIGSTOP);
    }
  }
  listener_.OnDoorbell();
  if (state_ == State::kPaused) ReportPause();
}

void NativeVcpu::ReportPause() {
  if (std::exchange(is_pause_awaited_, false)) listener_.OnPaused();
}

void NativeVcpu::OnProcessExit() {
  const siginfo_t status = process_->ReadExitStatus();
  if (status.si_code != CLD_EXITED) {
    RestartOrCrash("its runner was killed by " + GetSignalName(status.si_status));
  } else if (control_.crash_signal != 0) {
    RestartOrCrash(DescribeCrash(control_));
  } else {
    v1::GuestExit exit;
    exit.set_status(status.si_status);
    End(exit);
  }
}

void NativeVcpu::RestartOrCrash(const std::string& reason) {
  if (!restart_deadline_ || loop_.Now() >= *restart_deadline_ ||
      LoadShared(control_.has_resumed) != 0 || listener_.IsMemoryProtected()) {
    return Crash(reason);
  }
  restart_deadline_ = std::min(*restart_deadline_, loop_.Now() + kRestartTimeout);
  state_ = State::kSpawning;
  pause_watchdog_.Stop();
  exit_watch_.reset();
  listener_.OnProcessLost();
  process_ = nullptr;
  control_.is_paused = control_.crash_signal = 0;
  restart_timer_.StartAfter(kRestartInterval);
}

void NativeVcpu::Crash(const std::string& reason) {
  v1::GuestExit exit;
  exit.set_crash_reason(reason);
  End(exit);
}

void NativeVcpu::End(const v1::GuestExit& exit) {
  if (std::exchange(state_, State::kEnded) == State::kEnded) return;
  exit_ = exit;
  exit_watch_.reset();
  if (process_ != nullptr) process_->SendSignal(SIGKILL);
  pause_watchdog_.Stop();
  restart_timer_.Stop();
  end_timer_.StartAfter(Duration::zero());
}

}  // namespace cutover
