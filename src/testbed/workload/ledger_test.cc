#include "workload/ledger.h"

#include <gtest/gtest.h>

#include <vector>

#include "workload/ledger_records.h"

namespace cutover {
namespace {

MutableByteSpan ViewRegion(std::vector<uint64_t>& words) {
  return {reinterpret_cast<uint8_t*>(words.data()), words.size() * sizeof(uint64_t)};
}

std::vector<Failure> ReadFailures(const std::string& exported) {
  std::vector<Failure> failures;
  LedgerReader::Parse(exported)->CopyRecords(failures);
  return failures;
}

TEST(LedgerTest, RecordsKeepTheirAddressesAsTheHeapGrows) {
  Ledger ledger;
  Failure& first = ledger.Append(Failure{.sender = 7});
  for (uint32_t index = 1; index < 100000; ++index) ledger.Append(Failure{.count = index});
  first.count = 42;
  const std::vector<Failure> failures = ReadFailures(ledger.Export());
  ASSERT_EQ(failures.size(), 100000);
  EXPECT_EQ(failures.front().count, 42);
  EXPECT_EQ(failures.back().count, 99999);
}

TEST(LedgerTest, ARegionIsReadableWithoutItsWriter) {
  std::vector<uint64_t> region(1000);
  EXPECT_TRUE(ReadFailures(Ledger::ExportRegion(ViewRegion(region))).empty());
  Ledger ledger(ViewRegion(region));
  ledger.Append(BaselineWindow{1, 2, 3});
  ledger.AppendZeroed<Failure>(3)[1].count = 5;
  const std::vector<Failure> failures = ReadFailures(Ledger::ExportRegion(ViewRegion(region)));
  ASSERT_EQ(failures.size(), 3);
  EXPECT_EQ(failures[1].count, 5);
}

TEST(LedgerTest, AFullRegionIsReportedAndItsWriterGoesOn) {
  std::vector<uint64_t> region(10);
  Ledger ledger(ViewRegion(region));
  for (int index = 0; index < 5; ++index) ledger.Append(Failure{.count = 1});
  EXPECT_EQ(ReadFailures(ledger.Export()).size(), 5);
  EXPECT_FALSE(LedgerReader::Parse(Ledger::ExportRegion(ViewRegion(region))).ok());
}

TEST(LedgerTest, ZeroesTakeNoSpaceWhenExported) {
  Ledger ledger;
  ledger.AppendZeroed<ChannelClaim>(10000);
  EXPECT_LT(ledger.Export().size(), 64);
}

TEST(LedgerTest, ACutOffExportIsRefused) {
  Ledger ledger;
  ledger.Append(Failure{1, 2, 3, 4});
  const std::string exported = ledger.Export();
  for (const size_t removed_bytes : {1, 8, 16}) {
    EXPECT_FALSE(LedgerReader::Parse(exported.substr(0, exported.size() - removed_bytes)).ok());
  }
}

}  // namespace
}  // namespace cutover
