#include "native_guest/runner_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <fstream>

#include "abi.h"
#include "base/check.h"
#include "native_guest/embedded_image.h"
#include "system/system_error.h"

// The daemon contains the runner, so that the two cannot differ in version after an upgrade.
CUTOVER_EMBED_IMAGE(kRunnerStart, kRunnerEnd);

namespace cutover {
namespace {

constexpr Duration kStartTimeout = 30s;
constexpr Duration kStartPollInterval = 100ms;

FileDescriptor CreateRunnerFile() {
  // MFD_EXEC, which Linux rejects before 6.3, and needs from then on if vm.memfd_noexec is 1.
  constexpr unsigned kExecutableFlag = 0x10;
  FileDescriptor file(memfd_create("cutover-runner", MFD_CLOEXEC | kExecutableFlag));
  if (!file.IsValid()) file = FileDescriptor(memfd_create("cutover-runner", MFD_CLOEXEC));
  const ssize_t size = kRunnerEnd - kRunnerStart;
  if (!file.IsValid() || write(file.Get(), kRunnerStart, size) != size) return {};
  return file;
}

// `descriptors[N]` becomes descriptor N. Each is above those numbers, which the daemon's standard
// streams and event loop occupy.
absl::StatusOr<pid_t> StartProcess(const std::array<int, ABI_SOCKET_FD + 1>& descriptors) {
  const FileDescriptor file = CreateRunnerFile();
  if (!file.IsValid()) return MakeSystemError("create the runner's executable memfd");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (size_t index = 0; index < descriptors.size(); ++index) {
    posix_spawn_file_actions_adddup2(&actions, descriptors.at(index), static_cast<int>(index));
  }
  std::string name = "cutover-runner";
  const std::array<char*, 2> arguments = {name.data(), nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, fmt::format("/proc/self/fd/{}", file.Get()).c_str(), &actions,
                                nullptr, arguments.data(), &arguments[1]);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeSystemError("start a runner", error);
  return pid;
}

// The descriptor is not valid at the end of the stream.
absl::StatusOr<FileDescriptor> ReceiveDescriptor(int socket) {
  std::array<char, 128> text{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec part{text.data(), text.size() - 1};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (recvmsg(socket, &message, MSG_CMSG_CLOEXEC) < 0) return MakeSystemError("read from a runner");
  if (text[0] != 0) return MakeSystemError(&text[1], static_cast<uint8_t>(text[0]));
  int descriptor = -1;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof(descriptor));
  }
  return FileDescriptor(descriptor);
}

}  // namespace

absl::StatusOr<std::shared_ptr<RunnerProcess>> RunnerProcess::Spawn(
    const Descriptors& descriptors, std::shared_ptr<LoopThread> reclaim_thread) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return MakeSystemError("create a runner's socket");
  }
  const FileDescriptor socket(sockets[0]);
  const absl::StatusOr<pid_t> pid =
      StartProcess({descriptors.doorbell, descriptors.memory, descriptors.control, sockets[1]});
  close(sockets[1]);
  if (!pid.ok()) return pid.status();
  auto process = std::make_shared<RunnerProcess>(*pid, std::move(reclaim_thread));
  if (!process->exit_descriptor_.IsValid()) return MakeSystemError("open a runner's pidfd");
  CUTOVER_RETURN_IF_ERROR(process->ReceiveDescriptors(socket.Get()));
  return process;
}

RunnerProcess::RunnerProcess(pid_t pid, std::shared_ptr<LoopThread> reclaim_thread)
    : pid_(pid),
      exit_descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))),
      reclaim_thread_(std::move(reclaim_thread)) {}

RunnerProcess::~RunnerProcess() {
  SendSignal(SIGKILL);
  // Closing the userfaultfd of a live process would walk its page tables.
  reclaim_thread_->Post([pid = pid_, userfault = std::make_shared<FileDescriptor>(
                                         std::move(userfault_))] { waitpid(pid, nullptr, 0); });
}

// Every later runner waits for this one. Counting polls excludes the time for which the daemon was
// stopped.
absl::Status RunnerProcess::WaitForInput(int socket) const {
  pollfd readiness{.fd = socket, .events = POLLIN};
  for (Duration waited{}; waited < kStartTimeout; waited += kStartPollInterval) {
    if (poll(&readiness, 1, kStartPollInterval / 1ms) > 0) return absl::OkStatus();
    SendSignal(SIGCONT);
  }
  return absl::DeadlineExceededError(
      fmt::format("the runner did not start within {} s", ToSeconds(kStartTimeout)));
}

absl::Status RunnerProcess::ReceiveDescriptors(int socket) {
  FileDescriptor end_of_stream;
  for (FileDescriptor* target : {&userfault_, &listener_, &end_of_stream}) {
    CUTOVER_RETURN_IF_ERROR(WaitForInput(socket));
    absl::StatusOr<FileDescriptor> descriptor = ReceiveDescriptor(socket);
    if (!descriptor.ok()) return descriptor.status();
    *target = *std::move(descriptor);
  }
  if (userfault_.IsValid() && listener_.IsValid()) return absl::OkStatus();
  return absl::UnavailableError(
      "the runner sent no descriptors: it has died, or the daemon is at its limit of open files");
}

siginfo_t RunnerProcess::ReadExitStatus() const {
  siginfo_t status{};
  waitid(P_PID, pid_, &status, WEXITED | WNOHANG | WNOWAIT);
  return status;
}

Duration RunnerProcess::ReadCpuTime() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

char RunnerProcess::ReadState() const {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), line);
  const size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? '\0' : line[name_end + 2];
}

// Of the calls on another process that need no privilege, this is the cheapest that fails on a
// hole.
bool RunnerProcess::IsPageUnmapped(uint64_t address) const {
  uffdio_register request{.range = {address, ABI_PAGE_SIZE}, .mode = UFFDIO_REGISTER_MODE_WP};
  return ioctl(userfault_.Get(), UFFDIO_REGISTER, &request) != 0 && errno == EINVAL;
}

// Linux guarantees UFFDIO_CONTINUE only for a range that is registered for minor faults, but
// accepts it for any registered range. Nothing but speed may depend on that
// (journal/native-guests.md).
int64_t RunnerProcess::MapResidentPages(uint64_t address, uint64_t size_bytes) {
  const std::scoped_lock lock(mapping_mutex_);
  if (has_protected_pages_) return -ECANCELED;
  uffdio_continue request{.range = {address, size_bytes}, .mode = UFFDIO_CONTINUE_MODE_DONTWAKE};
  ioctl(userfault_.Get(), UFFDIO_CONTINUE, &request);
  return request.mapped > 0 ? request.mapped : -errno;
}

int RunnerProcess::WriteProtect(uint64_t address, uint64_t size_bytes) {
  if (!has_protected_pages_) {
    const std::scoped_lock lock(mapping_mutex_);
    has_protected_pages_ = true;
  }
  uffdio_writeprotect request{.range = {address, size_bytes}, .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return ioctl(userfault_.Get(), UFFDIO_WRITEPROTECT, &request) == 0 ? 0 : errno;
}

}  // namespace cutover
