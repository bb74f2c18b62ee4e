// Guests on other cores store to memory, and their runners die, while they migrate.

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "daemon/test_loopback_host.h"
#include "native_guest/console.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr VmId kGranter{1};
constexpr VmId kWriter{2};
// --gtest_repeat=50 makes it 10,000 migrations.
constexpr int kRoundTripCount = 100;

// Those of every host.
std::set<pid_t> ListRunners() {
  std::set<pid_t> pids;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream children(task.path() / "children");
    for (pid_t pid = 0; children >> pid;) pids.insert(pid);
  }
  return pids;
}

class NativeRaceTest : public testing::Test {
 protected:
  void SetUp() override {
#ifndef __x86_64__
    GTEST_SKIP() << "native guests need x86-64";
#endif
  }

  void StartHosts(Mutation mutation = Mutation::kNone) {
    HostOptions options{.mutation = mutation};
    options.migration.attempt_interval = {};
    for (const char* name : {"host0", "host1"}) {
      hosts_.push_back(std::make_unique<LoopbackHost>(fleet_, name, nullptr, options));
    }
  }

  static std::string ReadImage(const std::string& name) {
    std::ostringstream image;
    image << std::ifstream(CUTOVER_GUEST_DIRECTORY "/" + name).rdbuf();
    return image.str();
  }

  void StartGuests(Mutation mutation, const std::string& writer_role = "writer") {
    StartHosts(mutation);
    hosts_[0]->CreateNativeVm(kGranter, ReadImage("grant-race"), {"vm1", "granter", "vm2"});
    hosts_[0]->CreateNativeVm(kWriter, ReadImage("grant-race"), {"vm2", writer_role, "vm1"});
  }

  // The source's thread is held at the cut, as that of a stopped daemon would be.
  void ExpectNoStoreWhileSealed(const std::string& image, const std::string& argument) {
    StartHosts();
    hosts_[0]->CreateNativeVm(kWriter, ReadImage(image), {"vm2", argument});
    const auto memory = hosts_[0]->Call([](Host& host) { return host.InspectVm(kWriter)->memory; });
    const auto copy_memory = [memory] {
      std::vector<uint8_t> bytes(memory->GetSizeBytes());
      memory->Read(0, bytes);
      return bytes;
    };
    WaitForOutput();
    const std::vector<uint8_t> running_bytes = copy_memory();
    ASSERT_TRUE(WaitUntil([&] { return copy_memory() != running_bytes; }));
    const auto cut_count = std::make_shared<int>(0);
    hosts_[0]->ObserveMigrations([copy_memory, cut_count](const MigrationEvent& event) {
      if (event.phase != MigrationPhase::kCut || ++*cut_count > 1) return;
      const std::vector<uint8_t> sealed_bytes = copy_memory();
      std::this_thread::sleep_for(200ms);
      EXPECT_TRUE(copy_memory() == sealed_bytes);
    });
    MigrateVm(kWriter, 0);
    EXPECT_GT(*cut_count, 0);
  }

  // The thread of `hosts_[host_index]` is held at `phase` until the runner has died.
  void ExpectGuestToSurviveDestinationRunner(size_t host_index, MigrationPhase phase) {
    StartHosts();
    hosts_[0]->CreateNativeVm(kWriter, ReadImage("counter"), {"vm2", "1"});
    WaitForOutput();
    const auto kill_count = std::make_shared<std::atomic<int>>(0);
    hosts_[host_index]->ObserveMigrations(
        [phase, kill_count, source_runners = ListRunners()](const MigrationEvent& event) {
          if (event.phase != phase) return;
          for (const pid_t pid : ListRunners()) {
            if (source_runners.contains(pid)) continue;
            kill(pid, SIGKILL);
            siginfo_t status{};
            waitid(P_PID, pid, &status, WEXITED | WNOWAIT);
            ++*kill_count;
          }
        });
    MigrateVm(kWriter, 0);
    EXPECT_GT(*kill_count, 0);
    const auto memory = hosts_[1]->Call([](Host& host) { return host.InspectVm(kWriter)->memory; });
    const uint64_t end_offset = ReadConsole(*memory, UINT64_MAX).offset;
    EXPECT_TRUE(WaitUntil([&] { return !ReadConsole(*memory, end_offset).bytes.empty(); }));
  }

  // The writer prints a line when its stores have become direct, or one is lost.
  std::string WaitForOutput() {
    std::string output;
    EXPECT_TRUE(WaitUntil([&] {
      output = hosts_[0]->Call([&](Host& host) {
        const std::optional<VmInspection> writer = host.InspectVm(kWriter);
        return writer ? ReadConsole(*writer->memory, console_offset_).bytes : "";
      });
      return !output.empty();
    }));
    console_offset_ += output.size();
    return output;
  }

