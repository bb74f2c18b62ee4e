#include "daemon/daemon_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;

constexpr const char* kConfig = R"(name = "r0h0"
rack = 3
memory = "256 GiB"
[tls]
ca_file = "ca.crt"
certificate_file = "/keys/host.crt"
key_file = "host.key"
[directory]
endpoints = ["etcd0:2379"]
[migration]
bandwidth = "8Gbit/s"
cut = "aligned"
)";

absl::StatusOr<DaemonConfig> ParseVariant(const std::string& from, const std::string& to) {
  return ParseDaemonConfig(absl::StrReplaceAll(kConfig, {{from, to}}), "/etc/host.toml");
}

std::string GetError(const std::string& from, const std::string& to) {
  return std::string(ParseVariant(from, to).status().message());
}

TEST(DaemonConfigTest, ReadsValuesAndResolvesPaths) {
  const DaemonConfig config = ParseDaemonConfig(kConfig, "/etc/host.toml").value();
  EXPECT_EQ(config.rack, 3);
  EXPECT_EQ(config.memory_bytes, 256 * kGiB);
  EXPECT_EQ(config.tls.ca_file, "/etc/ca.crt");
  EXPECT_EQ(config.tls.certificate_file, "/keys/host.crt");
  EXPECT_EQ(config.migration.bytes_per_second, 1'000'000'000);
  EXPECT_EQ(config.migration.cut_mode, CutMode::kAligned);
}

TEST(DaemonConfigTest, FormatsTextThatParsesAlike) {
  const std::string text = FormatDaemonConfig(ParseDaemonConfig(kConfig, "/etc/host.toml").value());
  EXPECT_EQ(FormatDaemonConfig(ParseDaemonConfig(text, "/other/host.toml").value()), text);
  EXPECT_EQ(FormatDaemonConfig(ParseVariant("\n", "\r\n").value()), text);
  EXPECT_EQ(FormatDaemonConfig(ParseVariant("name =", "\xEF\xBB\xBFname =").value()), text);
}

TEST(DaemonConfigTest, KeepsAnEmptyListOfLoopCoresDistinctFromTheDefault) {
  const auto read_cores = [](const std::string& line) {
    const std::string text = FormatDaemonConfig(ParseVariant("[tls]", line + "\n[tls]").value());
    return ParseDaemonConfig(text, "/etc/host.toml").value().loop_cores;
  };
  EXPECT_EQ(read_cores(""), std::nullopt);
  EXPECT_EQ(read_cores("loop_cores = []"), std::vector<uint32_t>());
  EXPECT_EQ(read_cores("loop_cores = [2, 3]"), (std::vector<uint32_t>{2, 3}));
  EXPECT_THAT(GetError("[tls]", "loop_cores = [1024]\n[tls]"), HasSubstr(":4: loop_cores"));
}

TEST(DaemonConfigTest, ChecksHiddenProcessorFeatures) {
  const auto config = ParseVariant("[tls]", "hidden_processor_features = [\"avx2\"]\n[tls]");
  EXPECT_THAT(FormatDaemonConfig(config.value()), HasSubstr("avx2"));
  EXPECT_THAT(GetError("[tls]", "hidden_processor_features = [\"avx3\"]\n[tls]"),
              HasSubstr("unknown feature \"avx3\""));
}

TEST(DaemonConfigTest, ErrorsGiveFileLineAndKey) {
  EXPECT_THAT(GetError("rack", "rak"), HasSubstr("/etc/host.toml:2: rak"));
  EXPECT_THAT(GetError("= 3", "= \"3\""), HasSubstr("/etc/host.toml:2: rack"));
  EXPECT_THAT(GetError("256 GiB", "9999 TiB"), HasSubstr("/etc/host.toml:3: memory"));
  EXPECT_THAT(GetError("r0h0", "../x"), HasSubstr("/etc/host.toml:1: name"));
  EXPECT_THAT(GetError(":2379", ""), HasSubstr("/etc/host.toml:9: directory.endpoints"));
  EXPECT_THAT(GetError("key_file = \"host.key\"", ""), HasSubstr("tls.key_file"));
}

TEST(DaemonConfigTest, EnumeratedValuesMayHaveAnyLetterCase) {
  EXPECT_EQ(ParseVariant("rack = 3", "log_level = \"WARNING\"").value().log_level, "warning");
  EXPECT_EQ(ParseVariant("aligned", "Aligned").value().migration.cut_mode, CutMode::kAligned);
}

TEST(DaemonConfigTest, SmallQuantityNeedsAUnit) {
  EXPECT_THAT(GetError("\"256 GiB\"", "262144"), HasSubstr("\"262144MiB\""));
  EXPECT_THAT(GetError("\"8Gbit/s\"", "8000"), HasSubstr("\"8000Mbit/s\""));
  EXPECT_EQ(ParseVariant("\"256 GiB\"", "1048576").value().memory_bytes, 1 << 20);
  const std::string text = FormatDaemonConfig(ParseVariant("8Gbit/s", "8000 B/s").value());
  EXPECT_EQ(ParseDaemonConfig(text, "host.toml").value().migration.bytes_per_second, 8000);
}

TEST(DaemonConfigTest, RefusesTheOneSidedCut) {
  EXPECT_THAT(GetError("aligned", "one-sided"), HasSubstr("/etc/host.toml:12: migration.cut"));
}

TEST(DaemonConfigTest, WildcardListenerNeedsAnAdvertisedHost) {
  EXPECT_THAT(GetError("[tls]", "[listen]\napi = \"0.0.0.0:1\"\n[tls]"),
              HasSubstr("advertise_host"));
  EXPECT_TRUE(
      ParseVariant("[tls]", "[listen]\napi = \"0.0.0.0:1\"\nadvertise_host = \"a\"\n[tls]").ok());
}

}  // namespace
}  // namespace cutover
