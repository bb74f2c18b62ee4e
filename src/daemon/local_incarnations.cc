#include "daemon/local_incarnations.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstddef>
#include <fstream>
#include <set>

#include "base/check.h"
#include "base/ids.h"
#include "system/system_error.h"

namespace cutover {

LocalIncarnations::LocalIncarnations(const std::string& host_name,
                                     const std::vector<std::string>& etcd_endpoints) {
  for (const std::string& endpoint : std::set(etcd_endpoints.begin(), etcd_endpoints.end())) {
    // A socket name has at most 107 bytes, so it holds a hash.
    const HostId hash = GetHostId(fmt::format("{}@{}", host_name, endpoint));
    name_prefixes_.push_back(fmt::format("cutoverd/{:016x}/", static_cast<uint64_t>(hash)));
    cluster_prefixes_.push_back(
        fmt::format("cutoverd-cluster/{:016x}/", static_cast<uint64_t>(GetHostId(endpoint))));
  }
}

uint64_t LocalIncarnations::FindHighest() const {
  uint64_t highest = 0;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    for (const std::string& prefix : name_prefixes_) {
      const size_t offset = line.find(prefix);
      uint64_t incarnation = 0;
      if (offset != std::string::npos &&
          absl::SimpleAtoi(line.substr(offset + prefix.size()), &incarnation)) {
        highest = std::max(highest, incarnation);
      }
    }
  }
  return highest;
}

bool LocalIncarnations::HasRunningHost() const {
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    for (const std::string& prefix : cluster_prefixes_) {
      if (line.find(prefix) != std::string::npos) return true;
    }
  }
  return false;
}

absl::Status LocalIncarnations::PublishIncarnation(uint64_t incarnation) {
  for (size_t index = 0; index < name_prefixes_.size(); ++index) {
    const std::string name = name_prefixes_[index] + std::to_string(incarnation);
    CUTOVER_RETURN_IF_ERROR(BindName(name));
    CUTOVER_RETURN_IF_ERROR(BindName(cluster_prefixes_[index] + name));
  }
  return absl::OkStatus();
}

absl::Status LocalIncarnations::BindName(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, &address.sun_path[1]);
  const auto size_bytes = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size());
  const int descriptor =
      sockets_.emplace_back(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)).Get();
  if (descriptor < 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), size_bytes) != 0) {
    return MakeSystemError("bind the Unix socket @" + name);
  }
  return absl::OkStatus();
}

}  // namespace cutover
