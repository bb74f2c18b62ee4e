#include "migration/page_regulator.h"

#include "migration/delay_window.h"
#include "migration/paced_rate.h"

namespace cutover {

std::unique_ptr<PageRegulator> CreatePageRegulator(PageControl control) {
  if (kHasMutations && control == PageControl::kDelayWindow) return std::make_unique<DelayWindow>();
  return std::make_unique<PacedRate>();
}

}  // namespace cutover
