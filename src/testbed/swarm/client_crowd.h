#pragma once

#include <deque>
#include <set>

#include "simulator/testbed.h"

namespace cutover::swarm {

// More API clients than a VM has sessions for. They lose replies, and never end their sessions.
// Each call grants a page of its own, so the grant table shows how often it has run.
class ClientCrowd {
 public:
  static constexpr PageIndex kPageCount = 24;

  // `vm` has kPageCount pages and no program.
  ClientCrowd(simulator::Testbed& testbed, VmId vm, VmId grantee, uint64_t seed)
      : testbed_(testbed), vm_(vm), grantee_(grantee), random_(seed) {}

  // Starts each client at a random time within `duration`.
  void Start(Duration duration);
  bool IsIdle() const { return active_client_count_ == 0; }
  // Adds a violation if a call has run twice, or has succeeded without running.
  void CheckGrants();

  // The calls that were refused, or whose client the VM had forgotten.
  uint64_t GetRefusalCount() const { return refusal_count_; }

 private:
  void MakeCalls(simulator::GuestClient& client, PageIndex page, PageIndex end_page);

  simulator::Testbed& testbed_;
  VmId vm_;
  VmId grantee_;
  Random random_;
  std::deque<simulator::GuestClient> clients_;
  std::set<PageIndex> granted_pages_;
  uint32_t active_client_count_ = 0;
  uint64_t refusal_count_ = 0;
};

}  // namespace cutover::swarm
