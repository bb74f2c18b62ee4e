#include "client/console_reader.h"

#include "base/check.h"
#include "directory/names.h"

namespace cutover {

absl::StatusOr<ConsoleReader::Chunk> ConsoleReader::ReadChunk() {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", locator_.GetName()));
  const absl::StatusOr<v1::ReadConsoleReply> reply = CallOwner();
  if (!reply.ok()) return reply.status();
  Chunk chunk{reply->offset() - std::min(offset_, reply->offset()), reply->data()};
  if (reply->has_exit()) chunk.exit = reply->exit();
  offset_ = reply->offset() + reply->data().size();
  return chunk;
}

absl::StatusOr<v1::ReadConsoleReply> ConsoleReader::CallOwner() {
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  for (;;) {
    if (!is_owner_known_)
      CUTOVER_RETURN_IF_ERROR(locator_.WaitForOwner(deadline - GetSteadyTime()));
    v1::ReadConsoleRequest request;
    request.set_id(locator_.GetId());
    request.set_offset(offset_);
    auto reply = client_.GetRpc().Call<v1::ReadConsoleReply>(locator_.GetAddress(), request,
                                                             kDefaultCallTimeout / 4);
    is_owner_known_ = reply.ok();
    if (!IsRetryable(reply.status()) || GetSteadyTime() >= deadline) return reply;
  }
}

}  // namespace cutover
