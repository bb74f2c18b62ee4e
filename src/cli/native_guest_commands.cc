#include "cli/native_guest_commands.h"

#include <fmt/core.h>

#include <bit>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "cli/command_tree.h"
#include "cli/output.h"
#include "client/console_reader.h"

namespace cutover {
namespace {

constexpr Duration kPollInterval = 20ms;

// The length of the incomplete UTF-8 sequence that ends `text`, or 0.
size_t CountIncompleteBytes(std::string_view text) {
  for (size_t count = 1; count <= std::min<size_t>(text.size(), 3); ++count) {
    const size_t length = std::countl_one(static_cast<uint8_t>(text[text.size() - count]));
    if (length != 1) return length > count ? count : 0;
  }
  return 0;
}

void PrintJsonText(const std::string& text) {
  using nlohmann::json;
  if (text.empty()) return;
  std::cout << json{{"text", text}}.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

// JSON cannot hold a part of a character, so `incomplete_text` keeps it for the next chunk.
void PrintChunk(const ConsoleReader::Chunk& chunk, bool is_json, std::string& incomplete_text) {
  if (chunk.skipped_bytes > 0) {
    PrintJsonText(std::exchange(incomplete_text, {}));
    fmt::print(stderr, "warning: {} bytes of output were overwritten before they were read\n",
               chunk.skipped_bytes);
  }
  if (!is_json) {
    std::cout << chunk.data;
    return;
  }
  const std::string text = incomplete_text + chunk.data;
  const size_t complete_size = text.size() - CountIncompleteBytes(text);
  incomplete_text = text.substr(complete_size);
  PrintJsonText(text.substr(0, complete_size));
}

int ReportExit(const std::string& name, const v1::GuestExit& exit) {
  fmt::print(stderr, "{}\n", DescribeExit(name, exit));
  return exit.crash_reason().empty() && exit.status() == 0 ? kExitSuccess : kExitFailure;
}

}  // namespace

std::string DescribeExit(const std::string& name, const v1::GuestExit& exit) {
  return exit.crash_reason().empty() ? fmt::format("{} exited with status {}", name, exit.status())
                                     : fmt::format("{} crashed: {}", name, exit.crash_reason());
}

absl::StatusOr<int> RunConsole(ClusterClient& client, const std::string& name, bool follows,
                               bool is_json) {
  std::string incomplete_text;
  for (ConsoleReader reader(client, name);;) {
    const absl::StatusOr<ConsoleReader::Chunk> chunk = reader.ReadChunk();
    if (follows && IsRetryable(chunk.status()) && reader.HasFoundVm()) {
      PrintWaitNotice(name, chunk.status());
      continue;
    }
    if (!chunk.ok()) return chunk.status();
    PrintChunk(*chunk, is_json, incomplete_text);
    if (!follows || chunk->exit) PrintJsonText(incomplete_text);
    CUTOVER_RETURN_IF_ERROR(FlushOutput());
    if (!follows) return kExitSuccess;
    if (chunk->exit) return ReportExit(name, *chunk->exit);
    if (chunk->data.empty()) std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace cutover
