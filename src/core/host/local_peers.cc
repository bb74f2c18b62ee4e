#include "host/local_peers.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

namespace cutover {
namespace {

// A backend has far more streams than its host has VMs, so this reads the shorter list.
std::vector<std::pair<VmId, const Stream*>> ListLocalStreams(const VmSet& vms, const Vm& vm) {
  std::vector<std::pair<VmId, const Stream*>> streams;
  const Endpoint& endpoint = vm.GetEndpoint();
  if (endpoint.GetStreams().size() < vms.GetAll().size()) {
    for (const auto& stream : endpoint.GetStreams()) {
      if (vms.Find(stream->GetRemote()) != nullptr)
        streams.emplace_back(stream->GetRemote(), stream.get());
    }
    std::ranges::sort(streams);
  } else {
    for (const auto& [id, other] : vms.GetAll()) {
      if (const Stream* stream = endpoint.FindStream(id)) streams.emplace_back(id, stream);
    }
  }
  return streams;
}

}  // namespace

LocalPeerList FindLocalPeers(const VmSet& vms) {
  LocalPeerList list;
  std::set<VmId> paired_vms;
  for (const auto& [id, vm] : vms.GetAll()) {
    list.scanned_count += 1 + std::min(vm->GetEndpoint().GetStreams().size(), vms.GetAll().size());
    for (const auto& [remote, stream] : ListLocalStreams(vms, *vm)) {
      const uint64_t count = stream->GetLog().GetLastAppended() + stream->GetApplied();
      if (remote <= id || count == 0) continue;
      list.pairs.push_back({id, remote, count});
      paired_vms.insert({id, remote});
    }
  }
  const auto get_ids = [](const LocalPeers& peers) { return std::pair(peers.first, peers.second); };
  for (const VmId id : paired_vms) {
    const auto& mappings = vms.Find(id)->GetDomain().GetMappings();
    list.scanned_count += mappings.GetSize();
    for (uint32_t handle = 0; handle < mappings.GetSize(); ++handle) {
      const Mapping* mapping = mappings.Find(handle);
      if (mapping == nullptr || mapping->IsFree()) continue;
      const std::pair<VmId, VmId> ids = std::minmax(id, mapping->remote);
      const auto peers = std::ranges::lower_bound(list.pairs, ids, {}, get_ids);
      if (peers != list.pairs.end() && get_ids(*peers) == ids) peers->has_mapping = true;
    }
  }
  return list;
}

}  // namespace cutover
