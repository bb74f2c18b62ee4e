#include "bench/bench_host.h"

#include <fmt/format.h>

#include "base/check.h"
#include "bench/host_control.h"
#include "bench/ledger_file.h"
#include "bench/machine_spec.h"
#include "daemon/elastic_thread_pool.h"
#include "daemon/run_daemon.h"
#include "event_loop/delay_queue.h"
#include "memory/mapped_memory.h"
#include "memory/memory_reserve.h"
#include "native_guest/embedded_image.h"
#include "runner/tuning.h"
#include "verify/page_model.h"
#include "workload/ledger.h"

CUTOVER_EMBED_IMAGE(kWorkloadStart, kWorkloadEnd);

namespace cutover {
namespace {

class OffsetClock final : public Clock {
 public:
  explicit OffsetClock(Duration offset) : offset_(offset) {}
  TimePoint Now() const override { return std::chrono::steady_clock::now() + offset_; }

 private:
  Duration offset_;
};

class ThreadWorkerPool final : public WorkerPool {
 public:
  ThreadWorkerPool(EventLoop& loop, size_t thread_count) : loop_(loop), threads_(thread_count) {}

  void Submit(std::function<void()> work, std::function<void()> done) override {
    threads_.Post([this, work = std::move(work), done = std::move(done)] {
      work();
      loop_.Post(done);
    });
  }

 private:
  EventLoop& loop_;
  ElasticThreadPool threads_;
};

// A host that has been up for a while has its reserve, so a run starts from that state.
void WaitForMemoryReserve(const MemoryReserve& reserve, DelayQueue& polls,
                          const std::function<void()>& done) {
  if (reserve.HasFirstFillEnded()) return done();
  polls.Schedule(20ms, [&reserve, &polls, done] { WaitForMemoryReserve(reserve, polls, done); });
}

absl::StatusOr<int> Serve(const BenchHostOptions& options, const DaemonConfig& config,
                          const Topology& topology, HostIndex host_index) {
  const OffsetClock clock(options.clock_offset);
  const std::filesystem::path directory =
      std::filesystem::absolute(options.config_file).parent_path();
  // In an operator's cluster no process stays to hold a ledger in memory.
  const bool is_on_disk = options.scenario.has_operator;
  const absl::StatusOr<std::unique_ptr<LedgerFile>> ledger_file = LedgerFile::Create(
      is_on_disk ? directory / fmt::format("{}{}", kLedgerFilePrefix,
                                           clock.Now().time_since_epoch().count())
                 : "");
  if (!ledger_file.ok()) return ledger_file.status();
  Ledger ledger((*ledger_file)->GetRegion());

  EventLoop loop(clock);
  HostControl control(loop, topology, host_index,
                      is_on_disk ? std::nullopt : std::optional((*ledger_file)->GetDescriptor()));
  const std::unique_ptr<MemoryAllocator> image_allocator = CreateMappedMemoryAllocator();
  ThreadWorkerPool workers(loop, options.worker_thread_count);
  const std::unique_ptr<HostAgent> agent =
      HostAgent::Create({.topology = topology,
                         .host_index = host_index,
                         .clock = clock,
                         .timers = loop.GetTimers(),
                         .ledger = ledger,
                         .listener = control,
                         .workers = workers,
                         .create_page_model = [] { return std::make_unique<BytePageModel>(); }});
  CUTOVER_RETURN_IF_ERROR(control.Listen(directory / kControlSocketName));

  DelayQueue reserve_polls(loop.GetTimers());
  const DaemonHooks hooks{.program = &agent->GetProgram(),
                          .observer = &agent->GetObserver(),
                          .link_faults = &control.GetLinkFaults(),
                          .adjust_host_options = [&](HostOptions& host_options) {
                            host_options.migration.cut_mode = options.cut_mode;
                            CUTOVER_CHECK(ApplyTuning(topology.GetScenario(), host_options).ok());
                          }};
  return RunDaemon(loop, config, hooks, [&](Daemon& daemon) {
    agent->Attach(daemon.GetHost(), *image_allocator, daemon.GetDrainAgent());
    agent->EnableNativeVms(daemon.GetNativePlatform(), {kWorkloadStart, kWorkloadEnd});
    control.StartServing(
        [&](const runner::HostCommand& command, const HostAgent::ReplyCallback& done) {
          if (command.has_create_vms()) {
            agent->Execute(command, [&daemon, &reserve_polls, done](const auto& reply) {
              WaitForMemoryReserve(daemon.GetMemoryReserve(), reserve_polls,
                                   [done, reply] { done(reply); });
            });
          } else {
            agent->Execute(command, done);
          }
        });
  });
}

}  // namespace

absl::StatusOr<int> RunBenchHost(const BenchHostOptions& options) {
  const absl::StatusOr<DaemonConfig> config = LoadDaemonConfig(options.config_file);
  if (!config.ok()) return config.status();
  const absl::StatusOr<Topology> topology = CreateTopology(options.scenario);
  if (!topology.ok()) return topology.status();
  const std::optional<HostIndex> host_index = topology->FindHost(config->name);
  if (!host_index.has_value()) {
    return absl::InvalidArgumentError(fmt::format("the scenario has no host \"{}\"", config->name));
  }
  return Serve(options, *config, *topology, *host_index);
}

}  // namespace cutover
