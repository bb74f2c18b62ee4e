#include "rpc/address.h"

namespace cutover {

void ReadAddresses(const TomlTable& table, std::string_view key,
                   std::vector<std::string>& addresses) {
  table.Require(key);
  table.ReadStrings(key, addresses);
  if (addresses.empty()) table.Reject(key, "must list at least one HOST:PORT");
  for (const std::string& address : addresses) {
    const absl::Status status = ParseHostPort(address).status();
    if (!status.ok()) table.Reject(key, std::string(status.message()));
  }
}

}  // namespace cutover
