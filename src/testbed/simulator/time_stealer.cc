#include "simulator/time_stealer.h"

namespace cutover::simulator {
namespace {

// As on the machines of journal/time-tables.md.
constexpr Duration kMeanPause = 8ms;
constexpr Duration kLoadLifetime = 5s;

}  // namespace

void StealTime(World& world, uint32_t host_index, double mean_fraction) {
  Machine& machine = world.GetMachine(host_index);
  Random load(CombineSeeds(host_index, (machine.scheduler.Now() - kStartTime) / kLoadLifetime));
  const double fraction = mean_fraction * (0.5 + load.DrawFraction());
  const double mean_run_seconds = ToSeconds(kMeanPause) * (1 - fraction) / fraction;
  const Duration run_time = FromSeconds(machine.random.DrawExponential(mean_run_seconds));
  const Duration pause = FromSeconds(machine.random.DrawExponential(ToSeconds(kMeanPause)));
  machine.scheduler.ScheduleAfter(run_time, [=, &world, &machine] {
    Process& process = world.GetHost(host_index).GetProcess();
    const bool was_running = process.IsRunning();
    process.Pause();
    machine.scheduler.ScheduleAfter(pause, [=, &world] {
      if (was_running) world.GetHost(host_index).GetProcess().Resume();
      StealTime(world, host_index, mean_fraction);
    });
  });
}

}  // namespace cutover::simulator
