#include "channel/gone_peers.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace cutover {
namespace {

std::vector<StreamRecord> ExportRecords(GonePeers& peers) {
  std::string output;
  peers.Export(output);
  std::vector<StreamRecord> records(output.size() / sizeof(StreamRecord));
  ByteReader reader(AsBytes(output));
  for (StreamRecord& record : records) reader.Read(record);
  return records;
}

TEST(GonePeersTest, CopyHoldsTheSameIdsAfterBoundedExports) {
  constexpr uint64_t kIdLimit = 30'000;
  Random random(1);
  GonePeers peers;
  std::set<VmId> expected;
  for (int batch_index = 0; batch_index < 20; ++batch_index) {
    std::set<VmId> batch;
    while (batch.size() < 700) batch.insert(VmId{random.DrawBelow(kIdLimit)});
    peers.Add({batch.rbegin(), batch.rend()});
    expected.merge(batch);
  }
  EXPECT_EQ(peers.GetUnexportedBytes(), expected.size() * sizeof(StreamRecord));

  GonePeers copy;
  for (peers.StartExport(); peers.GetUnexportedBytes() > 0;) {
    const std::vector<StreamRecord> records = ExportRecords(peers);
    EXPECT_LE(records.size(), GonePeers::kMaxIdsPerExport);
    for (const StreamRecord& record : records) {
      ASSERT_TRUE(GonePeers::IsOwnRecord(record) && copy.Import(record));
    }
  }
  for (uint64_t id = 0; id < kIdLimit; ++id) {
    ASSERT_EQ(copy.Contains(VmId{id}), expected.contains(VmId{id})) << id;
  }
}

TEST(GonePeersTest, ExportsAnIdAsAnEmptyStreamTowardAVmThatIsGone) {
  GonePeers peers;
  peers.Add({VmId{7}});
  const StreamRecord record = ExportRecords(peers).at(0);
  EXPECT_EQ(record.remote, VmId{7});
  EXPECT_NE(record.is_remote_gone, 0);
  EXPECT_EQ(record.log_bytes + record.result_bytes, 0);
  EXPECT_EQ(record.host_index, StreamRecord::kNoHost);
}

TEST(GonePeersTest, RefusesIdsThatAreNotAscending) {
  GonePeers peers;
  EXPECT_TRUE(peers.Import({.remote = VmId{7}}));
  EXPECT_FALSE(peers.Import({.remote = VmId{7}}));
  EXPECT_FALSE(peers.Import({.remote = VmId{6}}));
}

}  // namespace
}  // namespace cutover
