#include "system/interrupt_counts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace cutover {
namespace {

std::vector<std::string> SplitFields(const std::string& line) {
  return absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
}

}  // namespace

InterruptCounts ParseInterruptCounts(std::istream& table) {
  std::string line;
  std::getline(table, line);
  // Only online cores have a column.
  const std::vector<std::string> columns = SplitFields(line);
  InterruptCounts counts;
  while (std::getline(table, line)) {
    // A device's row starts with a number, and the others with a name such as LOC.
    const std::vector<std::string> fields = SplitFields(line);
    uint32_t number = 0;
    if (fields.size() <= columns.size() || !absl::SimpleAtoi(fields.front(), &number)) continue;
    for (size_t index = 0; index < columns.size(); ++index) {
      uint32_t core = 0;
      uint64_t count = 0;
      if (absl::SimpleAtoi(absl::StripPrefix(columns[index], "CPU"), &core) &&
          absl::SimpleAtoi(fields[index + 1], &count)) {
        counts[core] += count;
      }
    }
  }
  return counts;
}

InterruptCounts ReadInterruptCounts() {
  std::ifstream table("/proc/interrupts");
  return ParseInterruptCounts(table);
}

std::vector<uint32_t> SelectLeastInterruptedCores(const CoreSet& allowed, size_t count,
                                                  const InterruptCounts& counts) {
  std::vector<uint32_t> cores = allowed.ListCores();
  std::ranges::reverse(cores);
  std::ranges::stable_sort(
      cores, {}, [&](uint32_t core) { return counts.contains(core) ? counts.at(core) : 0; });
  cores.resize(count);
  return cores;
}

}  // namespace cutover
