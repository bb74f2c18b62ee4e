#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "memory/mapped_memory.h"
#include "transport/test_hosts.h"

namespace cutover {

inline constexpr AttemptId kAttempt{VmId{7}, 2};
inline constexpr PageIndex kPageCount = 1024;

inline std::vector<PageIndex> ListPages(PageIndex first, size_t count) {
  std::vector<PageIndex> pages(count);
  std::iota(pages.begin(), pages.end(), first);
  return pages;
}

// A source and a destination, with TLS if the parameter is true.
class PageTransportTest : public testing::TestWithParam<bool> {
 protected:
  PageTransportTest() { AllocateMemories(kPageCount); }

  void AllocateMemories(PageIndex page_count) {
    original_ = allocator_->Allocate(uint64_t{page_count} * kPageSize).value();
    copy_ = allocator_->Allocate(original_->GetSizeBytes()).value();
    for (PageIndex page = 0; page < page_count; ++page) {
      original_->Fill(uint64_t{page} * kPageSize, kPageSize, page);
    }
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  }

  void SendBatch(PageBatch batch) {
    if (batch.attempt == AttemptId{}) batch.attempt = kAttempt;
    batch.memory = original_;
    ++sent_count_;
    source_->GetPages().Send(destination_->self, std::move(batch),
                             [this](const auto& result) { results_.push_back(result); });
  }

  void SendAllPages(PacingRates rates = {}) {
    for (PageIndex page = 0; page < original_->GetPageCount(); page += kBasicBatchPages) {
      SendBatch({.pages = ListPages(page, kBasicBatchPages), .rates = rates});
    }
  }

  absl::StatusOr<uint64_t> WaitForLastResult() {
    if (!cluster_.RunUntil([&] { return results_.size() == sent_count_; })) {
      return absl::DeadlineExceededError("a batch has no result");
    }
    return results_.back();
  }

  void ExpectEqualMemories() {
    ASSERT_TRUE(WaitForLastResult().ok());
    for (const auto& result : results_) EXPECT_TRUE(result.ok()) << result.status();
    destination_->GetPages().StopReceiving(kAttempt);
    EXPECT_TRUE(std::equal(original_->GetData(), original_->GetData() + original_->GetSizeBytes(),
                           copy_->GetData()));
  }

  void ZeroPage(PageIndex page) {
    original_->Write(uint64_t{page} * kPageSize, std::vector<uint8_t>(kPageSize));
  }

  TestCluster cluster_{GetParam()};
  std::unique_ptr<TestHost> source_ = cluster_.StartHost("source");
  std::unique_ptr<TestHost> destination_ = cluster_.StartHost("destination");
  std::unique_ptr<MemoryAllocator> allocator_ = CreateMappedMemoryAllocator();
  std::shared_ptr<GuestMemory> original_;
  std::shared_ptr<GuestMemory> copy_;
  size_t sent_count_ = 0;
  std::vector<absl::StatusOr<uint64_t>> results_;
};

}  // namespace cutover
