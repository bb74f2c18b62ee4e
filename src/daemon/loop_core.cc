#include "daemon/loop_core.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <utility>

#include "system/interrupt_counts.h"

namespace cutover {
namespace {

// The name of an abstract socket is unique in the network namespace, and needs no file or
// privilege. Nothing can connect to it, since it does not listen.
FileDescriptor ClaimCore(std::string_view scope, uint32_t core) {
  FileDescriptor claim(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof(address.sun_path) - 1, "{}/loop-core/{}", scope,
                   core);
  if (bind(claim.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return {};
  return claim;
}

}  // namespace

std::vector<uint32_t> ChooseDefaultLoopCores(const CoreSet& allowed) {
  if (allowed.ListCores().size() < kMinCoresForPinnedLoop) return {};
  return SelectLeastInterruptedCores(allowed, 1, ReadInterruptCounts());
}

absl::Status ValidateLoopCores(std::span<const uint32_t> candidates) {
  if (candidates.empty()) return absl::OkStatus();
  // A thread may widen its mask, and Linux drops the cores that are offline or outside its cgroup.
  const CoreSet current = CoreSet::GetCurrent();
  (current | CoreSet(candidates)).ApplyToThread();
  const std::vector<uint32_t> missing = (CoreSet(candidates) - CoreSet::GetCurrent()).ListCores();
  current.ApplyToThread();
  if (!missing.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("loop_cores: core {} is absent, offline or outside this process's cpuset",
                    missing.front()));
  }
  if ((current - CoreSet(candidates)).ListCores().empty()) {
    return absl::InvalidArgumentError("loop_cores: it leaves no core for the other threads");
  }
  return absl::OkStatus();
}

LoopCore::LoopCore(std::span<const uint32_t> candidates, std::string_view scope) {
  if (candidates.empty()) return;
  const CoreSet other_cores = CoreSet::GetCurrent() - CoreSet(candidates);
  other_cores.ApplyToProcess();
  pinned_cores_ = unpinned_cores_ = other_cores | CoreSet(candidates);
  for (const uint32_t core : candidates) {
    claim_ = ClaimCore(scope, core);
    if (!claim_.IsValid()) continue;
    claimed_core_ = core;
    pinned_cores_ = CoreSet(std::array{core});
    unpinned_cores_ = other_cores | pinned_cores_;
    break;
  }
}

void LoopCore::Update(bool is_contended, WakeMode wake_mode, TimePoint now) {
  const bool is_on_own_core = !claim_.IsValid() || std::cmp_equal(sched_getcpu(), claimed_core_);
  if (is_on_own_core && is_contended) retry_time_ = now + kRetryInterval;
  const CoreSet* const cores =
      now < retry_time_ && wake_mode == WakeMode::kBatched ? &unpinned_cores_ : &pinned_cores_;
  if (std::exchange(applied_cores_, cores) != cores) cores->ApplyToThread();

  // Linux leaves a thread where it last ran, which is then among the page threads.
  if (is_on_own_core) {
    return_time_ = now + kMaxUnpinnedDuration;
  } else if (now >= return_time_) {
    pinned_cores_.ApplyToThread();
    cores->ApplyToThread();
    return_time_ = now + kMaxUnpinnedDuration;
  }
}

}  // namespace cutover
