#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "directory/store/store_client.h"

namespace cutover {

// Makes one host the rollout's driver, for as long as it rewrites kRolloutDriverKey. Two hosts may
// briefly both be; see kRolloutSequenceKey. It has StoreClient's thread.
class DriverElection {
 public:
  // `on_change` runs after each change of IsDriver.
  DriverElection(StoreClient& store, HostRef self, uint32_t fleet_host_count,
                 std::function<void()> on_change);

  bool IsDriver() const { return is_driver_; }
  // A host that is about to reboot takes over only if no other does.
  void SetReluctant(bool is_reluctant) { is_reluctant_ = is_reluctant; }
  // For the next write.
  void SetWaitReason(std::string reason) { wait_reason_ = std::move(reason); }
  // Lets another host take over.
  void Resign();

 private:
  void ScheduleRead(Duration delay);
  void OnEntry(const std::optional<KeyValue>& entry);
  void WriteRecord(Revision expected_revision);
  void SetDriver(bool is_driver);
  Duration DrawPollDelay();

  StoreClient& store_;
  HostRef self_;
  uint32_t fleet_host_count_;
  std::function<void()> on_change_;
  bool is_driver_ = false;
  bool is_reluctant_ = false;
  std::string wait_reason_;
  // In which this host last wrote the record.
  GenerationId written_generation_ = 0;
  // What the read one takeover timeout ago has found.
  std::optional<Revision> observed_revision_;
  RequestHandle step_;
};

}  // namespace cutover
