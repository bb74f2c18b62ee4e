#include "session/link_faults.h"

#include <algorithm>
#include <utility>

namespace cutover {

void LinkFaults::SetForAllHosts(const LinkFault& fault) {
  Publish([&](Snapshot& snapshot) { snapshot.common_fault = fault; });
}

void LinkFaults::SetForHost(std::string_view host_name, const LinkFault& fault) {
  Publish([&](Snapshot& snapshot) {
    snapshot.host_faults[GetHostId(host_name)] = fault;
    if (fault == LinkFault{}) snapshot.host_faults.erase(GetHostId(host_name));
  });
}

void LinkFaults::Replace(const LinkFault& common_fault, std::map<HostId, LinkFault> host_faults) {
  Publish([&](Snapshot& snapshot) { snapshot = {common_fault, std::move(host_faults)}; });
}

void LinkFaults::Publish(absl::FunctionRef<void(Snapshot&)> modify) {
  const std::lock_guard lock(mutex_);
  Snapshot snapshot = *current_;
  modify(snapshot);
  const auto found = std::ranges::find(snapshots_, snapshot);
  current_ = found != snapshots_.end() ? &*found : &snapshots_.emplace_back(std::move(snapshot));
}

LinkFault LinkFaults::GetFault(HostId host) const {
  const auto& [common, host_faults] = *current_;
  const auto found = host_faults.find(host);
  if (found == host_faults.end()) return common;
  const LinkFault& fault = found->second;
  return {
      .drop_outbound = common.drop_outbound || fault.drop_outbound,
      .drop_inbound = common.drop_inbound || fault.drop_inbound,
      .outbound_delay = common.outbound_delay + fault.outbound_delay,
      .inbound_delay = common.inbound_delay + fault.inbound_delay,
      .loss_probability = 1 - ((1 - common.loss_probability) * (1 - fault.loss_probability)),
  };
}

}  // namespace cutover
