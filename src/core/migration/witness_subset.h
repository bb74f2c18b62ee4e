#pragma once

#include <vector>

#include "cutover/internal/wire.pb.h"

namespace cutover {

// The ascending indexes of the `candidates` that a source names as witnesses, by the criteria of
// docs/protocol.md#witnesses. Never empty unless `candidates` is: a witness that may go down is
// better than none.
std::vector<size_t> SelectWitnessSubset(const wire::WitnessStatus& source,
                                        const wire::WitnessStatus& destination,
                                        const std::vector<wire::WitnessStatus>& candidates);

}  // namespace cutover
