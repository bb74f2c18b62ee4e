#include "drain/agent/directive_order.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Two directives have one counter only if a host before version 0.6.0 wrote one after a restore.
// The one with a cordon then counts as newer.
std::pair<uint64_t, bool> GetCounterKey(const records::HostDirective& directive) {
  return {directive.generation(), directive.cordon_generation() != 0};
}

}  // namespace

void DirectiveOrder::AddGeneration(GenerationId id) {
  if (id != 0 && std::ranges::count(generations_, id) == 0) generations_.push_back(id);
}

bool DirectiveOrder::IsOlder(const records::HostDirective& stored,
                             const records::HostDirective& enforced) const {
  if (GetCounterKey(stored) < GetCounterKey(enforced)) return true;
  if (stored.directory_generation() == enforced.directory_generation()) return false;
  const size_t stored_rank = GetRank(stored);
  const size_t enforced_rank = GetRank(enforced);
  if (stored_rank != enforced_rank) return stored_rank < enforced_rank;
  // Both predate the process, and only clocks order them. That is no proof of an uncordon.
  return enforced.cordon_generation() != 0 && stored.cordon_generation() == 0;
}

size_t DirectiveOrder::GetRank(const records::HostDirective& directive) const {
  const auto found = std::ranges::find(generations_, directive.directory_generation());
  return found == generations_.end() ? 0 : found - generations_.begin() + 1;
}

}  // namespace cutover
