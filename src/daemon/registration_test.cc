#include "daemon/registration.h"

#include <gtest/gtest.h>

#include "directory/memory_store.h"
#include "directory/record_repair.h"

namespace cutover {
namespace {

// A host's clock, which need not agree with the machine's.
class ShiftedClock final : public Clock {
 public:
  TimePoint Now() const override { return SteadyClock().Now() + offset; }

  Duration offset{};
};

// Each query of the uptime advances `clock` by a quarter of kRecordRepairTime.
class FakeEtcdClient final : public EtcdClient {
 public:
  explicit FakeEtcdClient(ShiftedClock& clock) : clock_(clock) {}

  absl::StatusOr<Duration> ReadLeaderUptime() override {
    clock_.offset += kRecordRepairTime / 4;
    return GetUptime();
  }
  Duration GetUptime() const { return clock_.Now() - election_time_; }

  std::unique_ptr<KeyValueStore> CreateStore(Executor /*executor*/) override { return nullptr; }
  absl::Status CheckEndpoints(Duration /*timeout*/) override { return {}; }
  absl::StatusOr<size_t> FindLeader(Duration /*timeout*/) override { return 0; }
  absl::Status ReplaceMember(const std::string& /*peer_url*/) override { return {}; }
  TimePoint GetLastOutageEnd() override { return TimePoint::min(); }
  EtcdStatistics GetStatistics() const override { return {}; }

 private:
  ShiftedClock& clock_;
  TimePoint election_time_ = clock_.Now();
};

TEST(RegistrationTest, WaitForTheRepairDoesNotDependOnTheClockOffset) {
  for (const Duration offset : {-100s, 100s}) {
    ShiftedClock clock;
    clock.offset = offset;
    EventLoop loop(clock);
    MemoryDatabase database;
    MemoryStore store(database, loop.GetTimers());
    StoreClient client(store, loop.GetTimers(), /*seed=*/1);
    FakeEtcdClient etcd(clock);
    LocalIncarnations local_incarnations("alder", {});
    records::HostRecord record;
    // Nothing connects to this address. Only a host with a network address reads the uptime.
    *record.mutable_ref() = HostRef::Create("alder", 1, "192.0.2.1:7400").ToProto();
    Timer timeout(loop.GetTimers(), [&] { loop.Stop(); });
    timeout.StartAfter(6 * kRecordRepairTime);

    EXPECT_EQ(RegisterHost(loop, etcd, client, 0s, record, local_incarnations, [] {}).status(),
              absl::OkStatus());
    EXPECT_GE(etcd.GetUptime(), kRecordRepairTime);
  }
}

}  // namespace
}  // namespace cutover
