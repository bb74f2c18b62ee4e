#include "cli/output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ext/stdio_sync_filebuf.h>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "system/system_error.h"
#include "system/write_text.h"

namespace cutover {
namespace {

// Clearing O_NONBLOCK instead would change the descriptor for every process that shares it.
template <int kDescriptor>
void ReplaceStream(FILE*& file, std::ostream& stream, int buffer_mode) {
  const auto write_bytes = [](void* /*cookie*/, const char* data, size_t size_bytes) {
    return static_cast<ssize_t>(WriteText(kDescriptor, {data, size_bytes}));
  };
  file = fopencookie(nullptr, "w", {.write = write_bytes});
  CUTOVER_CHECK(file != nullptr && std::setvbuf(file, nullptr, buffer_mode, 0) == 0);
  // Never freed, since `stream` is flushed after static objects are destroyed.
  stream.rdbuf(new __gnu_cxx::stdio_sync_filebuf<char>(file));
}

}  // namespace

void MakeOutputBlocking() {
  ReplaceStream<STDOUT_FILENO>(stdout, std::cout, isatty(STDOUT_FILENO) == 1 ? _IOLBF : _IOFBF);
  ReplaceStream<STDERR_FILENO>(stderr, std::cerr, _IONBF);
}

int GetExitStatus(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return kExitSuccess;
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kOutOfRange:
    case absl::StatusCode::kNotFound:
    case absl::StatusCode::kAlreadyExists:
      return kExitBadInput;
    default:
      return kExitFailure;
  }
}

void PrintError(const absl::Status& status) { std::cerr << "error: " << status.message() << '\n'; }

void PrintWaitNotice(const std::string& vm_name, const absl::Status& cause) {
  std::cerr << "still waiting for VM " + vm_name + ": " + std::string(cause.message()) + "\n";
}

// One with FD_CLOEXEC cannot have survived the exec.
bool IsInheritedDescriptor(int descriptor) { return fcntl(descriptor, F_GETFD) == 0; }

absl::Status FlushOutput() {
  std::cout.flush();
  if (std::cout.good() && std::ferror(stdout) == 0) return absl::OkStatus();
  // Whatever errno is, the input was not bad.
  return absl::InternalError(MakeSystemError("write to standard output").message());
}

void PrintJson(const nlohmann::ordered_json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n'
            << std::flush;
}

void PrintTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      fmt::format_to(std::back_inserter(text), "{:{}}", row[column], widths[column] + 2);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  std::cout << text << std::flush;
}

}  // namespace cutover
