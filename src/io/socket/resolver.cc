#include "socket/resolver.h"

namespace cutover {

void Resolver::Resolve(const std::string& address, const Callback& done) {
  const absl::StatusOr<SocketAddress> numeric_address =
      SocketAddress::Resolve(address, family_, SocketAddress::Lookup::kNumericOnly);
  if (numeric_address.ok()) {
    done(numeric_address);
    return;
  }
  if (!thread_.TryStart()) {
    done(absl::UnavailableError("cannot create a thread to resolve " + address));
    return;
  }
  thread_.Post([this, address, done] {
    loop_.Post([done, result = SocketAddress::Resolve(
                          address, family_, SocketAddress::Lookup::kAllowNames)] { done(result); });
  });
}

}  // namespace cutover
