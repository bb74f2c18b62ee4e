#include "cli/line_reader.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "system/system_error.h"

namespace cutover {
namespace {

constexpr size_t kReadBytes = 64 << 10;

}  // namespace

std::optional<std::string_view> LineReader::ReadLine(bool may_block) {
  while (!HasEnded()) {
    const size_t end = std::min(buffer_.find('\n', search_start_), buffer_.size());
    if (end < buffer_.size() || is_input_closed_) {
      search_start_ = std::min(end + 1, buffer_.size());
      const size_t start = std::exchange(line_start_, search_start_);
      return std::string_view(buffer_).substr(start, end - start);
    }
    if (!FillBuffer(may_block)) break;
  }
  return std::nullopt;
}

bool LineReader::FillBuffer(bool may_block) {
  buffer_.erase(0, std::exchange(line_start_, 0));
  search_start_ = std::min(buffer_.size(), max_line_bytes_ + 1);
  buffer_.resize(search_start_);
  pollfd request = {.fd = descriptor_, .events = POLLIN};
  if (poll(&request, 1, may_block ? -1 : 0) <= 0) return may_block;
  buffer_.resize(search_start_ + kReadBytes);
  const ssize_t count = read(descriptor_, &buffer_[search_start_], kReadBytes);
  if (count < 0 && errno != EINTR && errno != EAGAIN) {
    status_ = absl::InternalError(MakeSystemError("read the input").message());
    search_start_ = 0;
  }
  is_input_closed_ = count == 0 || !status_.ok();
  buffer_.resize(search_start_ + std::max<ssize_t>(count, 0));
  return true;
}

}  // namespace cutover
