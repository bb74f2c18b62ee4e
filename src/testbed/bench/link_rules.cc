#include "bench/link_rules.h"

namespace cutover {

bench::NodeId EncodeNode(Node node) {
  bench::NodeId id;
  id.set_is_member(!node.IsHost());
  id.set_index(node.index);
  return id;
}

Node DecodeNode(const bench::NodeId& id) {
  return id.is_member() ? Node::CreateMember(id.index()) : Node::CreateHost(id.index());
}

bool UpdateLinkRules(const std::vector<LinkFaultRule>& rules, bench::LinkRules& encoded) {
  if (DecodeLinkRules(encoded) == rules) return false;
  encoded.Clear();
  for (const LinkFaultRule& rule : rules) {
    bench::LinkRules::Rule& entry = *encoded.add_rules();
    *entry.mutable_target() = EncodeNode(rule.target);
    if (rule.remote.has_value()) *entry.mutable_remote() = EncodeNode(*rule.remote);
    entry.set_drops_outbound(rule.drops_outbound);
    entry.set_drops_inbound(rule.drops_inbound);
    entry.set_delay_ns(rule.delay.count());
    entry.set_loss_probability(rule.loss_probability);
    entry.set_excludes_own_rack(rule.excludes_own_rack);
  }
  return true;
}

std::vector<LinkFaultRule> DecodeLinkRules(const bench::LinkRules& encoded) {
  std::vector<LinkFaultRule> rules;
  for (const bench::LinkRules::Rule& entry : encoded.rules()) {
    rules.push_back(
        {.target = DecodeNode(entry.target()),
         .remote = entry.has_remote() ? std::optional(DecodeNode(entry.remote())) : std::nullopt,
         .drops_outbound = entry.drops_outbound(),
         .drops_inbound = entry.drops_inbound(),
         .delay = Duration(entry.delay_ns()),
         .loss_probability = entry.loss_probability(),
         .excludes_own_rack = entry.excludes_own_rack()});
  }
  return rules;
}

std::vector<LinkFaultRule> SelectHostRules(const std::vector<LinkFaultRule>& rules,
                                           uint32_t host_index) {
  std::vector<LinkFaultRule> selected = rules;
  std::erase_if(selected, [host_index](const LinkFaultRule& rule) {
    return (rule.target != Node::CreateHost(host_index) && rule.loss_probability == 0) ||
           (rule.remote.has_value() && !rule.remote->IsHost());
  });
  return selected;
}

}  // namespace cutover
