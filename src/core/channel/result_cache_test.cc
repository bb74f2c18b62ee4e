#include "channel/result_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "base/random.h"

namespace cutover {
namespace {

using Results = std::map<Sequence, std::string>;

Results ParseResults(ByteSpan records) {
  Results results;
  ResultView result;
  for (ByteReader reader(records); ReadResult(reader, result);) {
    results[result.header.sequence] = AsText(result.data);
  }
  return results;
}

// A sender takes a sequence in (result_base, acknowledged] without a result as a plain success.
TEST(ResultCacheTest, EachFrameHoldsEveryUnconfirmedResultInItsRange) {
  ResultCache cache;
  Results model;
  Sequence applied = 0;
  Random random(1);
  for (int step = 0; step < 20'000; ++step) {
    applied += 1 + random.DrawBelow(3);
    if (random.DrawBool(0.7)) {
      model[applied] = std::string(random.DrawBelow(300), static_cast<char>(step));
      cache.Append(applied, ResultCode::kOk, AsBytes(model[applied]));
    }
    if (random.DrawBool(0.1)) {
      const Sequence confirmed = applied - std::min(applied, random.DrawBelow(20));
      cache.DropConfirmed(confirmed);
      model.erase(model.begin(), model.upper_bound(confirmed));
    }
    if (random.DrawBool(0.05)) cache.Rewind();
    ASSERT_EQ(ParseResults(cache.GetRecords()), model);
    if (random.DrawBool(0.7)) continue;

    ByteQueue packet;
    StreamHeader header;
    cache.Transmit(applied, packet, /*max_packet_bytes=*/700, header);
    ASSERT_EQ(header.result_bytes, packet.GetSize());
    ASSERT_LE(packet.GetSize(), 700);
    ASSERT_EQ(header.acknowledged < applied, cache.HasUntransmitted());
    ASSERT_EQ(ParseResults(packet.GetBytes()), Results(model.upper_bound(header.result_base),
                                                       model.upper_bound(header.acknowledged)));
  }
}

TEST(ResultCacheTest, ImportRefusesAResultAboveTheAppliedSequence) {
  ResultCache original;
  original.Append(7, ResultCode::kReadOnly, {});
  ResultCache copy;
  EXPECT_FALSE(copy.Import(original.GetRecords(), 6, /*keeps_contents=*/false));
  EXPECT_TRUE(copy.Import(original.GetRecords(), 7, /*keeps_contents=*/false));
  EXPECT_TRUE(copy.HasUntransmitted());
}

TEST(ResultCacheTest, PartsMakeUpTheResultsAndMayNotRepeat) {
  ResultCache original;
  for (Sequence sequence = 2; sequence <= 20; sequence += 2) {
    original.Append(sequence, ResultCode::kOk, AsBytes(std::string(sequence, 'x')));
  }
  ResultCache copy;
  ResultCache::Part part;
  int part_count = 0;
  for (; !part.is_last; ++part_count) {
    part = original.GetPart(part.last_sequence, 2 * sizeof(ResultHeader));
    ASSERT_TRUE(copy.Import(part.records, 20, /*keeps_contents=*/true));
  }
  EXPECT_GE(part_count, 5);
  EXPECT_EQ(AsText(copy.GetRecords()), AsText(original.GetRecords()));
  EXPECT_FALSE(copy.Import(part.records, 20, /*keeps_contents=*/true));
}

}  // namespace
}  // namespace cutover
