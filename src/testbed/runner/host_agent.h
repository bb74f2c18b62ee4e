#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>

#include "base/timer.h"
#include "cutover/internal/runner.pb.h"
#include "host/host.h"

namespace cutover {

class DrainAgent;
class Ledger;
class PageModel;
class Topology;

// Where a host reports a phase on which a fault is armed.
class PhaseListener {
 public:
  virtual ~PhaseListener() = default;

  // Passes `hit` to ScenarioRunner::OnPhaseHit, and returns once that has called `done`.
  virtual void OnPhaseHit(const runner::PhaseHit& hit) = 0;
};

// Runs work that takes time in proportion to a VM's memory.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // Runs `work` on any thread, and then `done` on the host's thread. Both may run within the call.
  virtual void Submit(std::function<void()> work, std::function<void()> done) = 0;
};

// All of it must outlive the agent.
struct HostAgentEnvironment {
  const Topology& topology;
  uint32_t host_index;
  // The clock of `timers`.
  const Clock& clock;
  TimerQueue& timers;
  // A new one for each incarnation.
  Ledger& ledger;
  PhaseListener& listener;
  WorkerPool& workers;
  // Called on the threads of `workers`.
  std::function<std::unique_ptr<PageModel>()> create_page_model;
  // How far `clock` is ahead of the runner's.
  Duration clock_offset{};
};

// One incarnation's part of a run: it creates the VMs, runs their programs, keeps the ledger and
// reports armed phases. It does no I/O and belongs to the host's thread.
class HostAgent {
 public:
  using ReplyCallback = std::function<void(const absl::StatusOr<runner::HostReply>&)>;

  static std::unique_ptr<HostAgent> Create(const HostAgentEnvironment& environment);
  virtual ~HostAgent() = default;

  // For the HostEnvironment.
  virtual MigrationObserver& GetObserver() = 0;
  virtual GuestProgram& GetProgram() = 0;

  // Precedes the first command. The host must make no further call once the agent is destroyed.
  virtual void Attach(Host& host, MemoryAllocator& allocator, DrainAgent& drain_agent) = 0;

  // Without it, VMs with `execution = "native"` run in the loop. `image` is native_workload/'s.
  virtual void EnableNativeVms(NativePlatform& platform, std::string_view image) = 0;

  // `done` may run from within the call.
  virtual void Execute(const runner::HostCommand& command, ReplyCallback done) = 0;
};

}  // namespace cutover
