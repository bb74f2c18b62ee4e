#pragma once

#include <string>

#include "client/vm_locator.h"

namespace cutover {

// Reads a native guest's output in order, from whichever host owns the VM.
class ConsoleReader {
 public:
  struct Chunk {
    // The bytes before `data` that the guest overwrote before they were read.
    uint64_t skipped_bytes = 0;
    std::string data;
    // Set if the guest has ended, so that no output will follow.
    std::optional<v1::GuestExit> exit;
  };

  // `client` must outlive the reader.
  ConsoleReader(ClusterClient& client, std::string name) : locator_(client, std::move(name)) {}

  // Returns what was written since the last call, which may be nothing.
  absl::StatusOr<Chunk> ReadChunk();
  // True once a host or the directory has shown that the VM exists.
  bool HasFoundVm() const { return locator_.GetId() != 0; }

 private:
  VmLocator locator_;
  uint64_t offset_ = 0;
};

}  // namespace cutover
