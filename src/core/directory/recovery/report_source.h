#pragma once

#include <optional>
#include <vector>

#include "directory/records/vm_directory.h"

namespace cutover {

// How many VMs a report claims, or an audit checks, at once. Each takes about 3 KiB meanwhile.
inline constexpr size_t kMaxConcurrentClaims = 256;

// What a host knows that the directory may have forgotten.
class ReportSource {
 public:
  virtual ~ReportSource() = default;

  // The VMs of which the host holds a whole copy, be it running, sealed or READY.
  virtual std::vector<VmId> ListCopies() const = 0;
  // The transition that claims the copy in its present state: kNone while the VM's creation is
  // being recorded, and nullopt if the host no longer holds it.
  virtual std::optional<TransitionRequest> GetClaim(VmId vm) const = 0;
  // The other hosts to which it has a link, for its routes and attempts.
  virtual std::vector<HostRef> ListPeerHosts() const = 0;

  // Points the link to the host at `host`, which has taken its name back from a higher incarnation.
  virtual void RevertPeerHost(const HostRef& host) = 0;

  // Stops and frees a running copy, because `view` has another host's claim at a higher epoch.
  virtual void StopDuplicate(VmId vm, const VmView& view) = 0;
};

}  // namespace cutover
