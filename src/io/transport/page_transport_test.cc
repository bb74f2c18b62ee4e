#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "transport/test_page_transport.h"

namespace cutover {
namespace {

using testing::HasSubstr;

TEST_P(PageTransportTest, CopiesLargeGuestOverSeveralConnections) {
  AllocateMemories(24 * kPageCount);
  SendAllPages();
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, CopiesUrgentRoundOverTheConnectionsOfAnEarlierOne) {
  constexpr PageIndex kBatchPages = 64;
  AllocateMemories(24 * kPageCount);
  SendAllPages();
  ExpectEqualMemories();
  destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  for (PageIndex page = 0; page < kPageCount; ++page) {
    original_->Fill(uint64_t{page} * kPageSize, kPageSize, page + 1);
  }
  for (PageIndex page = 0; page < kPageCount; page += kBatchPages) {
    SendBatch({.pages = ListPages(page, kBatchPages), .is_urgent = true});
  }
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, UrgentBatchesOnOrdinaryConnectionsSkipTheDestinationsDebt) {
  SendAllPages();
  ExpectEqualMemories();
  destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  // This batch passes at once, and an ordinary one would then wait for a minute.
  destination_->GetPages().SetBandwidthLimit(16 << 10);
  SendBatch({.pages = ListPages(0, kBasicBatchPages)});
  ASSERT_TRUE(WaitForLastResult().ok());
  for (const PageIndex page : ListPages(kBasicBatchPages, 2))
    SendBatch({.pages = {page}, .is_urgent = true});
  EXPECT_TRUE(WaitForLastResult().ok());
}

TEST_P(PageTransportTest, DestinationsLimitDoesNotApplyToConsecutiveUrgentRounds) {
  // At this rate each round would take over four minutes.
  destination_->GetPages().SetBandwidthLimit(1024);
  for (PageIndex page = 0; page < 3 * 64; page += 64) {
    SendBatch({.pages = ListPages(page, 64), .is_urgent = true});
    ASSERT_TRUE(WaitForLastResult().ok());
  }
}

TEST_P(PageTransportTest, CopiesBatchesOfTheMaximumSize) {
  SendBatch({.pages = {0}});
  SendBatch({.pages = ListPages(1, kMaxBatchPages)});
  SendBatch({.pages = ListPages(1 + kMaxBatchPages, kPageCount - kMaxBatchPages - 1)});
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, CopiesScatteredBatchesOfEverySize) {
  std::vector<PageIndex> pages = ListPages(0, kPageCount);
  Random random(1);
  for (size_t index = 1; index < pages.size(); ++index) {
    std::swap(pages[index], pages[random.DrawBelow(index + 1)]);
  }
  for (size_t size = 0; !pages.empty(); size = std::min((2 * size) + 1, kBasicBatchPages)) {
    const auto first = pages.end() - std::min(size, pages.size());
    SendBatch({.pages = {first, pages.end()}, .is_urgent = random.DrawBool(0.5)});
    pages.erase(first, pages.end());
  }
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, SourceThatYieldsToAnotherStillDeliversEveryPage) {
  const AttemptId leading_attempt{VmId{8}, 2};
  const std::unique_ptr<TestHost> leader = cluster_.StartHost("leader");
  const auto leader_copy = allocator_->Allocate(kBasicBatchPages * kPageSize).value();
  destination_->GetPages().StartReceiving(leading_attempt, leader->self.id, leader_copy);
  destination_->GetPages().SetBandwidthLimit(64 << 20);
  // The leader never ends, and always has a batch waiting.
  size_t leader_batch_count = 0;
  std::function<void()> send_leader_batch = [&] {
    leader->GetPages().Send(destination_->self,
                            {leading_attempt, original_, ListPages(0, kBasicBatchPages)},
                            [&](const auto& result) {
                              leader_batch_count += result.ok() ? 1 : 0;
                              send_leader_batch();
                            });
  };
  for (int index = 0; index < 4; ++index) send_leader_batch();
  ASSERT_TRUE(cluster_.RunUntil([&] { return leader_batch_count >= 4; }));
  SendAllPages();
  ExpectEqualMemories();
  leader->GetPages().CancelSending(leading_attempt);
}

TEST_P(PageTransportTest, ZeroesPageThatBecameZeroWithoutSendingItsBytes) {
  SendAllPages();
  ASSERT_TRUE(WaitForLastResult().ok());
  ZeroPage(5);
  SendBatch({.pages = {5}});
  EXPECT_LT(WaitForLastResult().value(), 100);
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, PagesThatArriveCountAsTouched) {
  EXPECT_EQ(copy_->SkipUntouchedPages(0), kPageCount);
  SendBatch({.pages = {kPagesPerHugePage + 1}});
  ASSERT_TRUE(WaitForLastResult().ok());
  EXPECT_EQ(copy_->SkipUntouchedPages(1), kPagesPerHugePage);
}

TEST_P(PageTransportTest, SendsPageWhoseOnlyDataIsItsLastByte) {
  ZeroPage(0);
  original_->Write(kPageSize - 1, AsBytes("x"));
  SendAllPages();
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, ToleratesStoresDuringTheCopy) {
  SendAllPages();
  Random random(1);
  ASSERT_TRUE(cluster_.RunUntil([&] {
    for (PageIndex page = 0; page < kPageCount; ++page) {
      original_->Fill(uint64_t{page} * kPageSize, kPageSize, random.DrawBits());
    }
    return results_.size() == sent_count_;
  }));
  SendAllPages();
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, RefusesOtherAttemptsSourcesAndPagesButKeepsTheConnection) {
  const AttemptId foreign_attempt{VmId{8}, 2};
  const AttemptId small_attempt{VmId{9}, 2};
  const auto untouched = allocator_->Allocate(kPageSize).value();
  destination_->GetPages().StartReceiving(foreign_attempt, GetHostId("other"), untouched);
  destination_->GetPages().StartReceiving(small_attempt, source_->self.id, untouched);
  SendBatch({.attempt = {kAttempt.vm, 4}, .pages = ListPages(0, kBasicBatchPages)});
  SendBatch({.attempt = foreign_attempt, .pages = {0}});
  SendBatch({.attempt = small_attempt, .pages = {0, 1}});
  ASSERT_FALSE(WaitForLastResult().ok());
  for (const auto& result : results_) EXPECT_TRUE(absl::IsFailedPrecondition(result.status()));
  EXPECT_EQ(std::count(untouched->GetData(), untouched->GetData() + kPageSize, 0), kPageSize);

  results_.clear();
  sent_count_ = 0;
  SendAllPages();
  ExpectEqualMemories();
  SendBatch({.pages = {0}});
  EXPECT_TRUE(absl::IsFailedPrecondition(WaitForLastResult().status()));
}

TEST_P(PageTransportTest, CancelledAttemptRunsNoCallbackAndReleasesItsMemory) {
  SendAllPages({.path = 4096, .host = 4096});
  source_->GetPages().CancelSending(kAttempt);
  EXPECT_TRUE(cluster_.RunUntil([&] { return original_.use_count() == 1; }));
  EXPECT_TRUE(results_.empty());
}

TEST_P(PageTransportTest, UrgentBatchOvertakesBatchesThatTheDestinationsLimitHoldsBack) {
  destination_->GetPages().SetBandwidthLimit(4096);
  SendAllPages();
  ASSERT_TRUE(cluster_.RunUntil([&] { return !results_.empty(); }));
  SendBatch({.pages = {0}, .is_urgent = true});
  ASSERT_TRUE(cluster_.RunUntil([&] { return results_.size() == 2; }));
  EXPECT_LT(results_.back().value(), 2 * kPageSize);
  destination_->GetPages().SetBandwidthLimit(0);
  EXPECT_TRUE(WaitForLastResult().ok());
}

TEST_P(PageTransportTest, BatchesThatTheDestinationHoldsBackAreNotUnsent) {
  destination_->GetPages().SetBandwidthLimit(4096);
  SendAllPages();
  ASSERT_TRUE(cluster_.RunUntil([&] { return !results_.empty(); }));
  EXPECT_TRUE(
      cluster_.RunUntil([&] { return !source_->GetPages().HasUnsentBatch(destination_->self); }));
  EXPECT_LT(results_.size(), sent_count_);
}

TEST_P(PageTransportTest, BatchesThatAPageThreadHoldsAreUnsent) {
  SendAllPages({.path = 1e9, .host = 4096});
  ASSERT_TRUE(cluster_.RunUntil([&] { return !results_.empty(); }));
  EXPECT_TRUE(
      cluster_.RunUntil([&] { return source_->GetPages().HasUnsentBatch(destination_->self); }));
  EXPECT_FALSE(source_->GetPages().HasUnsentBatch(source_->self));
}

TEST_P(PageTransportTest, UrgentBatchOvertakesPacedBatches) {
  // No page may be in flight twice, so these leave out the urgent one.
  for (PageIndex page = kBasicBatchPages; page < kPageCount; page += kBasicBatchPages) {
    SendBatch({.pages = ListPages(page, kBasicBatchPages), .rates = {.path = 4096, .host = 4096}});
  }
  cluster_.RunFor(100ms);
  const size_t earlier_count = results_.size();
  SendBatch({.pages = {0}, .is_urgent = true});
  ASSERT_TRUE(cluster_.RunUntil([&] { return results_.size() > earlier_count; }));
  EXPECT_LT(results_.back().value(), 2 * kPageSize);
  EXPECT_LT(results_.size(), sent_count_);
}

TEST_P(PageTransportTest, PacedBatchesArriveAfterAnUrgentOne) {
  const double rate = 4.0 * kPageCount * kPageSize;
  for (PageIndex page = kBasicBatchPages; page < kPageCount; page += kBasicBatchPages) {
    SendBatch({.pages = ListPages(page, kBasicBatchPages), .rates = {rate, rate}});
  }
  ASSERT_TRUE(cluster_.RunUntil([&] { return !results_.empty(); }));
  SendBatch({.pages = ListPages(0, kBasicBatchPages), .is_urgent = true});
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, PacedBatchesAllArriveAndNoSoonerThanEitherRateAllows) {
  const double rate = 10.0 * kPageCount * kPageSize;
  // The first batch starts at once.
  const double min_seconds = (kPageCount - kBasicBatchPages) * kPageSize / (rate * kPacingGain);
  for (const PacingRates rates : {PacingRates{rate, 100 * rate}, PacingRates{100 * rate, rate}}) {
    const TimePoint start = SteadyClock().Now();
    SendAllPages(rates);
    ASSERT_TRUE(WaitForLastResult().ok());
    EXPECT_GE(ToSeconds(SteadyClock().Now() - start), min_seconds);
    // Orders these stores before those of the next round, for ThreadSanitizer.
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  }
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, PartitionStallsBatchesUntilItHeals) {
  destination_->faults.SetForHost("source", {.drop_outbound = true, .drop_inbound = true});
  SendAllPages();
  cluster_.RunFor(100ms);
  EXPECT_TRUE(results_.empty());
  destination_->faults.SetForHost("source", {.outbound_delay = 1ms});
  source_->faults.SetForAllHosts({.outbound_delay = 1ms});
  ExpectEqualMemories();
}

TEST_P(PageTransportTest, SilentConnectionFailsItsBatchesAndIsReplaced) {
  TestHostOptions options = cluster_.CreateOptions("source");
  options.transport.page_silence_timeout = 1s;
  source_ = cluster_.StartHost(options);
  SendBatch({.pages = {0}});
  ASSERT_TRUE(WaitForLastResult().ok());
  destination_->faults.SetForAllHosts({.drop_outbound = true});
  SendBatch({.pages = {1}});
  EXPECT_THAT(WaitForLastResult().status().ToString(), HasSubstr("silent"));
  destination_->faults.SetForAllHosts({});
  SendBatch({.pages = {2}});
  EXPECT_TRUE(WaitForLastResult().ok());
}

TEST_P(PageTransportTest, ReopensConnectionsThatWereClosedAsIdle) {
  TestHostOptions options = cluster_.CreateOptions("source");
  options.transport.page_idle_timeout = 1ms;
  source_ = cluster_.StartHost(options);
  for (PageIndex page = 0; page < 3; ++page) {
    SendBatch({.pages = {page}});
    EXPECT_TRUE(WaitForLastResult().ok());
    cluster_.RunFor(10ms);
  }
}

TEST_P(PageTransportTest, FailsForAnotherIncarnation) {
  destination_->self.incarnation = 0;
  SendBatch({.pages = {0}});
  EXPECT_THAT(WaitForLastResult().status().ToString(), HasSubstr("restarted as incarnation 1"));
}

TEST_P(PageTransportTest, FailsForAStoppedHost) {
  destination_->transport = nullptr;
  SendBatch({.pages = {0}});
  EXPECT_THAT(WaitForLastResult().status().ToString(), HasSubstr("host destination"));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, PageTransportTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });

}  // namespace
}  // namespace cutover
