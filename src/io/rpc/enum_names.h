#pragma once

#include <absl/strings/ascii.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/generated_enum_reflection.h>

#include <string>

namespace cutover {

// The last word of a protobuf enumerator in lower case: "aborted" for MIGRATION_OUTCOME_ABORTED.
template <typename Enum>
std::string GetEnumName(Enum value) {
  const auto* descriptor = google::protobuf::GetEnumDescriptor<Enum>()->FindValueByNumber(value);
  if (descriptor == nullptr) return "unknown";
  const std::string& name = descriptor->name();
  return absl::AsciiStrToLower(name.substr(name.rfind('_') + 1));
}

}  // namespace cutover
