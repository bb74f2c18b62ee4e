#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "simulator/testbed.h"

namespace cutover::swarm {

// Two VMs without a program, and a client that makes one API call at a time on either and loses
// some of the replies. Calls never overlap, so a sequential model predicts every reply exactly.
class ApiPair {
 public:
  ApiPair(simulator::Testbed& testbed, std::array<VmId, 2> vms, uint64_t seed,
          std::function<bool(VmId)> is_gone);

  void Start() { ScheduleCall(); }
  void Stop() { is_stopped_ = true; }
  // While it is slow, it makes about ten calls a second.
  void SetSlow(bool is_slow) { is_slow_ = is_slow; }
  bool IsIdle() const { return !is_calling_; }
  uint64_t GetReplyCount() const { return reply_count_; }

 private:
  static constexpr uint32_t kTableSize = 3;
  static constexpr uint32_t kPageCount = 2;

  struct Port {
    // 0 while unbound.
    uint32_t remote_port = 0;
    uint32_t bind_count = 0;
    bool is_pending = false;
  };

  template <typename T>
  using Table = std::array<std::optional<T>, kTableSize + 1>;

  struct VmModel {
    Table<Port> ports;
    // The page of each grant, and the remote grant of each mapping.
    Table<uint32_t> grants;
    Table<uint32_t> mappings;
    // The first word of each page.
    std::array<uint64_t, kPageCount> pages{};
  };

  // A call, and the fields of its reply that the model predicts.
  struct Step {
    simulator::ApiCall call;
    v1::GuestReply expected;
  };

  void ScheduleCall();
  void MakeCall();
  void CheckReply(const Step& step, const absl::StatusOr<v1::GuestReply>& reply);

  // Each applies the call to the model. Nullopt means that the model has no such call to make.
  std::optional<Step> DrawPortStep(VmModel& own, VmModel& remote, VmId remote_vm);
  std::optional<Step> DrawMemoryStep(VmModel& own, VmModel& remote, VmId remote_vm);
  static bool BindInModel(VmModel& own, uint32_t port, VmModel& remote, uint32_t remote_port);
  static v1::GuestReply TakePendingInModel(VmModel& own);
  uint32_t DrawIndex() { return 1 + static_cast<uint32_t>(random_.DrawBelow(kTableSize)); }

  simulator::Testbed& testbed_;
  std::array<VmId, 2> vms_;
  Random random_;
  std::function<bool(VmId)> is_gone_;
  std::deque<simulator::GuestClient> clients_;
  std::array<VmModel, 2> models_;
  uint64_t reply_count_ = 0;
  bool is_calling_ = false;
  bool is_slow_ = false;
  bool is_stopped_ = false;
};

}  // namespace cutover::swarm
