#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/counters.h"
#include "swarm/fault_injector.h"
#include "swarm/plan.h"

namespace cutover::swarm {

// What happened in one or more seeds. Trivially copyable, so that processes can share it.
struct Statistics {
  uint64_t seed_count = 0;
  uint64_t repeated_seed_count = 0;
  uint64_t event_count = 0;
  uint64_t virtual_us = 0;
  uint64_t completion_count = 0;
  uint64_t api_reply_count = 0;
  uint64_t refused_call_count = 0;
  uint64_t operator_answer_count = 0;
  uint64_t restore_count = 0;
  uint64_t scheduler_fault_count = 0;
  uint64_t lost_vm_count = 0;
  // Indexed by v1::MigrationOutcome.
  std::array<uint64_t, v1::MigrationOutcome_ARRAYSIZE> outcome_counts{};
  FaultCounts fault_counts{};
  Counters counters;

  void Add(const Statistics& other);
};

struct SeedResult {
  // The first broken promise; empty if the seed passed.
  std::string violation;
  Statistics statistics;
  // Differs between two runs of one seed if anything is not deterministic.
  uint64_t digest = 0;
};

// Sets up the seed's world, injects its faults, heals, and requires convergence.
SeedResult RunSeed(uint64_t seed, const PlanOverrides& overrides,
                   const simulator::Fabric::TraceSink& trace_sink = nullptr);

}  // namespace cutover::swarm
