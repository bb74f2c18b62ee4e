#include "rpc/address.h"

namespace cutover {

void ReadAddresses(const TomlTable& table, std::string_view key,
                   std::vector<std::string>& addresses) {
  table.Require(key);
  table.ReadStrings(key, addresses);
  if (addresses.empty()) table.Reject(key, "must list at least one HOST:PORT");
  for (std::string& address : addresses) {
    if (const absl::StatusOr<HostPort> parsed = ParseHostPort(address); parsed.ok()) {
      address = parsed->Format();
    } else {
      table.Reject(key, std::string(parsed.status().message()));
    }
  }
}

}  // namespace cutover
