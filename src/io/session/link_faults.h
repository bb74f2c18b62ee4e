#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// What happens to the traffic between this host and another. Datagrams are dropped silently. A TCP
// connection stalls in the dropped direction, and is not reset.
struct LinkFault {
  bool drop_outbound = false;
  bool drop_inbound = false;
  Duration outbound_delay{};
  Duration inbound_delay{};
  // The probability that an outbound datagram is lost. It does not apply to TCP.
  double loss_probability = 0;

  bool operator==(const LinkFault&) const = default;
};

// Faults that a benchmark injects into a Transport. Thread-safe. A change applies to every packet
// that is transmitted or read after the call returns.
class LinkFaults {
 public:
  // Each call replaces the earlier one for the same scope, so `{}` heals.
  void SetForAllHosts(const LinkFault& fault);
  void SetForHost(std::string_view host_name, const LinkFault& fault);
  // Sets every scope at once.
  void Replace(const LinkFault& common_fault, std::map<HostId, LinkFault> host_faults);

  // Both scopes combined: either one drops, and delays add up.
  LinkFault GetFault(HostId host) const;

 private:
  struct Snapshot {
    LinkFault common_fault;
    std::map<HostId, LinkFault> host_faults;

    bool operator==(const Snapshot&) const = default;
  };

  void Publish(absl::FunctionRef<void(Snapshot&)> modify);

  // For writers. Readers take no lock, so each distinct snapshot is kept and never changes.
  std::mutex mutex_;
  std::list<Snapshot> snapshots_{1};
  std::atomic<const Snapshot*> current_ = &snapshots_.front();
};

// `faults` may be null.
inline LinkFault GetLinkFault(const LinkFaults* faults, HostId host) {
  return faults != nullptr ? faults->GetFault(host) : LinkFault{};
}

}  // namespace cutover
