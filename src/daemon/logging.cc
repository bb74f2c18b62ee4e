#include "daemon/logging.h"

#include <fmt/chrono.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "rpc/grpc_runtime.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;

constexpr size_t kQueueLineCount = 1024;
// As the function name of a line's source, marks its payload as a JSON object.
constexpr const char* kEventMarker = "LogEvent";

std::string DumpJson(const ordered_json& value) {
  return value.dump(-1, ' ', false, ordered_json::error_handler_t::replace);
}

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& line, spdlog::memory_buf_t& output) override {
    const bool is_event =
        line.source.funcname != nullptr && std::string_view(line.source.funcname) == kEventMarker;
    const std::string text =
        FormatLogLine(line.time, fmt::to_string(spdlog::level::to_string_view(line.level)),
                      fmt::to_string(line.logger_name),
                      is_event ? ordered_json::parse(line.payload.begin(), line.payload.end())
                               : ordered_json{{"message", fmt::to_string(line.payload)}});
    output.append(text);
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonFormatter>(); }
};

}  // namespace

std::string FormatLogLine(std::chrono::system_clock::time_point time, const std::string& level,
                          const std::string& host_name, const ordered_json& fields) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const auto fraction = std::chrono::floor<std::chrono::microseconds>(time - seconds);
  ordered_json object = {
      {"time", fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(seconds.time_since_epoch().count()),
                           fraction.count())},
      {"level", level},
      {"host", host_name}};
  object.update(fields);
  return DumpJson(object) + "\n";
}

ScopedLogging::ScopedLogging(const std::string& host_name, const std::string& level) {
  spdlog::init_thread_pool(kQueueLineCount, 1, [] { pthread_setname_np(pthread_self(), "log"); });
  auto logger = std::make_shared<spdlog::async_logger>(
      host_name, std::make_shared<spdlog::sinks::stderr_sink_mt>(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_formatter(std::make_unique<JsonFormatter>());
  logger->set_level(spdlog::level::from_str(level));
  spdlog::set_default_logger(std::move(logger));
  ForwardGrpcLog(true);
}

ScopedLogging::~ScopedLogging() {
  ForwardGrpcLog(false);
  spdlog::shutdown();
}

void LogEvent(spdlog::level::level_enum level, const std::string& message,
              const ordered_json& fields) {
  if (!spdlog::should_log(level)) return;
  ordered_json object = {{"message", message}};
  object.update(fields);
  spdlog::log(spdlog::source_loc("", 0, kEventMarker), level, "{}", DumpJson(object));
}

}  // namespace cutover
