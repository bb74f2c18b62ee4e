#pragma once

#include <absl/status/status.h>

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace cutover {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;

// InvalidArgument, OutOfRange, NotFound and AlreadyExists are bad input; other errors are failures.
int GetExitStatus(const absl::Status& status);

// Prints to standard error.
void PrintError(const absl::Status& status);
// Tells standard error why a command that waits without limit has no answer for the VM yet.
void PrintWaitNotice(const std::string& vm_name, const absl::Status& cause);

// False if the process started with `descriptor` closed, even if a library has since opened it.
bool IsInheritedDescriptor(int descriptor);

// Fails if this or any earlier write to standard output has failed.
absl::Status FlushOutput();

// Makes writes to stdout, stderr, std::cout and std::cerr wait for a slow reader even if the
// descriptor is non-blocking. Call it before the first output.
void MakeOutputBlocking();

// Prints one line to standard output and flushes it. Invalid UTF-8 is replaced.
void PrintJson(const nlohmann::ordered_json& value);

// Prints aligned columns to standard output. The first row is the header.
void PrintTable(const std::vector<std::vector<std::string>>& rows);

}  // namespace cutover
