#pragma once

#include <map>
#include <memory>

#include "migration/attempt.h"

namespace cutover {

// How often a source repeats its request for staged writes.
inline Duration GetStagingRequestInterval(const MigrationOptions& options) {
  return 5 * options.repeat_interval;
}

// The peers' side of staged writes: while a source asks for it, this host sends a second copy of
// each write to the moving VM to its destination. Copies are paced like pages, so they take only
// what the channels leave of the path. One that would have to wait is not sent, and none is
// repeated: the source then forwards those bytes.
class WriteStager {
 public:
  explicit WriteStager(MigrationContext& context);
  ~WriteStager();

  // `next_route` names the VM, the attempt's epoch and its destination.
  void OnRequest(const wire::Route& next_route);

 private:
  class Lease;

  MigrationContext& context_;
  std::map<VmId, std::unique_ptr<Lease>> leases_;
};

}  // namespace cutover
