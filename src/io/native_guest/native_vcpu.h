#pragma once

#include <memory>
#include <optional>
#include <string>

#include "abi.h"
#include "cutover/v1/types.pb.h"
#include "native_guest/native_context.h"
#include "native_guest/runner_process.h"
#include "native_guest/shared_memory.h"
#include "native_guest/signal_watchdog.h"

namespace cutover {

struct NativeRegisters {
  abi_registers base;
  abi_extra_registers extra;
};

// No method is called from within a call to the NativeVcpu.
class NativeVcpuListener {
 public:
  virtual ~NativeVcpuListener() = default;

  virtual void OnProcessStarted() = 0;
  // The process has died, and another will replace it.
  virtual void OnProcessLost() = 0;
  // True while a migration relies on the write protection of the current process.
  virtual bool IsMemoryProtected() const = 0;
  virtual void OnDoorbell() = 0;
  virtual void OnPaused() = 0;
  virtual void OnEnded() = 0;
};

// Starts, pauses and resumes the runner of one guest, and notices its end. Until the guest has
// executed on this host, its whole state is outside the runner, so one that dies is replaced.
class NativeVcpu {
 public:
  // `control` holds an abi_control whose parameters are set.
  NativeVcpu(NativeContext& context, std::shared_ptr<SharedMemory> memory,
             std::shared_ptr<SharedMemory> control, FileDescriptor doorbell,
             NativeVcpuListener& listener);
  NativeVcpu(const NativeVcpu&) = delete;
  NativeVcpu& operator=(const NativeVcpu&) = delete;
  ~NativeVcpu();

  bool IsStarting() const { return state_ == State::kSpawning || state_ == State::kStarting; }
  // Null until OnProcessStarted, and after OnProcessLost.
  const std::shared_ptr<RunnerProcess>& GetProcess() const { return process_; }

  void Run();
  // Returns true if the guest has stopped. Otherwise OnPaused follows, unless Run is called first.
  bool Pause();
  void Halt();

  // Valid while the guest is stopped.
  const NativeRegisters& GetRegisters() const { return registers_; }
  void SetRegisters(const NativeRegisters& registers) { registers_ = registers; }

  // Each ends the guest for good, unless it has ended.
  void End(const v1::GuestExit& exit);
  void Crash(const std::string& reason);
  const std::optional<v1::GuestExit>& GetExit() const { return exit_; }

 private:
  enum class State : uint8_t { kSpawning, kStarting, kPaused, kRunning, kPausing, kEnded };

  void Spawn();
  void OnSpawned(const absl::StatusOr<std::shared_ptr<RunnerProcess>>& process);
  void OnDoorbell();
  void OnProcessExit();
  void RestartOrCrash(const std::string& reason);
  void Resume();
  void ReportPause();

  NativeContext& context_;
  std::shared_ptr<SharedMemory> memory_;
  std::shared_ptr<SharedMemory> control_memory_;
  abi_control& control_;
  EventLoop& loop_;
  NativeVcpuListener& listener_;
  State state_ = State::kSpawning;
  bool should_run_ = false;
  bool is_pause_awaited_ = false;
  // For a replacement to start. Nullopt until the first runner has, and kNever while one exists.
  std::optional<TimePoint> restart_deadline_;
  NativeRegisters registers_{};
  std::optional<v1::GuestExit> exit_;

  std::shared_ptr<FileDescriptor> doorbell_;
  FdWatch doorbell_watch_;
  std::shared_ptr<RunnerProcess> process_;
  std::optional<FdWatch> exit_watch_;

  SignalWatchdog pause_watchdog_;
  Timer restart_timer_;
  Timer end_timer_;
  // Expires with this object, which cancels OnSpawned.
  std::shared_ptr<NativeVcpu*> self_ = std::make_shared<NativeVcpu*>(this);
};

}  // namespace cutover
