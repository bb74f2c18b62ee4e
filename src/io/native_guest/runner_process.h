#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "event_loop/loop_thread.h"
#include "system/file_descriptor.h"

namespace cutover {

// A confined runner, and the kernel's handles on it. Destroying it kills the process. Thread-safe.
class RunnerProcess {
 public:
  struct Descriptors {
    int doorbell;
    int memory;
    int control;
  };

  // Blocks until the runner is confined. It is killed when the calling thread exits.
  static absl::StatusOr<std::shared_ptr<RunnerProcess>> Spawn(
      const Descriptors& descriptors, std::shared_ptr<LoopThread> reclaim_thread);

  RunnerProcess(pid_t pid, std::shared_ptr<LoopThread> reclaim_thread);
  RunnerProcess(const RunnerProcess&) = delete;
  RunnerProcess& operator=(const RunnerProcess&) = delete;
  ~RunnerProcess();

  // The process is not reaped before the destructor, so its id names no other.
  void SendSignal(int number) const { kill(pid_, number); }

  // Readable once the process has ended.
  int GetExitDescriptor() const { return exit_descriptor_.Get(); }
  siginfo_t ReadExitStatus() const;
  Duration ReadCpuTime() const;
  // As in /proc/PID/stat, or 0 if that cannot be read.
  char ReadState() const;

  // Its seccomp notifications.
  int GetListener() const { return listener_.Get(); }

  // The addresses are the runner's.
  bool IsPageUnmapped(uint64_t address) const;
  // Returns 0 or an error number. After 0, no core can store to that range of guest memory.
  int WriteProtect(uint64_t address, uint64_t size_bytes);
  // Maps pages of guest memory, up to the first that is a hole or is mapped. Returns their size, or
  // a negated error number: EFAULT at a hole, EEXIST at a mapped page, ECANCELED after
  // WriteProtect.
  int64_t MapResidentPages(uint64_t address, uint64_t size_bytes);

 private:
  absl::Status WaitForInput(int socket) const;
  absl::Status ReceiveDescriptors(int socket);

  pid_t pid_;
  FileDescriptor exit_descriptor_;
  FileDescriptor userfault_;
  FileDescriptor listener_;
  std::shared_ptr<LoopThread> reclaim_thread_;
  // Mapping a page would remove its protection.
  std::mutex mapping_mutex_;
  std::atomic<bool> has_protected_pages_ = false;
};

}  // namespace cutover
