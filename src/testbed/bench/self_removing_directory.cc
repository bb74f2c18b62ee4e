#include "bench/self_removing_directory.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <thread>

#include "base/clock.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr int kMaxRemovalAttempts = 50;
constexpr Duration kRemovalRetryInterval = 100ms;

[[noreturn]] void RemoveAfterEndOfPipe(const std::filesystem::path& path, int pipe) {
  // A signal to the parent's process group must not reach it, and no reader may wait for it.
  setsid();
  dup2(pipe, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  char byte = 0;
  while (read(STDIN_FILENO, &byte, 1) < 0 && errno == EINTR) {
  }
  // Nodes that are still dying may add files.
  for (int attempt = 0; attempt < kMaxRemovalAttempts; ++attempt) {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (!error) break;
    std::this_thread::sleep_for(kRemovalRetryInterval);
  }
  _exit(0);
}

}  // namespace

absl::StatusOr<std::unique_ptr<SelfRemovingDirectory>> SelfRemovingDirectory::Create() {
  const char* parent = std::getenv("TMPDIR");
  std::string path =
      std::filesystem::absolute(parent != nullptr && *parent != '\0' ? parent : "/tmp") /
      "cutover-bench.XXXXXX";
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create " + path);
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  if (mkdtemp(path.data()) == nullptr) return MakeSystemError("create " + path);
  const int pid = fork();
  if (pid == 0) RemoveAfterEndOfPipe(path, read_end.Get());
  if (pid < 0) {
    const absl::Status error = MakeSystemError("create " + path);
    rmdir(path.c_str());
    return error;
  }
  return std::make_unique<SelfRemovingDirectory>(path, pid, std::move(write_end));
}

SelfRemovingDirectory::~SelfRemovingDirectory() {
  pipe_ = FileDescriptor();
  waitpid(remover_pid_, nullptr, 0);
}

}  // namespace cutover
