#include "runner/fleet.h"

namespace cutover {

LinkCondition GetLinkCondition(const std::vector<LinkFaultRule>& rules, Node sender,
                               Node receiver) {
  LinkCondition condition;
  for (const LinkFaultRule& rule : rules) {
    const bool is_outbound = rule.target == sender && rule.remote.value_or(receiver) == receiver;
    const bool is_inbound = rule.target == receiver && rule.remote.value_or(sender) == sender;
    if (!is_outbound && !is_inbound) continue;
    condition.is_dropped |= is_outbound ? rule.drops_outbound : rule.drops_inbound;
    condition.delay += rule.delay;
  }
  return condition;
}

}  // namespace cutover
