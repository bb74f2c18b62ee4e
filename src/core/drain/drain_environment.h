#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/mutation.h"
#include "base/timer.h"
#include "directory/records/vm_directory.h"
#include "directory/store/store_client.h"
#include "drain/host_probe.h"

namespace cutover {

namespace records {
class HostLoad;
}

// Runs once, and never from within the call. The load is empty if the host has not answered.
using LoadCallback = std::function<void(const records::HostLoad&)>;
using LoadFunction = std::function<void(const HostRef&, LoadCallback)>;

// What the daemon or the simulator provides to DrainAgent and DrainClient. The references must
// outlive both, and their callbacks must run on the thread that owns `timers`.
struct DrainEnvironment {
  TimerQueue& timers;
  StoreClient& store;
  // A clock that hosts roughly share. Only deadlines and the age of reports depend on it.
  std::function<int64_t()> get_unix_ms;
  // For DrainClient. If it is null, plans count every registered host, and only the sources probe.
  ProbeFunction probe_host = nullptr;
  // Unless null, GetDrains passes it each VM whose source died during an attempt, since the
  // destination may not know of that attempt.
  std::function<void(const VmView&)> on_orphaned_vm = nullptr;
  Mutation mutation = Mutation::kNone;
  // For DrainClient: the host that it runs on, whose commands fail once that is fenced.
  std::optional<HostRef> requester = std::nullopt;
  // For DrainClient. If it is null, a dry run counts the VMs' whole memory.
  LoadFunction query_load = nullptr;
};

}  // namespace cutover
