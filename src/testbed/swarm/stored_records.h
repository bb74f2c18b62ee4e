#pragma once

#include <string>

#include "base/check.h"
#include "simulator/world.h"

namespace cutover::swarm {

// The directory's current value at `key`, without a request. Empty if there is none.
template <typename Record>
Record ReadRecord(simulator::World& world, const std::string& key) {
  Record record;
  if (const auto entry = world.GetDirectory().GetDatabase().Get(key)) {
    CUTOVER_CHECK(record.ParseFromString(entry->value));
  }
  return record;
}

}  // namespace cutover::swarm
