#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "host/host.h"
#include "verify/page_model.h"
#include "workload/content.h"
#include "workload/ledger_records.h"

// The checks of one VM's state at the end of a run.

namespace cutover {

// An inbound channel, and what its initiator did and was told.
struct ClaimedChannel {
  VmIndex initiator = 0;
  ChannelClaim claim;
  ExemptPeer exemption;
};

struct FinalState {
  const Topology& topology;
  const VmInspection& inspection;
  VmLayout layout;
  GuestRegisters registers;
  std::vector<ClaimedChannel> inbound;
  // In ascending order of VM.
  std::span<const ExemptPeer> exempt_peers;
  ViolationLog& violations;

  template <typename Record>
  Record Load(uint64_t address) const {
    Record record;
    inspection.memory->Read(address, ViewMutableBytes(record));
    return record;
  }

  ExemptPeer GetExemption(VmIndex peer) const;
  void AddViolation(ViolationKind kind, std::string_view detail, uint64_t count = 1) const;
};

// P1: every acknowledged stamp was seen, no ring hangs, and no port is left pending.
void CheckNotifications(const FinalState& state);

// P2: every byte is what the image, the program and the acknowledged writes imply.
void CheckMemory(const FinalState& state, PageModel& model);

// P3: each port is bound to its peer's, as often as the peer was told.
void CheckPorts(const FinalState& state);

// The grant table and the mappings are as the VM and its peers set them up.
void CheckGrants(const FinalState& state);

// Every call has completed, and no backlog is left.
void CheckOperationsEnded(const FinalState& state);

}  // namespace cutover
