#include "native_guest/processor_features.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <array>
#include <fstream>
#include <set>
#include <vector>

#include "base/guest_abi_feature.h"

namespace cutover {
namespace {

struct Feature {
  // As in /proc/cpuinfo, which omits those that the kernel has not enabled.
  const char* name;
  abi_cpuid_word word;
  uint32_t bit;
};

// Only append.
constexpr auto kFeatures = std::to_array<Feature>({
    {"pni", ABI_CPUID_1_ECX, 0},
    {"ssse3", ABI_CPUID_1_ECX, 9},
    {"sse4_1", ABI_CPUID_1_ECX, 19},
    {"sse4_2", ABI_CPUID_1_ECX, 20},
    {"popcnt", ABI_CPUID_1_ECX, 23},
    {"cx16", ABI_CPUID_1_ECX, 13},
    {"movbe", ABI_CPUID_1_ECX, 22},
    {"abm", ABI_CPUID_EXTENDED_ECX, 5},
    {"bmi1", ABI_CPUID_7_EBX, 3},
    {"bmi2", ABI_CPUID_7_EBX, 8},
    {"adx", ABI_CPUID_7_EBX, 19},
    {"aes", ABI_CPUID_1_ECX, 25},
    {"pclmulqdq", ABI_CPUID_1_ECX, 1},
    {"sha_ni", ABI_CPUID_7_EBX, 29},
    {"gfni", ABI_CPUID_7_ECX, 8},
    {"vaes", ABI_CPUID_7_ECX, 9},
    {"vpclmulqdq", ABI_CPUID_7_ECX, 10},
    {"rdrand", ABI_CPUID_1_ECX, 30},
    {"rdseed", ABI_CPUID_7_EBX, 18},
    {"rtm", ABI_CPUID_7_EBX, 11},
    {"avx", ABI_CPUID_1_ECX, 28},
    {"f16c", ABI_CPUID_1_ECX, 29},
    {"fma", ABI_CPUID_1_ECX, 12},
    {"fma4", ABI_CPUID_EXTENDED_ECX, 16},
    {"avx2", ABI_CPUID_7_EBX, 5},
    {"avx_vnni", ABI_CPUID_7_1_EAX, 4},
    {"avx512f", ABI_CPUID_7_EBX, 16},
    {"avx512cd", ABI_CPUID_7_EBX, 28},
    {"avx512dq", ABI_CPUID_7_EBX, 17},
    {"avx512bw", ABI_CPUID_7_EBX, 30},
    {"avx512vl", ABI_CPUID_7_EBX, 31},
    {"avx512ifma", ABI_CPUID_7_EBX, 21},
    {"avx512vbmi", ABI_CPUID_7_ECX, 1},
    {"avx512_vbmi2", ABI_CPUID_7_ECX, 6},
    {"avx512_vnni", ABI_CPUID_7_ECX, 11},
    {"avx512_bitalg", ABI_CPUID_7_ECX, 12},
    {"avx512_vpopcntdq", ABI_CPUID_7_ECX, 14},
    {"avx512_bf16", ABI_CPUID_7_1_EAX, 5},
    {"avx512_fp16", ABI_CPUID_7_EDX, 23},
});

std::set<std::string> ReadProcessorFlags() {
  std::ifstream file("/proc/cpuinfo");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("flags")) {
  }
  return absl::StrSplit(line, ' ');
}

}  // namespace

uint64_t FindProcessorFeature(std::string_view name) {
  for (size_t index = 0; index < kFeatures.size(); ++index) {
    if (name == kFeatures.at(index).name) return uint64_t{1} << index;
  }
  return 0;
}

uint64_t ReadProcessorFeatures(std::span<const std::string> hidden_names) {
  std::set<std::string> flags = ReadProcessorFlags();
  for (const std::string& name : hidden_names) {
    if (flags.contains("cpuid_fault")) {
      flags.erase(name);
    } else if (flags.contains(name)) {
      spdlog::warn(
          "hidden_processor_features: {} stays visible, because this processor lacks cpuid_fault",
          name);
    }
  }
  uint64_t features = kGuestAbi2Feature;
  for (const std::string& flag : flags) features |= FindProcessorFeature(flag);
  return features;
}

void HideOtherProcessorFeatures(uint64_t features, abi_control& control) {
  for (const Feature& feature : kFeatures) {
    if ((features & 1) == 0) control.hidden_cpuid_bits[feature.word] |= 1U << feature.bit;
    features >>= 1;
  }
}

std::string FormatProcessorFeatures(uint64_t features) {
  std::vector<std::string> names;
  for (size_t index = 0; index < 64; ++index) {
    if ((features >> index & 1) == 0) continue;
    names.push_back(index < kFeatures.size() ? kFeatures.at(index).name
                                             : "feature " + std::to_string(index));
  }
  return absl::StrJoin(names, ", ");
}

}  // namespace cutover
