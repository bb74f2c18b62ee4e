#include "bench/core_usage.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/clock.h"

namespace cutover {

bench::CoreUsage CoreUsageReader::Read() const {
  std::ifstream statistics("/proc/stat");
  bench::CoreUsage usage =
      ParseCoreUsage(statistics, cores_, static_cast<double>(sysconf(_SC_CLK_TCK)));
  usage.set_elapsed_seconds(ToSeconds(SteadyClock().Now().time_since_epoch()));
  return usage;
}

bench::CoreUsage ParseCoreUsage(std::istream& statistics, const cpu_set_t& cores,
                                double ticks_per_second) {
  bench::CoreUsage usage;
  for (std::string line; std::getline(statistics, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    if (uint32_t core = 0; !absl::SimpleAtoi(name.substr(3), &core) || CPU_ISSET(core, &cores) == 0)
      continue;
    const auto read_seconds = [&](int field_count) {
      double total = 0;
      for (double ticks = 0; field_count > 0 && fields >> ticks; --field_count) total += ticks;
      return total / ticks_per_second;
    };
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    const double process_seconds = read_seconds(3);
    const double idle_seconds = read_seconds(1);
    const double disk_seconds = read_seconds(1);
    const double busy_seconds = process_seconds + read_seconds(2);
    const double stolen_seconds = read_seconds(1);
    usage.set_busy_seconds(usage.busy_seconds() + busy_seconds);
    usage.set_disk_seconds(usage.disk_seconds() + disk_seconds);
    usage.set_stolen_seconds(usage.stolen_seconds() + stolen_seconds);
    usage.set_core_seconds(usage.core_seconds() + busy_seconds + idle_seconds + disk_seconds +
                           stolen_seconds);
  }
  return usage;
}

}  // namespace cutover
