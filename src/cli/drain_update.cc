#include "cli/drain_update.h"

#include <fmt/format.h>

#include "base/check.h"
#include "client/confirmed_command.h"
#include "daemon/wall_clock.h"
#include "drain/drain_settings.h"

namespace cutover {
namespace {

using Request = v1::UpdateDrainsRequest;
using Reply = v1::UpdateDrainsResponse;

// A host of version 0.4.0 waits for the hosts of a cancelled drain only if the request has its id.
absl::Status ConfirmCancellations(ClusterClient& client, Request request, const Reply& reply) {
  if (reply.is_confirmed() || request.id() != 0 || request.action() != Request::ACTION_CANCEL)
    return absl::OkStatus();
  for (const uint64_t id : reply.ids()) {
    request.set_id(id);
    CUTOVER_RETURN_IF_ERROR(SendConfirmedCommand<Reply>(client, request).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::DrainList> ReadDrains(ClusterClient& client, uint64_t id) {
  v1::GetDrainsRequest request;
  request.set_id(id);
  request.set_defer_loss_check(true);
  return client.CallAnyHost<v1::DrainList>(request);
}

// `before` is the drain's status before it was resumed. It lacks the deadline's duration, so that
// counts from the start of the drain.
absl::Status RenewRemovedDeadline(ClusterClient& client, const v1::DrainStatus& before) {
  if (!HasDeadlinePassed(before.settings(), GetUnixMilliseconds())) return absl::OkStatus();
  const absl::StatusOr<v1::DrainList> after = ReadDrains(client, before.id());
  if (!after.ok() || after->drains(0).settings().deadline_unix_ms() != 0) return after.status();
  Request request;
  request.set_id(before.id());
  request.mutable_settings()->set_deadline_unix_ms(
      GetUnixMilliseconds() + before.settings().deadline_unix_ms() - before.start_unix_ms());
  return SendConfirmedCommand<Reply>(client, request).status();
}

// A host of version 0.4.0 removes a deadline that has passed.
absl::StatusOr<Reply> ResumeAndRenewDeadlines(ClusterClient& client, const Request& request) {
  const absl::StatusOr<v1::DrainList> before = ReadDrains(client, request.id());
  if (!before.ok()) return before.status();
  absl::StatusOr<Reply> reply = SendConfirmedCommand<Reply>(client, request);
  // An unconfirmed command may have removed them too.
  if (!reply.ok() && !IsRetryable(reply.status())) return reply;
  for (const v1::DrainStatus& drain : before->drains()) {
    const absl::Status status = RenewRemovedDeadline(client, drain);
    if (status.ok()) continue;
    return absl::UnavailableError(
        fmt::format("the result is unknown: drain {} may run without its deadline; resume it again "
                    "with --deadline: {}",
                    drain.id(), std::string(status.message())));
  }
  return reply;
}

}  // namespace

absl::StatusOr<Reply> SendDrainUpdate(ClusterClient& client, const Request& request) {
  if (request.action() == Request::ACTION_RESUME && !request.settings().has_deadline_unix_ms())
    return ResumeAndRenewDeadlines(client, request);
  absl::StatusOr<Reply> reply = SendConfirmedCommand<Reply>(client, request);
  if (reply.ok()) CUTOVER_RETURN_IF_ERROR(ConfirmCancellations(client, request, *reply));
  return reply;
}

}  // namespace cutover
