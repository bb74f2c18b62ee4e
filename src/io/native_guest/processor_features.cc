#include "native_guest/processor_features.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <array>
#include <fstream>
#include <set>
#include <vector>

namespace cutover {
namespace {

// As /proc/cpuinfo names them, which omits those that the kernel has not enabled. Only append.
constexpr std::array kFeatureNames = {"pni",
                                      "ssse3",
                                      "sse4_1",
                                      "sse4_2",
                                      "popcnt",
                                      "cx16",
                                      "movbe",
                                      "abm",
                                      "bmi1",
                                      "bmi2",
                                      "adx",
                                      "aes",
                                      "pclmulqdq",
                                      "sha_ni",
                                      "gfni",
                                      "vaes",
                                      "vpclmulqdq",
                                      "rdrand",
                                      "rdseed",
                                      "rtm",
                                      "avx",
                                      "f16c",
                                      "fma",
                                      "fma4",
                                      "avx2",
                                      "avx_vnni",
                                      "avx512f",
                                      "avx512cd",
                                      "avx512dq",
                                      "avx512bw",
                                      "avx512vl",
                                      "avx512ifma",
                                      "avx512vbmi",
                                      "avx512_vbmi2",
                                      "avx512_vnni",
                                      "avx512_bitalg",
                                      "avx512_vpopcntdq",
                                      "avx512_bf16",
                                      "avx512_fp16"};

}  // namespace

uint64_t ReadProcessorFeatures() {
  std::ifstream file("/proc/cpuinfo");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("flags")) {
  }
  const std::set<std::string> flags = absl::StrSplit(line, ' ');
  uint64_t features = 0;
  for (size_t index = 0; index < kFeatureNames.size(); ++index) {
    if (flags.contains(kFeatureNames.at(index))) features |= uint64_t{1} << index;
  }
  return features;
}

std::string FormatProcessorFeatures(uint64_t features) {
  std::vector<std::string> names;
  for (size_t index = 0; index < 64; ++index) {
    if ((features >> index & 1) == 0) continue;
    names.push_back(index < kFeatureNames.size() ? kFeatureNames.at(index)
                                                 : "feature " + std::to_string(index));
  }
  return absl::StrJoin(names, ", ");
}

}  // namespace cutover
