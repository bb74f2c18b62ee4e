#pragma once

#include <spdlog/common.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>

namespace cutover {

// While it lives, spdlog's default logger writes one JSON object per line to standard error, from a
// thread of its own. A caller never blocks: if the queue is full, its oldest line is dropped.
class ScopedLogging {
 public:
  // `level` is a value of the configuration key log_level.
  ScopedLogging(const std::string& host_name, const std::string& level);
  ScopedLogging(const ScopedLogging&) = delete;
  ScopedLogging& operator=(const ScopedLogging&) = delete;
  // Writes the queued lines. No other thread may still log.
  ~ScopedLogging();
};

// One line of the log, with the members of the object `fields`.
std::string FormatLogLine(std::chrono::system_clock::time_point time, const std::string& level,
                          const std::string& host_name, const nlohmann::ordered_json& fields);

// Logs a message with the members of the object `fields` beside it.
void LogEvent(spdlog::level::level_enum level, const std::string& message,
              const nlohmann::ordered_json& fields);

}  // namespace cutover
