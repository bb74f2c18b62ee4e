#include "migration/batch_pipeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace cutover {
namespace {

constexpr PageIndex kPageCount = 4096;
constexpr uint32_t kBatchPages = 8;

class BatchPipelineTest : public testing::Test,
                          private BatchPipeline::Source,
                          private PageTransport {
 protected:
  void Start(CompressionPolicy policy = CompressionPolicy::kFirstCopies) {
    BatchPipeline::Source& source = *this;
    PageTransport& transport = *this;
    pipeline_.emplace(source, transport, counters_, HostRef{}, policy, kPageCount);
  }

  void FinishCompressions(size_t count) {
    for (; count > 0 && !unfinished_.empty(); --count) {
      PageCompression& compression = *unfinished_.front();
      const PageIndex page = compression.pages.front();
      const bool shrinks =
          page < incompressible_range_.first || page >= incompressible_range_.second;
      compression.wire_bytes = shrinks ? compression.pages.size() * kPageSize / 2 : 0;
      compression.is_done = true;
      unfinished_.pop_front();
    }
  }

  // Takes every page, and calls `after_batch` with the number of batches so far. Returns the
  // compressed pages.
  std::set<PageIndex> RunRound(const std::function<void(size_t)>& after_batch) {
    cursor_ = 0;
    std::multiset<PageIndex> sent_pages;
    std::set<PageIndex> compressed_pages;
    for (size_t count = 1; cursor_ < kPageCount || pipeline_->GetQueuedPageCount() > 0; ++count) {
      const PageBatch batch = pipeline_->TakeBatch(kBatchPages);
      sent_pages.insert(batch.pages.begin(), batch.pages.end());
      if (batch.compression != nullptr) {
        EXPECT_TRUE(batch.compression->IsDone());
        compressed_pages.insert(batch.compression->pages.begin(), batch.compression->pages.end());
      }
      after_batch(count);
    }
    EXPECT_EQ(sent_pages.size(), kPageCount);
    EXPECT_EQ(std::set(sent_pages.begin(), sent_pages.end()).size(), kPageCount);
    return compressed_pages;
  }

  std::set<PageIndex> RunRoundWithIdleCores() {
    return RunRound([this](size_t /*count*/) { FinishCompressions(SIZE_MAX); });
  }

  std::set<PageIndex> writable_pages_;
  DirtyLog log_{kPageCount};
  // The pages from the first to before the second do not shrink.
  std::pair<PageIndex, PageIndex> incompressible_range_;
  bool may_network_be_the_limit_ = true;
  PageIndex cursor_ = 0;
  std::deque<std::shared_ptr<PageCompression>> unfinished_;
  std::vector<CompressionLevel> levels_;
  Counters counters_;
  std::optional<BatchPipeline> pipeline_;

 private:
  std::optional<PageBatch> SweepBatch(uint32_t max_pages) override {
    if (cursor_ == kPageCount) return std::nullopt;
    PageBatch batch;
    while (cursor_ < kPageCount && batch.pages.size() < max_pages) batch.pages.push_back(cursor_++);
    return batch;
  }
  bool IsWritableByPeer(PageIndex page) const override { return writable_pages_.contains(page); }
  bool MayNetworkBeTheLimit() const override { return may_network_be_the_limit_; }
  const DirtyLog& CollectDirtyPages() override { return log_; }

  bool CanCompress(const HostRef& /*to*/) override { return true; }
  void Compress(std::shared_ptr<PageCompression> compression) override {
    levels_.push_back(compression->level);
    unfinished_.push_back(std::move(compression));
  }
  void Connect(const HostRef& /*to*/) override {}
  void Send(const HostRef& /*to*/, PageBatch /*batch*/, Callback /*done*/) override {}
  void CancelSending(AttemptId /*attempt*/) override {}
  void StartReceiving(AttemptId /*attempt*/, HostId /*source*/,
                      std::shared_ptr<GuestMemory> /*memory*/) override {}
  void StopReceiving(AttemptId /*attempt*/) override {}
  void SetBandwidthLimit(uint64_t /*bytes_per_second*/) override {}
  uint64_t GetBandwidthLimit() const override { return 0; }
};

TEST_F(BatchPipelineTest, CompressesAllButTheFirstBatchWhileTheLinkIsTheLimit) {
  Start();
  EXPECT_EQ(RunRoundWithIdleCores().size(), kPageCount - kBatchPages);
  EXPECT_EQ(counters_.Get(Counter::kPagesCompressed), kPageCount - kBatchPages);
  EXPECT_EQ(std::ranges::count(levels_, CompressionLevel::kLow), 0);
  levels_.erase(levels_.begin(), levels_.begin() + (2 * BatchPipeline::kMaxDepth));
  EXPECT_THAT(levels_, testing::Each(CompressionLevel::kHigh));
}

TEST_F(BatchPipelineTest, UsesLz4AndSendsTheRestRawWhileTheCoresAreTheLimit) {
  Start();
  const size_t count =
      RunRound([this](size_t batch_count) { FinishCompressions(batch_count % 2); }).size();
  EXPECT_GT(count, kPageCount / 2);
  EXPECT_LT(count, 3 * kPageCount / 4);
  EXPECT_GT(std::ranges::count(levels_, CompressionLevel::kLow), 0.9 * levels_.size());
}

TEST_F(BatchPipelineTest, KeepsZstdThroughAShortageOfCoresThatTheReadyBatchesCover) {
  constexpr size_t kShortageStart = 100;
  constexpr size_t kShortageEnd = kShortageStart + BatchPipeline::kMaxDepth - 4;
  Start();
  const std::set<PageIndex> pages = RunRound([this](size_t batch_count) {
    if (batch_count < kShortageStart || batch_count >= kShortageEnd) FinishCompressions(SIZE_MAX);
  });
  EXPECT_EQ(pages.size(), kPageCount - kBatchPages);
  EXPECT_EQ(std::ranges::count(levels_, CompressionLevel::kLow), 0);
}

TEST_F(BatchPipelineTest, RoundEndsThoughNoCompressionDoes) {
  Start();
  EXPECT_THAT(RunRound([](size_t /*count*/) {}), testing::IsEmpty());
  ASSERT_EQ(unfinished_.size(), 1);
  EXPECT_TRUE(unfinished_.front()->is_cancelled);
}

TEST_F(BatchPipelineTest, OnlySamplesIncompressibleMemory) {
  incompressible_range_ = {0, kPageCount};
  Start();
  EXPECT_THAT(RunRoundWithIdleCores(), testing::IsEmpty());
  EXPECT_LT(levels_.size(), kPageCount / kBatchPages / 12);
}

TEST_F(BatchPipelineTest, CompressesEveryPageAfterAShortIncompressibleRun) {
  incompressible_range_ = {1000, 1200};
  Start();
  const std::set<PageIndex> pages = RunRoundWithIdleCores();
  EXPECT_EQ(std::distance(pages.lower_bound(1200 + (2 * kBatchPages)), pages.end()),
            kPageCount - 1200 - (2 * kBatchPages));
}

TEST_F(BatchPipelineTest, CompressesNothingWhileTheHostsAreTheLimit) {
  may_network_be_the_limit_ = false;
  Start();
  EXPECT_THAT(RunRoundWithIdleCores(), testing::IsEmpty());
  EXPECT_THAT(levels_, testing::IsEmpty());
}

TEST_F(BatchPipelineTest, PolicyDecidesWhichCopiesAreCompressed) {
  for (const auto& [policy, expected_round_count] :
       {std::pair(CompressionPolicy::kOff, 0), std::pair(CompressionPolicy::kFirstCopies, 1),
        std::pair(CompressionPolicy::kAll, 2)}) {
    Start(policy);
    EXPECT_EQ(RunRoundWithIdleCores().empty(), expected_round_count < 1);
    EXPECT_EQ(RunRoundWithIdleCores().empty(), expected_round_count < 2);
  }
}

TEST_F(BatchPipelineTest, PageThatWasSentInStateIsNoFirstCopy) {
  Start();
  pipeline_->OnPageSentInState(100);
  const std::set<PageIndex> pages = RunRoundWithIdleCores();
  EXPECT_FALSE(pages.contains(100));
  EXPECT_TRUE(pages.contains(101));
}

TEST_F(BatchPipelineTest, NeverCompressesAPageThatAPeerCanWrite) {
  Start(CompressionPolicy::kAll);
  writable_pages_ = {100};
  const std::set<PageIndex> pages = RunRound([this](size_t batch_count) {
    // This page has been taken for compression, and not yet sent.
    if (batch_count == 100) writable_pages_.insert(cursor_ - 1);
    FinishCompressions(SIZE_MAX);
  });
  for (const PageIndex page : writable_pages_) EXPECT_FALSE(pages.contains(page));
  EXPECT_TRUE(pages.contains(101));
}

TEST_F(BatchPipelineTest, RecordsHashesOnlyForAGuestThatDirtiesPagesFast) {
  // What it dirtied while it waited for the link says nothing of its rate.
  PageIndex dirty_page = kPageCount;
  while (dirty_page > kPageCount / 2) log_.MarkGuestPage(--dirty_page);
  for (const auto& [policy, dirtied_per_batch, expected] :
       {std::tuple(CompressionPolicy::kFirstCopies, 0U, false),
        std::tuple(CompressionPolicy::kFirstCopies, kBatchPages / 2, true),
        std::tuple(CompressionPolicy::kOff, kBatchPages / 2, false)}) {
    Start(policy);
    for (int index = 0; index < 10; ++index) {
      pipeline_->TakeBatch(kBatchPages);
      for (uint32_t count = 0; count < dirtied_per_batch; ++count) log_.MarkGuestPage(--dirty_page);
    }
    EXPECT_EQ(pipeline_->TakeBatch(kBatchPages).records_hashes, expected);
  }
}

}  // namespace
}  // namespace cutover
