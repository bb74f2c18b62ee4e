#include "migration/prepare_responder.h"

#include <algorithm>

namespace cutover {
namespace {

// Further announcements are dropped, and their sources repeat them.
constexpr size_t kMaxPending = 4096;

}  // namespace

PrepareResponder::PrepareResponder(MigrationContext& context)
    : context_(context), probe_timer_(context.timers, [this] { Reply(); }) {}

void PrepareResponder::OnPrepare(const Link& from, const wire::Announcement& prepare) {
  const wire::Route& next = prepare.route();
  if (prepare.peers_size() > kMaxAnnouncedPeers || pending_.size() >= kMaxPending) return;
  Pending pending{from.GetHost(), HostRef::FromProto(next.host()), context_.timers.Now()};
  if (!IsIntroduction(prepare)) {
    Route& route = context_.router.GetRoutes().GetRoute(VmId{next.vm()});
    if (route.epoch < next.epoch() && !route.is_gone) {
      route.TrackMove(next.epoch());
      route.alternate = &context_.router.GetLinks().GetLink(pending.destination);
    }
  }
  pending.reply.set_vm(next.vm());
  pending.reply.set_epoch(next.epoch());
  *pending.reply.mutable_peers() = prepare.peers();
  // Relayed introductions differ only in their destination.
  const bool is_repeat = std::ranges::any_of(pending_, [&](const Pending& other) {
    return other.reply.vm() == next.vm() && other.reply.epoch() == next.epoch() &&
           other.destination.id == pending.destination.id &&
           std::ranges::equal(other.reply.peers(), prepare.peers());
  });
  if (!is_repeat) pending_.push_back(std::move(pending));
  Reply();
}

void PrepareResponder::Reply() {
  LinkTable& links = context_.router.GetLinks();
  const TimePoint now = context_.timers.Now();
  // The veto must reach the source before that stops waiting.
  const Duration connect_timeout = context_.options.prepare_timeout * 2 / 3;
  std::erase_if(pending_, [&](Pending& pending) {
    Link& destination = links.GetLink(pending.destination);
    const bool is_connected =
        destination.GetLastHeard() >= pending.start - context_.options.repeat_interval;
    if (!is_connected && now - pending.start < connect_timeout + destination.GetRoundTrip()) {
      destination.Probe(now);
      return false;
    }
    wire::Control control;
    *control.mutable_prepare_reply() = std::move(pending.reply);
    control.mutable_prepare_reply()->set_is_veto(!is_connected);
    links.GetLink(pending.source).SendControl(control, Urgency::kBatched);
    return true;
  });
  if (!pending_.empty()) probe_timer_.StartNoLaterThan(now + context_.options.repeat_interval);
}

}  // namespace cutover
