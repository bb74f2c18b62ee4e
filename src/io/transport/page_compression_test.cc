#include <fmt/format.h>

#include <thread>

#include "base/random.h"
#include "page_transport/page_frame.h"
#include "transport/test_page_transport.h"

namespace cutover {
namespace {

class SwitchableAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t /*size_bytes*/, MemoryUse use) override {
    return is_short && use == MemoryUse::kBuffer ? absl::ResourceExhaustedError("short")
                                                 : absl::OkStatus();
  }

  std::atomic<bool> is_short = false;
};

// Outlives the fixture's hosts.
struct AccountOwner {
  SwitchableAccount account;
};

class PageCompressionTest : protected AccountOwner, public PageTransportTest {
 protected:
  PageCompressionTest() {
    for (PageIndex page = 0; page < kPageCount; ++page) WriteText(page, page);
  }

  void WriteText(PageIndex page, uint64_t seed) {
    Random random(seed);
    std::string text;
    while (text.size() < kPageSize)
      text += fmt::format("<row id={}/>\n", random.DrawBelow(100'000));
    original_->Write(uint64_t{page} * kPageSize, AsBytes(text).first(kPageSize));
  }

  void RestartHost(std::unique_ptr<TestHost>& host, const TransportOptions& transport) {
    TestHostOptions options = cluster_.CreateOptions(host->self.name);
    options.incarnation = host->self.incarnation + 1;
    options.transport = transport;
    host = cluster_.StartHost(options);
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  }

  // Also opens the connections.
  bool CanCompress() {
    SendBatch({.pages = {}});
    return WaitForLastResult().ok() && source_->GetPages().CanCompress(destination_->self);
  }

  std::shared_ptr<PageCompression> Compress(std::vector<PageIndex> pages,
                                            CompressionLevel level = CompressionLevel::kMedium,
                                            bool records_hashes = false) {
    auto compression = std::make_shared<PageCompression>();
    compression->attempt = kAttempt;
    compression->records_hashes = records_hashes;
    compression->memory = original_;
    compression->level = level;
    compression->pages = std::move(pages);
    source_->GetPages().Compress(compression);
    // Its thread gets almost no time on a busy machine.
    EXPECT_TRUE(cluster_.RunUntil([&] { return compression->IsDone(); }, 120s));
    return compression;
  }

  // Stores to each cache line of the first pages, and leaves idle time for a compression.
  std::jthread StartTogglingBytes(PageIndex page_count) {
    return std::jthread([data = original_->GetData(), page_count](const std::stop_token& token) {
      while (!token.stop_requested()) {
        for (uint32_t offset = 0; offset < 64 * page_count * kPageSize; offset += 64) {
          std::atomic_ref(data[offset % (page_count * kPageSize)]) ^= offset % 5 == 0 ? 1 : 0;
        }
        std::this_thread::sleep_for(1us);
      }
    });
  }

  // Sends the first `page_count` pages in compressed form, and the others raw.
  void SendAllPagesCompressing(size_t page_count,
                               CompressionLevel level = CompressionLevel::kMedium) {
    SendBatch({.pages = ListPages(kMaxBatchPages, kPageCount - kMaxBatchPages)});
    SendBatch({.pages = ListPages(0, kMaxBatchPages),
               .compression = Compress(ListPages(0, page_count), level)});
  }
};

TEST_P(PageCompressionTest, EachCodecShrinksItsPartOfABatch) {
  ASSERT_TRUE(CanCompress());
  for (const CompressionLevel level :
       {CompressionLevel::kLow, CompressionLevel::kMedium, CompressionLevel::kHigh}) {
    for (PageIndex page = 0; page < kMaxCompressedPages; ++page)
      WriteText(page, page + sent_count_);
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
    SendAllPagesCompressing(kMaxCompressedPages, level);
    ASSERT_TRUE(WaitForLastResult().ok());
    EXPECT_LT(std::min(*results_.back(), *results_[results_.size() - 2]),
              (kMaxBatchPages - (kMaxCompressedPages / 2)) * kPageSize);
    ExpectEqualMemories();
  }
}

TEST_P(PageCompressionTest, ZeroesAPageThatTheCompressionFoundZero) {
  SendAllPages();
  ASSERT_TRUE(CanCompress());
  ExpectEqualMemories();
  destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  ZeroPage(1);
  const auto compression = Compress({0, 1, 2});
  EXPECT_EQ(compression->pages, (std::vector<PageIndex>{0, 2}));
  SendBatch({.pages = {0, 1, 2}, .compression = compression});
  ExpectEqualMemories();
}

TEST_P(PageCompressionTest, PadsAPayloadWithZeroesInABufferThatItReuses) {
  Compress(ListPages(0, 8));
  const auto compression = Compress({0, 1});
  EXPECT_EQ(compression->wire_bytes % kPayloadPaddingBytes, 0);
  const ByteSpan padded(compression->payload.data(), compression->wire_bytes);
  const ByteSpan padding = padded.subspan(compression->payload.size());
  ASSERT_FALSE(padding.empty());
  EXPECT_EQ(std::ranges::count(padding, 0), padding.size());
}

TEST_P(PageCompressionTest, RandomPagesHaveNoPayload) {
  AllocateMemories(kPageCount);
  EXPECT_EQ(Compress(ListPages(0, 8))->wire_bytes, 0);
}

// The stored pages repeat the others, so a codec that read them in place would refer to them.
TEST_P(PageCompressionTest, StoresDuringACompressionCorruptNoOtherPage) {
  constexpr PageIndex kStoredPageCount = 4;
  constexpr PageIndex kBatchPageCount = 2 * kStoredPageCount;
  ASSERT_TRUE(CanCompress());
  for (PageIndex page = 0; page < kBatchPageCount; ++page) WriteText(page, page % kStoredPageCount);
  const std::jthread guest = StartTogglingBytes(kStoredPageCount);
  const uint64_t offset = uint64_t{kStoredPageCount} * kPageSize;
  for (int index = 0; index < 20; ++index) {
    const std::vector<PageIndex> pages = ListPages(0, kBatchPageCount);
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
    SendBatch({.pages = pages, .compression = Compress(pages, CompressionLevel::kLow)});
    ASSERT_TRUE(WaitForLastResult().ok());
    destination_->GetPages().StopReceiving(kAttempt);
    ASSERT_EQ(std::memcmp(original_->GetData() + offset, copy_->GetData() + offset, offset), 0);
  }
}

TEST_P(PageCompressionTest, HostWithoutTheFeatureGetsRawPages) {
  RestartHost(destination_, {.features = {}});
  EXPECT_FALSE(CanCompress());
  SendAllPagesCompressing(8);
  ExpectEqualMemories();
  EXPECT_GT(*results_.back(), kMaxBatchPages * kPageSize);
}

TEST_P(PageCompressionTest, DestinationThatIsShortOfMemoryGetsRawPages) {
  RestartHost(destination_, {.memory = &account});
  ASSERT_TRUE(CanCompress());
  account.is_short = true;
  SendAllPagesCompressing(8);
  ExpectEqualMemories();
  // One batch was sent twice.
  EXPECT_GT(*results_[1] + *results_[2], 5 * kMaxBatchPages * kPageSize / 2);
}

TEST_P(PageCompressionTest, SourceThatIsShortOfMemoryDoesNotCompress) {
  RestartHost(source_, {.memory = &account});
  account.is_short = true;
  EXPECT_FALSE(CanCompress());
  EXPECT_EQ(Compress({0, 1})->wire_bytes, 0);
}

TEST_P(PageCompressionTest, PayloadOfAnotherSizeStoresNothingAndKeepsTheConnection) {
  ASSERT_TRUE(CanCompress());
  for (const CompressionLevel level :
       {CompressionLevel::kLow, CompressionLevel::kMedium, CompressionLevel::kHigh}) {
    for (const size_t claimed_page_count : {7, 9}) {
      const auto compression = Compress(ListPages(0, 8), level);
      compression->pages = ListPages(0, claimed_page_count);
      SendBatch({.pages = compression->pages, .compression = compression});
      EXPECT_TRUE(absl::IsDataLoss(WaitForLastResult().status()));
    }
  }
  EXPECT_EQ(std::ranges::count(ByteSpan(copy_->GetData(), copy_->GetSizeBytes()), 0),
            copy_->GetSizeBytes());
  results_.clear();
  sent_count_ = 0;
  SendAllPagesCompressing(8);
  ExpectEqualMemories();
}

// Each round sends pages 0 to 7.
class ChangedBlocksTest : public PageCompressionTest {
 protected:
  static constexpr PageIndex kRoundPageCount = 8;
  static constexpr uint64_t kRoundBytes = uint64_t{kRoundPageCount} * kPageSize;

  void SetUp() override { ASSERT_TRUE(CanCompress()); }

  // Returns the size on the wire.
  uint64_t SendRound(PageBatch batch = {.records_hashes = true}) {
    batch.pages = ListPages(0, kRoundPageCount);
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
    SendBatch(std::move(batch));
    const absl::StatusOr<uint64_t> result = WaitForLastResult();
    EXPECT_TRUE(result.ok()) << result.status();
    destination_->GetPages().StopReceiving(kAttempt);
    return result.value_or(0);
  }

  std::shared_ptr<PageCompression> CompressWithHashes() {
    return Compress(ListPages(0, kRoundPageCount / 2), CompressionLevel::kLow,
                    /*records_hashes=*/true);
  }

  bool AreEqual() const {
    return std::memcmp(original_->GetData(), copy_->GetData(), kRoundBytes) == 0;
  }
};

TEST_P(ChangedBlocksTest, LaterCopyHasOnlyTheBlocksThatChanged) {
  EXPECT_GT(SendRound(), kRoundBytes);
  EXPECT_LT(SendRound(), kBlockBytes);
  // The first block of a page, two adjacent blocks, and a whole page.
  original_->Write(1, AsBytes("x"));
  original_->Write((3 * kPageSize) + kBlockBytes - 1, AsBytes("xy"));
  original_->Fill(5 * kPageSize, kPageSize, 1);
  EXPECT_EQ(SendRound({}) / kBlockBytes, 3 + kBlocksPerPage);
  EXPECT_TRUE(AreEqual());
}

TEST_P(ChangedBlocksTest, CompressedCopyRecordsItsHashesOrDiscardsTheOldOnes) {
  SendRound();
  original_->Write(0, AsBytes("A"));
  SendRound({.compression = CompressWithHashes(), .records_hashes = true});
  EXPECT_LT(SendRound(), kBlockBytes);
  original_->Write(0, AsBytes("B"));
  SendRound({.compression = Compress({0})});
  original_->Write(0, AsBytes("A"));
  SendRound();
  EXPECT_TRUE(AreEqual());
}

TEST_P(ChangedBlocksTest, PageThatWasZeroMeanwhileIsSentWhole) {
  SendRound();
  ZeroPage(2);
  SendRound();
  WriteText(2, 2);
  SendRound();
  EXPECT_TRUE(AreEqual());
}

TEST_P(ChangedBlocksTest, PageWithStaleHashesIsSentWhole) {
  SendRound();
  copy_->Write(2 * kPageSize, AsBytes("from a state"));
  SendRound();
  EXPECT_FALSE(AreEqual());
  SendRound({.stale_hash_pages = {2}});
  EXPECT_TRUE(AreEqual());
}

TEST_P(ChangedBlocksTest, CancellationDiscardsTheHashes) {
  SendRound();
  source_->GetPages().CancelSending(kAttempt);
  EXPECT_GT(SendRound(), kRoundBytes);
}

TEST_P(ChangedBlocksTest, FrameThatIsSentAgainRawHasItsChangedBlocks) {
  RestartHost(destination_, {.memory = &account});
  ASSERT_TRUE(CanCompress());
  SendRound();
  account.is_short = true;
  for (const PageIndex page : {0, 7}) original_->Write(uint64_t{page} * kPageSize, AsBytes("x"));
  SendRound({.compression = CompressWithHashes(), .records_hashes = true});
  EXPECT_TRUE(AreEqual());
}

TEST_P(ChangedBlocksTest, HostWithoutTheFeatureOrTheMemorySendsWholePages) {
  RestartHost(source_, {.memory = &account});
  account.is_short = true;
  for (int index = 0; index < 3; ++index) EXPECT_GT(SendRound(), kRoundBytes);
  account.is_short = false;
  RestartHost(destination_, {.features = {}});
  for (int index = 0; index < 3; ++index) EXPECT_GT(SendRound(), kRoundBytes);
}

// A byte alternates between two values, so a hash of other bytes than those sent would soon match.
TEST_P(ChangedBlocksTest, StoresDuringEachRoundLeaveNoStaleBlock) {
  SendRound();
  for (int index = 0; index < 30; ++index) {
    {
      const std::jthread guest = StartTogglingBytes(kRoundPageCount);
      SendRound(
          {.compression = index % 3 == 0 ? CompressWithHashes() : nullptr, .records_hashes = true});
    }
    SendRound();
    ASSERT_TRUE(AreEqual());
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, ChangedBlocksTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });
INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, PageCompressionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });

}  // namespace
}  // namespace cutover
