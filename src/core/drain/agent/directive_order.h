#pragma once

#include <cstddef>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "directory/store/key_value_store.h"

namespace cutover {

// Orders the directives of one host, as one of its processes can. After two restores, their
// counters may be from separate histories of the directory.
class DirectiveOrder {
 public:
  // Call it with the generation of each read of the directive.
  void AddGeneration(GenerationId id);

  // True if `stored` must not replace `enforced`.
  bool IsOlder(const records::HostDirective& stored, const records::HostDirective& enforced) const;

 private:
  // From 1 in order of time, or 0 if the process has not read in the generation of `directive`. A
  // command needs its host's report in its generation, so such a directive predates the process.
  size_t GetRank(const records::HostDirective& directive) const;

  std::vector<GenerationId> generations_;
};

}  // namespace cutover
