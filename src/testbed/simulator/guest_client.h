#pragma once

#include <functional>

#include "cutover/v1/guest.pb.h"
#include "simulator/world.h"

namespace cutover::simulator {

// An API client of one VM. It repeats a call on one host after another until one answers, and
// keeps the earlier copies open meanwhile, as `cutover guest` does. It lives as long as the world
// runs, which must have no shards.
class GuestClient {
 public:
  using Callback = std::function<void(const absl::StatusOr<v1::GuestReply>&)>;

  // Each reply is lost with `reply_loss_probability`, and the call is then repeated.
  GuestClient(World& world, VmId vm, uint64_t client_id, double reply_loss_probability = 0);

  // One call at a time. `done` receives NotFound once the VM is lost or destroyed.
  void Call(v1::GuestCall call, VmId remote, Callback done);

 private:
  bool IsOwner(uint32_t host_index) const;
  void SendCopy();
  void OnReply(uint64_t copy_number, const absl::StatusOr<v1::GuestReply>& reply);
  void Finish(const absl::StatusOr<v1::GuestReply>& reply);

  World& world_;
  VmId vm_;
  uint64_t client_id_;
  double reply_loss_probability_;
  Random random_;
  uint32_t host_index_ = 0;
  uint64_t sequence_ = 0;
  // Counts the copies of all calls.
  uint64_t copy_number_ = 0;
  // That of the current call's first copy.
  uint64_t first_copy_number_ = 0;
  v1::GuestCall call_;
  VmId remote_{};
  Callback done_;
  Timer retry_timer_;
};

}  // namespace cutover::simulator
