#include "client/console_reader.h"

#include "base/check.h"
#include "directory/records/names.h"

namespace cutover {

absl::StatusOr<ConsoleReader::Chunk> ConsoleReader::ReadChunk() {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", locator_.GetName()));
  v1::ReadConsoleRequest request;
  request.set_offset(offset_);
  const auto reply = locator_.CallOwner<v1::ReadConsoleReply>(request);
  if (!reply.ok()) return reply.status();
  Chunk chunk{reply->offset() - std::min(offset_, reply->offset()), reply->data()};
  if (reply->has_exit()) chunk.exit = reply->exit();
  offset_ = reply->offset() + reply->data().size();
  return chunk;
}

}  // namespace cutover
