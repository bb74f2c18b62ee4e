#pragma once

#include <cstdint>
#include <string>

namespace cutover {

// The text of a rack drain that a machine with these resources runs without being saturated.
std::string CreateDemoScenario(uint32_t core_count, uint64_t available_bytes, bool is_native);

}  // namespace cutover