  // An attempt is refused while the last one is gated, and may time out on a starved machine.
  void MigrateVm(VmId vm, size_t source) {
    ASSERT_TRUE(WaitUntil([&] {
      const auto promise = std::make_shared<std::promise<v1::AttemptSummary>>();
      std::future<v1::AttemptSummary> summary = promise->get_future();
      const absl::Status status = hosts_[source]->Call([&](Host& host) {
        return host.StartMigration(vm, hosts_[1 - source]->GetRef(), {},
                                   [promise](const auto& result) { promise->set_value(result); });
      });
      return status.ok() && summary.get().outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
    }));
  }

  // Returns the writer's last output.
  std::string MoveAwayAndBack(VmId vm) {
    std::string output = WaitForOutput();
    for (int count = 0; count < kRoundTripCount && output.ends_with("direct\n"); ++count) {
      MigrateVm(vm, 0);
      MigrateVm(vm, 1);
      output = WaitForOutput();
    }
    // A crashed granter keeps its grants, so the writer would not notice.
    EXPECT_FALSE(hosts_[0]->Call([](Host& host) { return host.GetGuestExit(kGranter); }));
    return output;
  }

  LoopbackFleet fleet_;
  std::vector<std::unique_ptr<LoopbackHost>> hosts_;
  uint64_t console_offset_ = 0;
};

TEST_F(NativeRaceTest, NoStoreIsLostWhileTheGranterMoves) {
  StartGuests(Mutation::kNone);
  EXPECT_THAT(MoveAwayAndBack(kGranter), Not(HasSubstr("FAILED")));
}

TEST_F(NativeRaceTest, NoStoreIsLostWhileTheWriterMoves) {
  StartGuests(Mutation::kNone);
  EXPECT_THAT(MoveAwayAndBack(kWriter), Not(HasSubstr("FAILED")));
}

TEST_F(NativeRaceTest, StoresAreLostWithoutTheFence) {
  StartGuests(Mutation::kNoDirectMappingFence);
  EXPECT_THAT(MoveAwayAndBack(kGranter), HasSubstr("is_write_lost"));
}

TEST_F(NativeRaceTest, WriterThatIgnoresTheFenceIsEndedBeforeTheCut) {
  StartGuests(Mutation::kNone, "signal-blocking-writer");
  WaitForOutput();
  MigrateVm(kGranter, 0);
  const auto exit = hosts_[0]->Call([](Host& host) { return host.GetGuestExit(kWriter); });
  EXPECT_THAT(exit.value().crash_reason(), HasSubstr("kept a revoked mapping"));
}

TEST_F(NativeRaceTest, GuestSurvivesItsDestinationRunnerAfterReady) {
  ExpectGuestToSurviveDestinationRunner(0, MigrationPhase::kReady);
}

TEST_F(NativeRaceTest, GuestSurvivesItsDestinationRunnerAtTheGate) {
  ExpectGuestToSurviveDestinationRunner(1, MigrationPhase::kGateOpened);
}

TEST_F(NativeRaceTest, SynchronousCallsEndABatchedWait) {
  TestCluster cluster;
  LoopbackStack stack(fleet_, cluster, "host0", /*program=*/nullptr);
  Host& host = stack.GetHost();
  stack.GetPlatform().StartLoading(
      CreateSpec(kGranter, 3 << 20, /*has_program=*/false), ReadImage("call-checker"),
      {"vm1", "grant-and-revoke", "vm1"}, [&](const absl::StatusOr<LoadedImage>& image) {
        host.CreateVm(image.value().spec, image->memory, [](const absl::Status& /*status*/) {});
      });
  const auto has_granted = [&] {
    host.Poll();
    const std::optional<VmInspection> vm = host.InspectVm(kGranter);
    return vm.has_value() && !vm->grants.empty();
  };
  ASSERT_TRUE(cluster.RunUntil(has_granted, kLoopbackTimeout));
  EventLoop& loop = cluster.GetLoop();
  const TimePoint next_batch_time = loop.Now() + kLoopbackTimeout;
  while (!host.GetGuestExit(kGranter).has_value()) {
    loop.WaitAndDispatch(host.Poll() ? TimePoint() : next_batch_time, WakeMode::kBatched);
    ASSERT_LT(loop.Now(), next_batch_time);
  }
  EXPECT_EQ(host.GetGuestExit(kGranter)->crash_reason(), "");
  EXPECT_EQ(host.GetGuestExit(kGranter)->status(), 0);
}

TEST_F(NativeRaceTest, SealedGuestDoesNotExecute) { ExpectNoStoreWhileSealed("self-checker", "0"); }

TEST_F(NativeRaceTest, SealedGuestThatForgedItsPauseDoesNotExecute) {
  ExpectNoStoreWhileSealed("misbehaving", "forge-pause");
}

}  // namespace
}  // namespace cutover
