#include "migration/reply_transfer.h"

namespace cutover {

using Session = wire::GuestSessions::Session;

bool ReplyReceiver::RestoreReply(Session& session) const {
  if (!session.is_reply_precopied()) return true;
  const auto found = replies_.find({session.client_id(), session.sequence()});
  if (found == replies_.end()) return false;
  *session.mutable_reply() = found->second;
  return true;
}

bool ReplyReceiver::Import(wire::VmState& state) {
  for (Session& session : *state.mutable_replies()) {
    // The client had confirmed its earlier replies when `session` was exported.
    const uint64_t first_sequence = session.sequence() - session.earlier_count();
    replies_.erase(replies_.lower_bound({session.client_id(), 0}),
                   replies_.lower_bound({session.client_id(), first_sequence}));
    replies_[{session.client_id(), session.sequence()}].Swap(session.mutable_reply());
  }
  for (Session& session : *state.mutable_changed_sessions()) {
    if (!RestoreReply(session)) return false;
    for (Session& earlier : *session.mutable_earlier()) {
      if (!RestoreReply(earlier)) return false;
    }
  }
  return true;
}

}  // namespace cutover
