#include "daemon/registration.h"

#include <gtest/gtest.h>

#include "directory/recovery/attached_store.h"
#include "directory/recovery/generation.h"
#include "directory/store/memory_store.h"

namespace cutover {
namespace {

// A host's clock, which need not agree with the machine's.
class ShiftedClock final : public Clock {
 public:
  TimePoint Now() const override { return SteadyClock().Now() + offset; }

  Duration offset{};
};

TEST(RegistrationTest, WaitForTheRepairDoesNotDependOnTheClockOffset) {
  for (const Duration offset : {-100s, 100s}) {
    ShiftedClock clock;
    clock.offset = offset;
    EventLoop loop(clock);
    MemoryDatabase database;
    MemoryStore store(database, loop.GetTimers());
    AttachedStore attached_store(store, store.CreateContinuityStream(), loop.GetTimers(),
                                 /*seed=*/2, {.host_name = "alder"});
    StoreClient client(attached_store, loop.GetTimers(), /*seed=*/1);
    const TimePoint start_time = clock.Now();
    std::optional<Timer> accelerator;
    accelerator
        .emplace(loop.GetTimers(),
                 [&] {
                   clock.offset += kMinRecoveryDuration / 8;
                   accelerator->StartAfter(10ms);
                 })
        .StartAfter(10ms);
    LocalIncarnations local_incarnations("alder", {});
    records::HostRecord record;
    // Nothing connects to this address.
    *record.mutable_ref() = HostRef::Create("alder", 1, "192.0.2.1:7400").ToProto();
    Timer timeout(loop.GetTimers(), [&] { loop.Stop(); });
    timeout.StartAfter(6 * kMinRecoveryDuration);

    EXPECT_EQ(RegisterHost(loop, client, record, local_incarnations, [] {}).status(),
              absl::OkStatus());
    EXPECT_GE(clock.Now() - start_time, kMinRecoveryDuration);
  }
}

}  // namespace
}  // namespace cutover
