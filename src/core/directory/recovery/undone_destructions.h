#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "directory/store/store_client.h"

namespace cutover {

// Passes to `done` those of `destructions`, which must not be empty, whose VM has a record that is
// not DESTROYED, as after a restore. `done` never runs if the generation changes.
[[nodiscard]] RequestHandle FindUndoneDestructions(
    StoreClient& client, std::vector<AttemptId> destructions,
    std::function<void(std::vector<AttemptId>)> done);

}  // namespace cutover
