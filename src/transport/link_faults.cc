#include "transport/link_faults.h"

namespace cutover {

void LinkFaults::SetForAllHosts(const LinkFault& fault) {
  const std::lock_guard lock(mutex_);
  common_fault_ = fault;
  if (fault != LinkFault{}) is_used_ = true;
}

void LinkFaults::SetForHost(std::string_view host_name, const LinkFault& fault) {
  const std::lock_guard lock(mutex_);
  host_faults_[GetHostId(host_name)] = fault;
  if (fault != LinkFault{}) is_used_ = true;
}

LinkFault LinkFaults::GetFault(HostId host) const {
  if (!is_used_) return {};
  const std::lock_guard lock(mutex_);
  const auto found = host_faults_.find(host);
  if (found == host_faults_.end()) return common_fault_;
  const LinkFault& fault = found->second;
  return {
      .drop_outbound = common_fault_.drop_outbound || fault.drop_outbound,
      .drop_inbound = common_fault_.drop_inbound || fault.drop_inbound,
      .outbound_delay = common_fault_.outbound_delay + fault.outbound_delay,
      .inbound_delay = common_fault_.inbound_delay + fault.inbound_delay,
      .loss_probability = 1 - ((1 - common_fault_.loss_probability) * (1 - fault.loss_probability)),
  };
}

}  // namespace cutover
