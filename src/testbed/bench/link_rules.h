#pragma once

#include <vector>

#include "cutover/internal/bench.pb.h"
#include "runner/fleet.h"

namespace cutover {

bench::NodeId EncodeNode(Node node);
Node DecodeNode(const bench::NodeId& id);

// Encodes `rules` into `encoded`, and returns whether that changed it.
bool UpdateLinkRules(const std::vector<LinkFaultRule>& rules, bench::LinkRules& encoded);
std::vector<LinkFaultRule> DecodeLinkRules(const bench::LinkRules& encoded);

// The rules for links between hosts that the host's own transport enforces: those that target it,
// and all that lose packets, since only a sender drops them.
std::vector<LinkFaultRule> SelectHostRules(const std::vector<LinkFaultRule>& rules,
                                           uint32_t host_index);

}  // namespace cutover
