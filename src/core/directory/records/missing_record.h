#pragma once

#include <functional>

#include "base/ids.h"
#include "base/mutation.h"
#include "cutover/internal/records.pb.h"
#include "directory/store/store_client.h"

namespace cutover {

// One try to write the record and the name of a VM that a restore has erased. It does nothing if
// the VM has a record or is retired, if `writer` is fenced, or in another generation. The caller
// learns the result by reading the record.
[[nodiscard]] RequestHandle WriteMissingRecord(StoreClient& client, const HostRef& writer,
                                               const records::VmRecord& record, Mutation mutation,
                                               std::function<void()> done);

}  // namespace cutover
