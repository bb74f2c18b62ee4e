#pragma once

#include <string>
#include <string_view>

namespace cutover {

// The reason for which a host before the previous release is refused.
inline std::string DescribeUnsupportedHost(std::string_view host_name) {
  return "host " + std::string(host_name) +
         " has a version before 0.6.0, which this version cannot work with; upgrade through 0.6.0";
}

}  // namespace cutover
