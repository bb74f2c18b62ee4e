#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <vector>

#include "system/file_descriptor.h"

namespace cutover {

// The incarnations of one host that run on this machine, known without the directory. Each holds
// names in the abstract namespace of unix(7), which the kernel removes when the process exits. The
// sockets accept no connection.
class LocalIncarnations {
 public:
  // Two daemons are the same host if they have `host_name` and any of `etcd_endpoints` in common.
  LocalIncarnations(const std::string& host_name, const std::vector<std::string>& etcd_endpoints);

  // 0 if none runs.
  uint64_t FindHighest() const;

  // Whether any host with one of the endpoints runs.
  bool HasRunningHost() const;

  // Shows `incarnation` to other processes until this object is destroyed.
  absl::Status PublishIncarnation(uint64_t incarnation);

 private:
  absl::Status BindName(const std::string& name);

  // One of each for every endpoint.
  std::vector<std::string> name_prefixes_;
  std::vector<std::string> cluster_prefixes_;
  std::vector<FileDescriptor> sockets_;
};

}  // namespace cutover
