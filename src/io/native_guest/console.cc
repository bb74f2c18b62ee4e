#include "native_guest/console.h"

#include <algorithm>

#include "abi.h"
#include "native_guest/byte_ring.h"
#include "native_guest/shared_memory.h"

namespace cutover {
namespace {

const abi_console& GetConsole(const GuestMemory& memory) {
  return *reinterpret_cast<const abi_console*>(memory.GetData() +
                                               (ABI_CONSOLE_ADDRESS - ABI_MEMORY_ADDRESS));
}

}  // namespace

uint64_t CountConsoleBytes(const GuestMemory& memory, uint64_t offset) {
  const uint64_t end = LoadShared(GetConsole(memory).written);
  return std::min(end - std::min(offset, end), ABI_CONSOLE_BYTES);
}

ConsoleOutput ReadConsole(const GuestMemory& memory, uint64_t offset) {
  const abi_console& console = GetConsole(memory);
  const auto get_oldest = [](uint64_t end) { return end - std::min(end, ABI_CONSOLE_BYTES); };
  const uint64_t end = LoadShared(console.written);
  const uint64_t start = std::clamp(offset, get_oldest(end), end);
  const std::string bytes = ReadRing(console.bytes, start, end - start);
  const uint64_t intact_start = std::clamp(get_oldest(LoadShared(console.reserved)), start, end);
  return {intact_start, bytes.substr(intact_start - start)};
}

}  // namespace cutover
