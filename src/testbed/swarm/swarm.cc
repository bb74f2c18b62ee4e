#include "swarm/swarm.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <memory>
#include <thread>

#include "base/check.h"

namespace cutover::swarm {
namespace {

constexpr uint64_t kRepeatedSeedInterval = 50;
constexpr unsigned kSeedTimeoutSeconds = 120;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kProgressInterval = 1s;

// Shared by the parent and one worker process at a time.
struct WorkerSlot {
  std::atomic<uint64_t> next_seed_index = 0;
  uint64_t seed = 0;
  Statistics statistics;
  std::array<char, 1024> violation{};
};

SeedResult RunSeedAndRepeat(uint64_t seed, const PlanOverrides& overrides) {
  SeedResult result = RunSeed(seed, overrides);
  if (result.violation.empty() && seed % kRepeatedSeedInterval == 0) {
    result.statistics.repeated_seed_count = 1;
    if (RunSeed(seed, overrides).digest != result.digest) result.violation = "two runs differ";
  }
  return result;
}

std::string DescribeExit(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("exit status {}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGALRM)
    return fmt::format("still running after {} s", kSeedTimeoutSeconds);
  return fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(status)));
}

class WorkerPool {
 public:
  WorkerPool(const SwarmOptions& options, std::span<WorkerSlot> slots)
      : options_(options), slots_(slots), pids_(slots.size()) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { StopWorkers(); }

  absl::StatusOr<SwarmResult> Run() {
    for (size_t index = 0; index < slots_.size(); ++index)
      CUTOVER_RETURN_IF_ERROR(StartWorker(index));
    TimePoint progress_time = SteadyClock().Now() + kProgressInterval;
    while (std::ranges::count(pids_, 0) < std::ssize(pids_) &&
           result_.failures.size() < options_.max_failure_count) {
      std::this_thread::sleep_for(kPollInterval);
      for (size_t index = 0; index < slots_.size(); ++index)
        CUTOVER_RETURN_IF_ERROR(ReapWorker(index));
      if (options_.on_progress && SteadyClock().Now() >= progress_time) {
        progress_time += kProgressInterval;
        options_.on_progress(
            std::min<uint64_t>(slots_.front().next_seed_index, options_.seed_count));
      }
    }
    StopWorkers();
    for (const WorkerSlot& slot : slots_) result_.statistics.Add(slot.statistics);
    std::ranges::sort(result_.failures, {}, &SeedFailure::seed);
    return result_;
  }

 private:
  absl::Status StartWorker(size_t index) {
    slots_[index].violation.fill('\0');
    const pid_t pid = fork();
    if (pid < 0) return absl::ErrnoToStatus(errno, "cannot start a swarm worker");
    if (pid == 0) _exit(RunWorker(slots_[index]));
    pids_[index] = pid;
    return absl::OkStatus();
  }

  // Runs seeds until none is left or one fails.
  int RunWorker(WorkerSlot& slot) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::atomic<uint64_t>& next_index = slots_.front().next_seed_index;
    for (uint64_t index = next_index++; index < options_.seed_count; index = next_index++) {
      slot.seed = options_.first_seed + index;
      alarm(kSeedTimeoutSeconds);
      const SeedResult result = RunSeedAndRepeat(slot.seed, options_.overrides);
      slot.statistics.Add(result.statistics);
      if (result.violation.copy(slot.violation.data(), slot.violation.size() - 1) > 0) return 1;
    }
    return 0;
  }

  absl::Status ReapWorker(size_t index) {
    int status = 0;
    if (pids_[index] == 0 || waitpid(pids_[index], &status, WNOHANG) <= 0) return absl::OkStatus();
    pids_[index] = 0;
    if (status == 0) return absl::OkStatus();
    const WorkerSlot& slot = slots_[index];
    const std::string violation = slot.violation.data();
    result_.failures.push_back({slot.seed, violation.empty() ? DescribeExit(status) : violation});
    return StartWorker(index);
  }

  void StopWorkers() {
    for (pid_t& pid : pids_) {
      if (pid == 0) continue;
      kill(pid, SIGKILL);
      waitpid(std::exchange(pid, 0), nullptr, 0);
    }
  }

  const SwarmOptions& options_;
  std::span<WorkerSlot> slots_;
  std::vector<pid_t> pids_;
  SwarmResult result_;
};

}  // namespace

absl::StatusOr<SwarmResult> RunSwarm(const SwarmOptions& options) {
  const size_t size_bytes = options.job_count * sizeof(WorkerSlot);
  void* memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED)
    return absl::ErrnoToStatus(errno, "cannot map the swarm's shared memory");
  const std::span slots(static_cast<WorkerSlot*>(memory), options.job_count);
  std::uninitialized_default_construct(slots.begin(), slots.end());
  absl::StatusOr<SwarmResult> result = WorkerPool(options, slots).Run();
  munmap(memory, size_bytes);
  return result;
}

}  // namespace cutover::swarm
