#include "simulator/host_noise.h"

#include <cmath>

namespace cutover::simulator {
namespace {

constexpr Duration kWanderInterval = 2ms;
// Between the logarithms of two consecutive delays.
constexpr double kCorrelation = 0.95;

Duration DrawTime(Random& random, Duration mean) {
  return FromSeconds(random.DrawExponential(ToSeconds(mean)));
}

void SchedulePause(World& world, uint32_t host_index, const HostNoise& noise) {
  Machine& machine = world.GetMachine(host_index);
  const Duration run_time = DrawTime(machine.random, noise.run_time);
  machine.scheduler.ScheduleAfter(
      run_time, [&world, host_index] { world.GetHost(host_index).GetProcess().Pause(); });
  machine.scheduler.ScheduleAfter(run_time + DrawTime(machine.random, noise.pause_time),
                                  [&world, &machine, host_index, noise] {
                                    machine.reschedule_time = machine.scheduler.Now();
                                    world.GetHost(host_index).GetProcess().Resume();
                                    SchedulePause(world, host_index, noise);
                                  });
}

// An autoregressive process, in which `logarithm` has a variance of 1.
void ScheduleWander(Machine& machine, Duration median_delay, double logarithm) {
  machine.wandering_delay = FromSeconds(ToSeconds(median_delay) * std::exp(logarithm));
  const double step =
      std::sqrt(12 * (1 - (kCorrelation * kCorrelation))) * (machine.random.DrawFraction() - 0.5);
  machine.scheduler.ScheduleAfter(kWanderInterval, [&machine, median_delay, logarithm, step] {
    ScheduleWander(machine, median_delay, (kCorrelation * logarithm) + step);
  });
}

}  // namespace

void StartHostNoise(World& world, uint32_t host_index, const HostNoise& noise) {
  if (noise.pause_time > Duration::zero()) SchedulePause(world, host_index, noise);
  if (noise.median_delay > Duration::zero())
    ScheduleWander(world.GetMachine(host_index), noise.median_delay, 0);
}

}  // namespace cutover::simulator
