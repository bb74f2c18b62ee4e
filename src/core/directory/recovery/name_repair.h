#pragma once

#include <functional>
#include <optional>
#include <string>

#include "directory/store/store_client.h"

namespace cutover {

// Gives a name to a namesake of a higher priority than the name's VM: one that runs has the
// highest, then one of which only one side of a handoff holds a copy, and a lost one has none. It
// covers `vm_name`, or every name if that is nullopt. `done` runs also after an error, since the
// next recovery repeats the repair. `timeout` is per transaction.
[[nodiscard]] RequestHandle RepairNames(StoreClient& client,
                                        const std::optional<std::string>& vm_name, Duration timeout,
                                        std::function<void()> done);

}  // namespace cutover
