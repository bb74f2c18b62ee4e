#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "simulator/fabric.h"
#include "swarm/guest_actions.h"

namespace cutover::swarm {

struct GuestBehavior {
  std::array<uint32_t, kGuestActionCount> action_weights{};
  Duration mean_interval{};
  uint32_t max_burst_length = 1;
  PageIndex private_page_count = 1;
  // The guest takes its pending ports at once, and acts again after a completion, this often.
  double interrupt_response_probability = 0;
  double completion_response_probability = 0;
};

// The first word of a signal.
enum class GuestSignal : uint8_t {
  kAct,    // One burst of actions, and the timer if it is not set.
  kSetUp,  // Allocate, bind, grant and map.
  kCheck,
  kRelease,  // Unmap and revoke.
};

// The program of every guest in one run. Guests make random hypercalls, and compare each result and
// each state that they see with a model. What a guest did behind a gate is undone in the model if
// the guest resumes on its source.
class RandomGuests final : public GuestProgram {
 public:
  RandomGuests(std::vector<GuestBehavior> behaviors, uint64_t seed);

  // Precedes the first callback. `is_gone` says whether a VM is lost or is being destroyed.
  void Attach(simulator::Violations& violations, std::function<bool(VmId)> is_gone,
              simulator::Fabric::TraceSink trace_sink);

  size_t GetGuestCount() const { return guests_.size(); }
  std::shared_ptr<GuestMemory> CreateImage(size_t index) const;
  const GuestModel& GetModel(size_t index) const { return *committed_models_[index]; }
  uint64_t GetCompletionCount() const { return completion_count_; }

  void OnGateOpened(AttemptId attempt);
  // From now on, guests act only when they are signalled.
  void Stop() { is_stopped_ = true; }
  // Each guest acts again from its next signal.
  void Resume() { is_stopped_ = false; }

  void OnTimer(Vcpu& vcpu) override;
  void OnInterrupt(Vcpu& vcpu) override;
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override;
  void OnWritable(Vcpu& vcpu) override;
  void OnSignal(Vcpu& vcpu, Cookie value) override;

 private:
  void HandleCompletion(Vcpu& vcpu, const Completion& completion);
  struct Guest {
    GuestBehavior behavior;
    GuestModel model;
    // The model at the cut, while `model` includes a gated run.
    std::optional<GuestModel> model_at_cut;
  };

  GuestContext EnterGuest(Vcpu& vcpu);
  void Commit(size_t index);
  void CheckState(const GuestContext& guest);
  void Act(const GuestContext& guest, GuestAction action);
  void ActInBurst(const GuestContext& guest);
  void SetTimer(const GuestContext& guest);

  Random random_;
  std::vector<Guest> guests_;
  std::vector<const GuestModel*> committed_models_;
  simulator::Violations* violations_ = nullptr;
  std::function<bool(VmId)> is_gone_;
  simulator::Fabric::TraceSink trace_sink_;
  Stamp stamp_ = 0;
  uint64_t completion_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace cutover::swarm
