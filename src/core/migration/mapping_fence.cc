#include "migration/mapping_fence.h"

#include "migration/hash_at_cut.h"
#include "migration/resend_at_cut.h"

namespace cutover {
namespace {

class FenceAtPrepare final : public MappingFence {
 public:
  explicit FenceAtPrepare(Vm& vm) : vm_(vm) {}

  void OnFirstRoundSent(const std::function<void()>& on_fenced) override {
    vm_.FenceDirectMappings(on_fenced);
  }

 private:
  Vm& vm_;
};

}  // namespace

std::unique_ptr<MappingFence> CreateMappingFence(const Attempt& attempt, Vm& vm) {
  const DirectMappingPolicy policy = attempt.GetContext().options.direct_mapping_policy;
  // A native guest's fence waits for other processes, which a paused guest must not do.
  if (!kHasMutations || policy == DirectMappingPolicy::kFenceAtPrepare ||
      attempt.GetSpec().has_native())
    return std::make_unique<FenceAtPrepare>(vm);
  if (policy == DirectMappingPolicy::kResendAtCut)
    return std::make_unique<ResendAtCut>(vm.GetDomain());
  return std::make_unique<HashAtCut>(vm.GetDomain(), attempt.GetContext().counters);
}

}  // namespace cutover
