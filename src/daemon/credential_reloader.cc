#include "daemon/credential_reloader.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

CredentialReloader::CredentialReloader(CredentialStore& store, LoopThread& thread)
    : store_(store),
      logged_credentials_(store.Get()),
      timer_(thread.GetLoop().GetTimers(), [this] { CheckFiles(); }) {
  thread.Post([this] { timer_.StartAfter(kCheckInterval); });
}

void CredentialReloader::CheckFiles() {
  timer_.StartAfter(kCheckInterval);
  const CredentialFileVersions versions = ReadFileVersions(store_.GetFiles());
  if (versions == loaded_versions_) return;
  const absl::StatusOr<bool> has_changed = store_.Reload();
  if (has_changed.ok()) {
    loaded_versions_ = versions;
    const std::shared_ptr<const Credentials> credentials = store_.Get();
    if (std::exchange(logged_credentials_, credentials) != credentials) {
      spdlog::info("reloaded certificate {}", store_.GetFiles().certificate_file.string());
    }
  } else if (has_changed.status() != last_status_) {
    spdlog::error("keeping the earlier certificate: {}",
                  std::string(has_changed.status().message()));
  }
  last_status_ = has_changed.status();
}

}  // namespace cutover
