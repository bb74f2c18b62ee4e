#include "runner/tuning.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(TuningTest, SetsDurationsAndSizes) {
  HostOptions options;
  const Scenario scenario{.tuning = {{"handoff_timeout", "70ms"}, {"window_bytes", "1MiB"}}};
  ASSERT_TRUE(ApplyTuning(scenario, options).ok());
  EXPECT_EQ(options.migration.handoff_timeout, 70ms);
  EXPECT_EQ(options.channel.window_bytes, kMiB);
}

TEST(TuningTest, NamesTheLocationOfABadSetting) {
  for (const auto& [key, value] :
       {std::pair("no_such_key", "1"), std::pair("window_bytes", "8GiB"),
        std::pair("handoff_timeout", "0"), std::pair("handoff_timeout", "soon")}) {
    HostOptions options;
    const absl::Status status = ApplyTuning({.tuning = {{key, value, "a.toml:7: key"}}}, options);
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << key << " = " << value;
    EXPECT_THAT(std::string(status.message()), testing::StartsWith("a.toml:7: key: "));
  }
}

}  // namespace
}  // namespace cutover
