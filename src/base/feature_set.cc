#include "base/feature_set.h"

#include "base/feature.h"

namespace cutover {

FeatureSet FeatureSet::GetSupported() { return FeatureSet(GetBit(Feature::kCount) - 1); }

}  // namespace cutover
