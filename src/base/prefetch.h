#pragma once

#include <cstddef>

namespace cutover {

// Starts loading an object into the cache. `object` may be null.
template <typename T>
void Prefetch(const T* object, size_t size_bytes = sizeof(T)) {
  constexpr size_t kCacheLineBytes = 64;
  if (object == nullptr) return;
  const auto* bytes = reinterpret_cast<const char*>(object);
  // The last byte counts too, since the object need not start a line.
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  if (size_bytes > alignof(T)) __builtin_prefetch(bytes + size_bytes - 1);
  // Otherwise g++ 12 finds that the function has no effect, and removes its calls.
  asm volatile("");
}

}  // namespace cutover
