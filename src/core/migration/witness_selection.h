#pragma once

#include <vector>

#include "migration/attempt.h"

// How a source chooses the witnesses of an attempt. An interrupted handoff waits for them, so each
// must have answered since `start_time`, when the attempt began. The cut never waits for one.
namespace cutover {

// Pings each candidate that has not been heard from lately, and refreshes its WitnessStatus.
void ProbeWitnessCandidates(const Attempt& attempt, TimePoint start_time);

void SendWitnessStatus(const MigrationContext& context, Link& source);

// Has the destination connect to each candidate, so that no handshake precedes a vote.
void IntroduceWitnessCandidates(const Attempt& attempt);

// At most kMaxWitnessCount. They are
// those that SelectWitnessSubset chooses among the candidates that have answered.
std::vector<HostRef> SelectWitnesses(const Attempt& attempt, TimePoint start_time);

}  // namespace cutover
