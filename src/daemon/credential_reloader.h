#pragma once

#include "event_loop/loop_thread.h"
#include "tls/credentials.h"

namespace cutover {

// Reloads a CredentialStore within about a second of a change to its files.
class CredentialReloader {
 public:
  // `thread` does the file I/O, and must have stopped before the reloader is destroyed.
  CredentialReloader(CredentialStore& store, LoopThread& thread);

 private:
  void CheckFiles();

  CredentialStore& store_;
  // Another user of the store may have reloaded it since.
  std::shared_ptr<const Credentials> logged_credentials_;
  CredentialFileVersions loaded_versions_{};
  absl::Status last_status_;
  Timer timer_;
};

}  // namespace cutover
