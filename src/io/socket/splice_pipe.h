#pragma once

#include <sys/types.h>

#include "socket/segment_list.h"
#include "system/file_descriptor.h"

namespace cutover {

// Sends memory to a socket by reference, without copying it. The pipe is empty between calls, so
// the connections of one thread share it: an unprivileged user's pipe capacity is limited.
class SplicePipe {
 public:
  // Like writev. The kernel reads the bytes at any time until the peer has received them, so they
  // must be guest memory, which is never reused. The calling thread must block SIGPIPE.
  ssize_t Send(int socket, const SegmentList& segments);

 private:
  bool Open();

  FileDescriptor read_end_;
  FileDescriptor write_end_;
  FileDescriptor null_device_;
};

}  // namespace cutover
