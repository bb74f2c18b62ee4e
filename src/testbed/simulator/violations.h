#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/ids.h"

template <>
struct fmt::formatter<cutover::VmId> : fmt::formatter<uint64_t> {
  // NOLINTNEXTLINE(readability-identifier-naming): fmt calls it by this name.
  auto format(cutover::VmId vm, format_context& context) const {
    return formatter<uint64_t>::format(static_cast<uint64_t>(vm), context);
  }
};

namespace cutover::simulator {

// The broken promises of one run, in the order of their detection.
class Violations {
 public:
  template <typename... Arguments>
  void Add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    messages_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  bool IsEmpty() const { return messages_.empty(); }
  const std::vector<std::string>& GetMessages() const { return messages_; }

 private:
  std::vector<std::string> messages_;
};

}  // namespace cutover::simulator
