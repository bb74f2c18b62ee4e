#include "drain/scheduler/candidate_racks.h"

#include <map>
#include <memory>

namespace cutover {

void AddRackGroups(const HostEntry& host, RackGroups& groups) {
  if (!host.HasReported()) return;
  const records::HostUsage& usage = host.usage;
  for (int index = 0; index < usage.anti_affinity_groups_size(); ++index) {
    groups.emplace(usage.anti_affinity_groups(index), index < usage.anti_affinity_vm_ids_size()
                                                          ? usage.anti_affinity_vm_ids(index)
                                                          : 0);
  }
}

void SetRackGroups(const DrainSnapshot& snapshot, std::span<Candidate> candidates) {
  std::map<uint32_t, std::shared_ptr<RackGroups>> groups_by_rack;
  for (const auto& [name, host] : snapshot.hosts) {
    if (!host.GetRack() || host.usage.anti_affinity_groups().empty()) continue;
    std::shared_ptr<RackGroups>& groups = groups_by_rack[*host.GetRack()];
    if (groups == nullptr) groups = std::make_shared<RackGroups>();
    AddRackGroups(host, *groups);
  }
  for (Candidate& candidate : candidates) {
    if (candidate.rack) candidate.capacity.rack_groups = groups_by_rack[*candidate.rack];
  }
}

}  // namespace cutover
