#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tls/identity.h"

namespace cutover {

// What a method does, which decides who may call it. An operator may call all.
enum class Access : uint8_t {
  // Changes the fleet, and is audited.
  kChange,
  // Returns a guest's own data.
  kReadGuestData,
  // Also for readers.
  kRead,
  // Also for readers, and for the guest of the VM concerned.
  kLocateVm,
  // Also for the guest of the VM concerned.
  kActAsGuest,
  kAnyCertificate,
};

struct CallInfo {
  // As GetMethodPath returns it.
  std::string method;
  Access access = Access::kChange;
  // Empty without TLS.
  std::optional<Identity> client;

  bool IsFromGuest() const { return client.has_value() && client->role == Role::kGuest; }
  // True also without an identity, as without TLS.
  bool IsFromOperator() const { return !client.has_value() || client->role == Role::kOperator; }
  // PermissionDenied if the client is the guest of another VM.
  absl::Status CheckVmAccess(const std::string& vm_name) const;
};

// `path` is as GetMethodPath returns it. A method that is not classified is a change.
Access GetMethodAccess(std::string_view path);

// PermissionDenied unless the holder of a certificate with `identity` may call the method `path`.
// The handler must still call CheckVmAccess.
absl::Status CheckMethodAccess(std::string_view path, const std::optional<Identity>& identity);

}  // namespace cutover
