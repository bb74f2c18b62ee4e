#include "system/write_text.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace cutover {

size_t WriteText(int descriptor, std::string_view text) {
  size_t offset = 0;
  while (offset < text.size()) {
    ssize_t count = write(descriptor, &text[offset], text.size() - offset);
    if (count < 0 && errno == EAGAIN) {
      pollfd request = {.fd = descriptor, .events = POLLOUT};
      count = std::min(poll(&request, 1, -1), 0);
    }
    if (count < 0 && errno != EINTR) break;
    offset += std::max<ssize_t>(count, 0);
  }
  return offset;
}

}  // namespace cutover
