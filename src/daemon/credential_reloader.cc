#include "daemon/credential_reloader.h"

#include <spdlog/spdlog.h>

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

CredentialReloader::CredentialReloader(CredentialStore& store, CredentialFiles files,
                                       LoopThread& thread)
    : store_(store),
      files_(std::move(files)),
      timer_(thread.GetLoop().GetTimers(), [this] { CheckFiles(); }) {
  thread.Post([this] { timer_.StartAfter(kCheckInterval); });
}

void CredentialReloader::CheckFiles() {
  timer_.StartAfter(kCheckInterval);
  const CredentialFileVersions versions = ReadFileVersions(files_);
  if (versions == loaded_versions_) return;
  const absl::StatusOr<bool> has_changed = store_.Reload();
  if (has_changed.ok()) {
    loaded_versions_ = versions;
    if (*has_changed) spdlog::info("reloaded certificate {}", files_.certificate_file.string());
  } else if (has_changed.status() != last_status_) {
    spdlog::error("keeping the earlier certificate: {}",
                  std::string(has_changed.status().message()));
  }
  last_status_ = has_changed.status();
}

}  // namespace cutover
