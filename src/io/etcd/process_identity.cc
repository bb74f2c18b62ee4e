#include "etcd/process_identity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>
#include <vector>

namespace cutover {
namespace {

// Indexes among the fields of /proc/PID/stat that follow the command name; see proc(5).
constexpr size_t kStateField = 0;
constexpr size_t kThreadCountField = 17;
constexpr size_t kStartTimeField = 19;

struct ProcessStat {
  uint64_t start_ticks = 0;
  bool has_exited = false;
};

std::string ReadText(const std::string& path, char delimiter = '\n') {
  std::ifstream file(path);
  std::string text;
  std::getline(file, text, delimiter);
  return text;
}

std::optional<ProcessStat> ReadProcessStat(int pid) {
  const std::string text = ReadText(fmt::format("/proc/{}/stat", pid), '\0');
  // The command name may itself hold spaces and parentheses.
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  ProcessStat stat;
  int thread_count = 0;
  if (fields.size() <= kStartTimeField ||
      !absl::SimpleAtoi(fields[kStartTimeField], &stat.start_ticks) ||
      !absl::SimpleAtoi(fields[kThreadCountField], &thread_count)) {
    return std::nullopt;
  }
  // The main thread is a zombie as soon as it exits, while other threads may still run.
  stat.has_exited = (fields[kStateField] == "Z" || fields[kStateField] == "X") && thread_count <= 1;
  return stat;
}

}  // namespace

std::string ReadBootId() { return ReadText("/proc/sys/kernel/random/boot_id"); }

std::optional<uint64_t> ReadProcessStartTicks(int pid) {
  const std::optional<ProcessStat> stat = ReadProcessStat(pid);
  return stat ? std::optional(stat->start_ticks) : std::nullopt;
}

bool HasProcessEnded(int pid, uint64_t start_ticks) {
  if (pid <= 0) return false;
  if (const std::optional<ProcessStat> stat = ReadProcessStat(pid)) {
    return stat->has_exited || stat->start_ticks != start_ticks;
  }
  // An unreadable file is no proof: /proc may hide the processes of other users.
  return kill(pid, 0) != 0 && errno == ESRCH;
}

absl::StatusOr<records::ProcessIdentity> ReadProcessIdentity(int pid) {
  const std::optional<uint64_t> start_ticks = ReadProcessStartTicks(pid);
  struct stat pid_namespace{};
  if (!start_ticks || stat("/proc/self/ns/pid", &pid_namespace) != 0) {
    return absl::NotFoundError(fmt::format("cannot read the state of process {} from /proc", pid));
  }
  records::ProcessIdentity identity;
  // Machines that are cloned from one image share /etc/machine-id, so the host name is added.
  if (const std::string machine_id = ReadText("/etc/machine-id"); !machine_id.empty()) {
    identity.set_machine_id(machine_id + "/" + ReadText("/proc/sys/kernel/hostname"));
  }
  identity.set_boot_id(ReadBootId());
  identity.set_pid_namespace(pid_namespace.st_ino);
  identity.set_pid(pid);
  identity.set_start_ticks(*start_ticks);
  return identity;
}

bool IsProvedDead(const records::ProcessIdentity& other, const records::ProcessIdentity& self) {
  if (other.boot_id().empty() || self.boot_id().empty()) return false;
  if (other.boot_id() != self.boot_id()) {
    return !self.machine_id().empty() && other.machine_id() == self.machine_id();
  }
  return other.pid_namespace() == self.pid_namespace() &&
         HasProcessEnded(other.pid(), other.start_ticks());
}

}  // namespace cutover
