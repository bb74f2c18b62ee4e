#include "socket/splice_pipe.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

namespace cutover {
namespace {

constexpr int kPipeBytes = 256 << 10;

}  // namespace

ssize_t SplicePipe::Send(int socket, const SegmentList& segments) {
  if (!write_end_.IsValid() && !Open()) return -1;
  const std::span<const iovec> vectors = segments.GetVectors();
  const ssize_t size =
      vmsplice(write_end_.Get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
  if (size < 0) return size;
  const int flags = std::cmp_less(size, segments.GetRemainingBytes()) ? SPLICE_F_MORE : 0;
  const ssize_t sent_size = splice(read_end_.Get(), nullptr, socket, nullptr, size, flags);
  const ssize_t unsent_size = size - std::max<ssize_t>(sent_size, 0);
  if (unsent_size > 0) {
    const int error = errno;
    // The next call opens another pipe, since what remains in this one is not its to send.
    if (splice(read_end_.Get(), nullptr, null_device_.Get(), nullptr, unsent_size, 0) !=
        unsent_size) {
      write_end_ = FileDescriptor();
      read_end_ = FileDescriptor();
    }
    errno = error;
  }
  return sent_size;
}

bool SplicePipe::Open() {
  null_device_ = FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
  std::array<int, 2> ends{};
  if (!null_device_.IsValid() || pipe2(ends.data(), O_CLOEXEC) != 0) return false;
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  fcntl(write_end_.Get(), F_SETPIPE_SZ, kPipeBytes);
  return true;
}

}  // namespace cutover
