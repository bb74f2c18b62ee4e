#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/host_port.h"
#include "base/toml_reader.h"

namespace cutover {

// Reads a list of at least one HOST:PORT.
void ReadAddresses(const TomlTable& table, std::string_view key,
                   std::vector<std::string>& addresses);

}  // namespace cutover
