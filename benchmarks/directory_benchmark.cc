// Measures the directory on three real etcd members with mutual TLS. The one argument selects
// `batching`, `listing` or `failover`.
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <random>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "directory/host_session.h"
#include "etcd/blocking_directory.h"
#include "etcd/test_cluster.h"

namespace cutover {
namespace {

constexpr int kRepeatCount = 3;

TimePoint Now() { return SteadyClock().Now(); }

// One host's use of the directory.
class Session {
 public:
  Session(const EtcdOptions& options, const std::string& name)
      : etcd_(GetValueOrAbort(EtcdClient::Create(options))) {
    HostSessionOptions session_options;
    session_options.record.mutable_ref()->set_name(name);
    session_options.record.mutable_ref()->set_address("127.0.0.1:7400");
    const auto status = AwaitResult<absl::Status>(loop_, [&](auto done) {
      session_options.on_registered = done;
      return session_ = std::make_shared<HostSession>(client_, session_options);
    });
    CUTOVER_CHECK(status.ok());
  }

  // Each of these starts `count` requests at once, and returns the time until the last has ended.
  Duration CreateVms(uint64_t first_id, uint64_t count) {
    return RunAll(first_id, count, [&](VmId vm, auto done) {
      v1::VmSpec spec;
      spec.set_id(static_cast<uint64_t>(vm));
      spec.set_name(fmt::format("web-{}", spec.id()));
      spec.set_memory_bytes(2 * kGiB);
      return session_->GetVmDirectory().CreateVm(spec, [done](const absl::Status& status) {
        CUTOVER_CHECK(status.ok());
        done();
      });
    });
  }

  Duration ApplyAll(uint64_t first_id, uint64_t count, Transition transition, Epoch epoch) {
    return RunAll(first_id, count, [&](VmId vm, auto done) {
      return session_->GetVmDirectory().Apply({transition, {vm, epoch}, session_->GetSelf()},
                                              [done, epoch](const VmView& view) {
                                                CUTOVER_CHECK(view.record.attempt_epoch() == epoch);
                                                done();
                                              });
    });
  }

  Duration ReadAll(uint64_t first_id, uint64_t count) {
    return RunAll(first_id, count, [&](VmId vm, auto done) {
      return session_->GetVmDirectory().ReadVm(vm, [done](const absl::StatusOr<VmView>& view) {
        CUTOVER_CHECK(view.ok());
        done();
      });
    });
  }

  EtcdClient& GetEtcd() { return *etcd_; }

 private:
  template <typename Start>
  Duration RunAll(uint64_t first_id, uint64_t count, const Start& start) {
    const TimePoint start_time = Now();
    std::vector<RequestHandle> requests;
    uint64_t done_count = 0;
    for (uint64_t index = 0; index < count; ++index) {
      requests.push_back(start(VmId{first_id + index}, [&] { ++done_count; }));
    }
    loop_.RunUntil([&] { return done_count == count; });
    return Now() - start_time;
  }

