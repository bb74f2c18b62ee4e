#include "drain/report/time_breakdown.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"

namespace cutover {
namespace {

// A completed attempt that does nothing but its first round.
TimedAttempt CreateCopy(double start, double end, uint64_t size_gib,
                        const std::string& destination = "d0") {
  return {destination,
          TimedAttempt::Result::kCompleted,
          start,
          start,
          end,
          start,
          end,
          end,
          size_gib * kGiB,
          size_gib * kGiB,
          size_gib * kGiB};
}

template <typename Shares>
double GetShare(const Shares& shares, std::string_view name) {
  for (const v1::TimeBreakdown::Share& share : shares) {
    if (share.name() == name) return share.fraction();
  }
  return -1;
}

// Nine sources that copy 10 GiB in 10 s, and `last`.
v1::TimeBreakdown ComputeWithStraggler(SourceHistory last) {
  last.name = "last";
  std::vector<SourceHistory> sources = {last};
  for (int index = 0; index < 9; ++index) {
    sources.push_back({fmt::format("s{}", index), {CreateCopy(0, 10, 10)}});
  }
  return ComputeTimeBreakdown(sources, std::nullopt, 50);
}

std::string FindCause(std::vector<TimedAttempt> attempts) {
  const v1::TimeBreakdown breakdown = ComputeWithStraggler({.attempts = std::move(attempts)});
  EXPECT_EQ(breakdown.last_hosts(0).host(), "last");
  return breakdown.last_hosts(0).cause();
}

TEST(TimeBreakdownTest, DividesASourcesTimeAmongItsActivities) {
  const TimedAttempt first{
      .start = 1, .first_page = 3, .first_round_end = 6, .prepared = 10, .pause = 15, .end = 21};
  const v1::TimeBreakdown breakdown =
      ComputeTimeBreakdown({{"s0", {first, CreateCopy(28, 100, 1)}}}, std::nullopt, 100);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "start"), 0.01);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "admission"), 0.02);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.sending(), "first_copy"), 0.75);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "peers"), 0.04);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.sending(), "later_rounds"), 0.05);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "handoff"), 0.06);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "placement"), 0.07);
}

TEST(TimeBreakdownTest, ConcurrentAttemptsShareTheTimeByTheirRates) {
  TimedAttempt failed = CreateCopy(0, 10, 1);
  failed.result = TimedAttempt::Result::kFailed;
  failed.bottleneck = v1::BOTTLENECK_PATH;
  const v1::TimeBreakdown breakdown = ComputeTimeBreakdown(
      {{"s0", {failed, CreateCopy(0, 10, 3)}}, {"s1", {CreateCopy(0, 5, 1)}}, {"empty"}},
      std::nullopt, 10);
  EXPECT_EQ(breakdown.source_count(), 2);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.sending(), "failed_attempts"), 0.125);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.bottlenecks(), "path"), 0.125);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.sending(), "first_copy"), 0.625);
  EXPECT_DOUBLE_EQ(GetShare(breakdown.waiting(), "other_sources"), 0.25);
}

TEST(TimeBreakdownTest, NamesWhyTheLastSourceWasLast) {
  EXPECT_EQ(FindCause({CreateCopy(0, 10.5, 10)}), "none");
  EXPECT_EQ(FindCause({CreateCopy(0, 40, 40)}), "more_work");
  EXPECT_EQ(FindCause({CreateCopy(0, 40, 10)}), "slow_path");
  EXPECT_EQ(FindCause({CreateCopy(0, 5, 5, "fast"), CreateCopy(5, 40, 5)}), "slow_destination");
  EXPECT_EQ(FindCause({CreateCopy(0, 20, 5, "d1"), CreateCopy(20, 40, 5)}), "slow_source");
  EXPECT_EQ(FindCause({CreateCopy(0, 12, 8), CreateCopy(12, 13, 2, "fast")}), "slow_source");
  EXPECT_EQ(FindCause({CreateCopy(30, 40, 10)}), "late_start");
  EXPECT_EQ(FindCause({CreateCopy(0, 5, 5), CreateCopy(35, 40, 5)}), "no_attempt");
  TimedAttempt attempt = CreateCopy(0, 10, 10);
  attempt.pause = attempt.end = 30;
  EXPECT_EQ(FindCause({attempt}), "dirty_pages");
  attempt.result = TimedAttempt::Result::kFailed;
  EXPECT_EQ(FindCause({attempt, CreateCopy(30, 40, 10)}), "failed_attempts");
}

TEST(TimeBreakdownTest, SourceThatBecomesSlowTowardSeveralHostsIsTheCause) {
  std::vector<TimedAttempt> attempts = {CreateCopy(0, 6, 6, "fast"), CreateCopy(6, 16, 1, "d1"),
                                        CreateCopy(16, 26, 1, "d2"), CreateCopy(26, 48, 2)};
  EXPECT_EQ(FindCause(attempts), "slow_source");
  for (TimedAttempt& attempt : attempts) attempt.bottleneck = v1::BOTTLENECK_DESTINATION;
  EXPECT_EQ(FindCause(attempts), "slow_source");
}

TEST(TimeBreakdownTest, UnfinishedSourceHasNoTimeAndIsListedFirst) {
  const v1::TimeBreakdown breakdown = ComputeWithStraggler(
      {.attempts = {CreateCopy(0, 5, 5)}, .remaining_vm_count = 2, .remaining_bytes = kGiB});
  EXPECT_EQ(breakdown.finish().p90(), 10);
  EXPECT_FALSE(breakdown.finish().has_max() || breakdown.finish().has_mean());
  EXPECT_FALSE(breakdown.first_copy().has_max());
  EXPECT_FALSE(breakdown.last_hosts(0).has_finish_seconds());
  EXPECT_EQ(breakdown.last_hosts(0).cause(), "no_attempt");
  EXPECT_EQ(breakdown.remaining_bytes(0).values(0), 6 * kGiB);
  EXPECT_EQ(breakdown.remaining_bytes(0).values(100), kGiB);
}

TEST(TimeBreakdownTest, LinkUseCountsOnlyTheBytesThatCrossTheCut) {
  const DrainLimit limit{.seconds = 5,
                         .sources = {"s0"},
                         .bypassed_destinations = {"near"},
                         .bytes_per_second = 2 * kGiB};
  const v1::TimeBreakdown breakdown =
      ComputeTimeBreakdown({{"s0", {CreateCopy(0, 5, 10), CreateCopy(5, 10, 10, "near")}},
                            {"s1", {CreateCopy(0, 10, 10)}}},
                           limit, 10);
  EXPECT_DOUBLE_EQ(breakdown.tightest_link_use(), 0.5);
  EXPECT_FLOAT_EQ(breakdown.tightest_link_series(10), 1);
  EXPECT_FLOAT_EQ(breakdown.tightest_link_series(90), 0);
}

}  // namespace
}  // namespace cutover
