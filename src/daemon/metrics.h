#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "cutover/v1/types.pb.h"
#include "daemon/daemon_context.h"
#include "etcd/etcd_client.h"
#include "tls/credentials.h"

namespace cutover {

class RolloutService;

// Serves /metrics over HTTP from a thread of its own. A scrape reads the host through a task on its
// loop, so the data path keeps only plain counters. It is destroyed after the loop's last dispatch.
class MetricsServer {
 public:
  // Binds HOST:PORT.
  static absl::StatusOr<std::unique_ptr<MetricsServer>> Create(const std::string& address);
  virtual ~MetricsServer() = default;

  virtual uint16_t GetPort() const = 0;

  // The arguments must outlive the server. `credentials` is null without TLS.
  virtual void Start(const DaemonContext& context, EtcdClient& etcd,
                     const CredentialStore* credentials, const RolloutService& rollouts) = 0;

  virtual void RecordAttempt(const v1::AttemptSummary& attempt) = 0;
};

}  // namespace cutover