  std::unique_ptr<EtcdClient> etcd_;
  StoreLoop loop_{*etcd_};
  StoreClient client_{loop_.GetStore(), loop_.GetTimers(), std::random_device()()};
  std::shared_ptr<HostSession> session_;
};

void PrintTimes(std::string_view label, std::vector<Duration> times) {
  std::ranges::sort(times);
  fmt::print("{}: min {}, median {}, max {} ({} runs)\n", label, FormatDuration(times.front()),
             FormatDuration(times[times.size() / 2]), FormatDuration(times.back()), times.size());
}

void MeasureBatching() {
  constexpr uint64_t kVmCount = 1000;
  TestEtcdCluster cluster(3);
  for (int run = 0; run < 2 * kRepeatCount; ++run) {
    EtcdOptions options = cluster->GetEtcdOptions();
    if (run % 2 == 0) options.max_batch_size = 1;
    Session session(options, fmt::format("host{}", run));
    const uint64_t first_id = 1 + run * kVmCount;
    session.CreateVms(first_id, kVmCount);
    const auto count_requests = [&] { return session.GetEtcd().GetStatistics().request_count; };
    const uint64_t before_intents = count_requests();
    const Duration intent_time = session.ApplyAll(first_id, kVmCount, Transition::kBegin, 2);
    const uint64_t before_reads = count_requests();
    const Duration read_time = session.ReadAll(first_id, kVmCount);
    fmt::print(
        "max_batch_size {}: {} intents in {} and {} requests; look-ups in {} and {} requests\n",
        options.max_batch_size, kVmCount, FormatDuration(intent_time),
        before_reads - before_intents, FormatDuration(read_time), count_requests() - before_reads);
    std::vector<Duration> times;
    for (uint64_t id = first_id; id < first_id + 200; ++id) {
      times.push_back(session.ApplyAll(id, 1, Transition::kSettle, 2));
    }
    PrintTimes("  one settle", times);
  }
}

void MeasureListing() {
  constexpr uint64_t kVmCount = 80000;
  constexpr uint64_t kWindow = 2000;
  TestEtcdCluster cluster(3);
  Session session(cluster->GetEtcdOptions(), "host");
  Duration creation_time{};
  for (uint64_t id = 1; id <= kVmCount; id += kWindow)
    creation_time += session.CreateVms(id, kWindow);
  fmt::print("created {} VMs in {}\n", kVmCount, FormatDuration(creation_time));
  const std::clock_t start_cpu = std::clock();
  std::vector<Duration> times;
  for (int run = 0; run < 5; ++run) {
    const TimePoint start_time = Now();
    CUTOVER_CHECK(GetValueOrAbort(BlockingDirectory(session.GetEtcd()).ListVms()).size() ==
                  kVmCount);
    times.push_back(Now() - start_time);
  }
  PrintTimes("list", times);
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu) / CLOCKS_PER_SEC;
  fmt::print("client CPU per list: {}\n", FormatDuration(FromSeconds(cpu_seconds) / times.size()));
}

// The time of an abort that starts right after the fault, from a new connection to a random member.
void MeasureFailover(Duration election_timeout) {
  TestEtcdCluster cluster(3, {.election_timeout = election_timeout});
  uint64_t id = 0;
  for (const bool is_leader : {false, true}) {
    for (const int signal_number : {SIGKILL, SIGSTOP}) {
      std::vector<Duration> times;
      for (int run = 0; run < 9; ++run) {
        Session session(cluster->GetEtcdOptions(), fmt::format("host{}", ++id));
        session.CreateVms(id, 1);
        session.ApplyAll(id, 1, Transition::kBegin, 2);
        const std::string name = GetMemberName((cluster.FindLeader() + (is_leader ? 0 : 1)) % 3);
        CUTOVER_CHECK(cluster->SignalNode(name, signal_number).ok());
        times.push_back(session.ApplyAll(id, 1, Transition::kAbort, 2));
        CUTOVER_CHECK(cluster->RestartNode(name).ok());
      }
      PrintTimes(fmt::format("election timeout {}, {} {}", FormatDuration(election_timeout),
                             is_leader ? "leader" : "follower",
                             signal_number == SIGKILL ? "killed" : "paused"),
                 times);
    }
  }
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  using std::chrono_literals::operator""ms;
  const std::string_view name = argument_count == 2 ? arguments[1] : "";
  if (name == "batching") {
    cutover::MeasureBatching();
  } else if (name == "listing") {
    cutover::MeasureListing();
  } else if (name == "failover") {
    for (const auto election_timeout : {100ms, 300ms, 1000ms}) {
      cutover::MeasureFailover(election_timeout);
    }
  } else {
    fmt::print(stderr, "usage: directory_benchmark batching|listing|failover\n");
    return 2;
  }
  return 0;
}
