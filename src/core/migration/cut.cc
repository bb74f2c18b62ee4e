#include "migration/cut.h"

#include "migration/aligned_cut.h"
#include "migration/forwarding_cut.h"
#include "migration/gated_forwarding_cut.h"
#include "migration/one_sided_cut.h"
#include "migration/resending_cut.h"

namespace cutover {

std::unique_ptr<Cut> StartCut(const Attempt& attempt, Vm& vm) {
  const MigrationOptions& options = attempt.GetContext().options;
  if (IsOneSided(options.cut_mode)) return std::make_unique<OneSidedCut>();
  if (options.cut_mode == CutMode::kAligned) return std::make_unique<AlignedCut>(attempt, vm);
  if (kHasMutations && options.late_frame_policy == LateFramePolicy::kPeersResend)
    return std::make_unique<ResendingCut>(attempt, vm);
  if (kHasMutations && options.late_frame_policy == LateFramePolicy::kSourceForwards)
    return std::make_unique<GatedForwardingCut>(attempt, vm);
  return std::make_unique<ForwardingCut>(attempt, vm);
}

}  // namespace cutover
