#include <spdlog/spdlog.h>

// Debian's Abseil is not instrumented, so ThreadSanitizer cannot see the atomic reference count of
// a Status that two threads share. The pattern also matches UnrefNonInlined, which a tail call
// removes from some stacks.
// NOLINTNEXTLINE(readability-identifier-naming): the name is the sanitizer's.
extern "C" const char* __tsan_default_suppressions() { return "race:Status::Unref\n"; }

// Nor can it see the guard of spdlog's lazy registry, so that is created before any thread starts.
[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();
