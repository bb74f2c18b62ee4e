#pragma once

#include <memory>

namespace cutover {

// Dropping the handle cancels the retries and the callback. A write already sent may still apply.
using RequestHandle = std::shared_ptr<void>;

}  // namespace cutover
