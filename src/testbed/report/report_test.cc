#include "report/report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "report/render.h"
#include "report/targets.h"
#include "report/verdict.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string ListBrokenPromises(const Report& report) {
  std::string ids;
  for (const PromiseVerdict& verdict : JudgePromises(report)) {
    if (!verdict.is_kept) ids += verdict.id;
  }
  return ids;
}

TEST(DistributionTest, UsesNearestRanks) {
  std::vector<double> values;
  for (int value = 1000; value >= 1; --value) values.push_back(value);
  const Distribution distribution = SummarizeMilliseconds(values);
  EXPECT_EQ(distribution.p50, 500);
  EXPECT_EQ(distribution.p99, 990);
  EXPECT_EQ(distribution.p999, 999);
  EXPECT_EQ(SummarizeMilliseconds({1, 2}).p99, 2);
}

TEST(VerdictTest, EachWrongResultFailsTheRunAndItsPromise) {
  Report report;
  const std::vector<std::pair<uint64_t*, std::string>> cases = {
      {&report.violations.lost_notifications, "P1"},
      {&report.violations.lost_writes, "P2"},
      {&report.violations.ring_errors, "P2"},
      {&report.violations.channel_state, "P3"},
      {&report.violations.dual_execution, "P4"},
      {&report.violations.memory_mismatch, "P4"},
      {&report.vms.lost_with_live_copy, "P4"},
      {&report.vms.lost_unexplained, "P4"},
      {&report.violations.unresolved_operations, "P5"},
      {&report.operations.failed_unexplained, "P5"},
      {&report.vms.left_on_drained_hosts, ""},
      {&report.faults.planned, ""},
      {&report.steps.planned, ""},
  };
  for (const auto& [counter, expected] : cases) {
    *counter = 1;
    EXPECT_EQ(GetExitStatus(report), 1) << expected;
    EXPECT_EQ(ListBrokenPromises(report), expected);
    *counter = 0;
  }
}

TEST(VerdictTest, LossesThatAKillExplainsAndMissedTargetsPass) {
  Report report;
  report.vms.lost = 3;
  report.operations.failed = 9;
  report.targets = {{"vms.lost", TargetBound::kAtMost, 0}};
  EXPECT_THAT(RenderText(report, /*use_color=*/false), HasSubstr("cost 3 VMs and 9 operations"));
  EXPECT_EQ(GetExitStatus(report), 0);
}

TEST(VerdictTest, LatencyAloneGivesStatusThree) {
  Report report;
  report.healthy_latency_ms.max = 200;
  EXPECT_EQ(GetExitStatus(report), 0);
  report.healthy_latency_ms.max = 200.1;
  EXPECT_EQ(GetExitStatus(report), 3);
  EXPECT_EQ(ListBrokenPromises(report), "P5");
  report.errors = {"timeout"};
  EXPECT_EQ(GetExitStatus(report), 1);
}

TEST(TargetTest, KeysNameNumbersOnly) {
  EXPECT_TRUE(IsTargetKey("drain_seconds"));
  EXPECT_TRUE(IsTargetKey("faults.injected"));
  for (const char* key :
       {"", "blackout_ms", "blackout_ms.", "drain_seconds.max", "worst_backend.name"}) {
    EXPECT_FALSE(IsTargetKey(key)) << key;
  }
}

TEST(TargetTest, AnEmptyDistributionMeetsNoTarget) {
  Report report;
  report.blackout_ms = {.count = 1, .p99 = 2};
  report.targets = {{"blackout_ms.p99", TargetBound::kAtMost, 2},
                    {"blackout_ms.p99", TargetBound::kAtLeast, 3},
                    {"switchover_stall_ms.p99", TargetBound::kAtMost, 2}};
  const std::string text = RenderText(report, /*use_color=*/false);
  EXPECT_THAT(text, HasSubstr("met     blackout_ms.p99 is 2, target at most 2\n"));
  EXPECT_THAT(text, HasSubstr("missed  blackout_ms.p99 is 2, target at least 3\n"));
  EXPECT_THAT(text, HasSubstr("missed  switchover_stall_ms.p99 has no samples"));
  EXPECT_THAT(text, Not(HasSubstr("\x1b")));
}

TEST(RenderTest, JsonRanksTheWorstMigrations) {
  Report report;
  report.scenario = "invalid \xff UTF-8";
  for (int index = 0; index < 8; ++index) {
    report.timelines.push_back({.vm = std::to_string(index),
                                .was_cut = index != 7,
                                .stall_ms = 1.0 * index,
                                .blackout_ms = 8.0 - index,
                                .progress_ratio = index == 3 ? 0.5 : 1});
  }
  const auto worst = nlohmann::json::parse(RenderJson(report)).at("worst_migrations");
  EXPECT_EQ(worst.at("by_stall").size(), 5);
  EXPECT_EQ(worst.at("by_stall").at(0).at("vm"), "6");
  EXPECT_EQ(worst.at("by_blackout").at(0).at("vm"), "0");
  EXPECT_EQ(worst.at("by_progress").at(0).at("vm"), "3");
}

}  // namespace
}  // namespace cutover
