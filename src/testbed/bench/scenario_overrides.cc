#include "bench/scenario_overrides.h"

#include <sstream>

#include "base/check.h"
#include "base/toml_library.h"
#include "base/toml_reader.h"
#include "scenario/parser.h"

namespace cutover {

absl::StatusOr<std::string> ReadScenarioWithOverrides(const std::string& path,
                                                      const ClusterOverrides& overrides) {
  absl::StatusOr<std::string> text = ReadTomlFile(path);
  if (!text.ok() || overrides.empty()) return text;
  // First as it is written, so that an error gives its true line and toml::parse cannot fail.
  CUTOVER_RETURN_IF_ERROR(ParseScenario(*text, path).status());
  toml::table document = toml::parse(*text).table();
  document.emplace<toml::table>("cluster");
  for (const auto& [key, value] : overrides) {
    document["cluster"].as_table()->insert_or_assign(key, value);
  }
  return (std::ostringstream() << document).str();
}

}  // namespace cutover
