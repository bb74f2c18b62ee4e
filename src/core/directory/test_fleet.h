#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "directory/host_session.h"
#include "directory/recovery/attached_store.h"
#include "directory/store/memory_store.h"

namespace cutover {

// Hosts that share one in-memory directory, on virtual time.
class DirectoryTest : public testing::Test {
 protected:
  struct TestHost {
    TestHost(MemoryDatabase& database, TimerQueue& timers, uint64_t seed,
             std::optional<AttachmentOptions> attachment = std::nullopt)
        : store(database, timers),
          attached_store(
              attachment ? std::make_unique<AttachedStore>(store, store.CreateContinuityStream(),
                                                           timers, MixBits(seed + 1), *attachment)
                         : nullptr),
          client(attached_store ? static_cast<KeyValueStore&>(*attached_store) : store, timers,
                 seed) {}

    VmDirectory& GetVms() const { return session->GetVmDirectory(); }
    FleetDirectory& GetFleet() const { return session->GetFleetDirectory(); }

    MemoryStore store;
    // Null unless the host attaches.
    std::unique_ptr<AttachedStore> attached_store;
    StoreClient client;
    std::unique_ptr<HostSession> session;
    std::optional<absl::Status> registration;
    int fence_report_count = 0;
    std::vector<absl::Status> errors;
  };

  static v1::VmSpec CreateSpec(VmId vm, const std::string& name) {
    v1::VmSpec spec;
    spec.set_id(static_cast<uint64_t>(vm));
    spec.set_name(name);
    return spec;
  }

  TestHost& CreateHost() {
    return *hosts_.emplace_back(std::make_unique<TestHost>(database_, timers_, hosts_.size()));
  }

  // Returns once the host is attached. The first generation of a directory starts open.
  TestHost& CreateAttachedHost(const std::string& name) {
    const AttachmentOptions options = {.host_name = name,
                                       .is_cold_start = [this](const std::vector<HostView>& hosts) {
                                         return hosts.empty() && database_.GetRestoreCount() == 0;
                                       }};
    TestHost& host = *hosts_.emplace_back(
        std::make_unique<TestHost>(database_, timers_, hosts_.size(), options));
    RunUntil([&] { return host.attached_store->GetAttachment().is_attached; });
    return host;
  }

  TestHost& RegisterAttachedHost(const std::string& name, HostSessionOptions options = {}) {
    TestHost& host = CreateAttachedHost(name);
    StartSession(host, name, std::move(options));
    RunUntil([&] { return host.registration.has_value(); });
    return host;
  }

  static void StartSession(TestHost& host, const std::string& name,
                           HostSessionOptions options = {}) {
    options.record.mutable_ref()->set_name(name);
    options.on_registered = [&host](const absl::Status& status) { host.registration = status; };
    options.on_fenced = [&host] { ++host.fence_report_count; };
    options.on_error = [&host](const absl::Status& error) { host.errors.push_back(error); };
    host.session = std::make_unique<HostSession>(host.client, std::move(options));
  }

  TestHost& RegisterHost(const std::string& name, HostSessionOptions options = {}) {
    TestHost& host = CreateHost();
    StartSession(host, name, std::move(options));
    RunUntil([&] { return host.registration.has_value(); });
    return host;
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = clock_.Now() + 600s;
    while (!is_done()) {
      CUTOVER_CHECK(timers_.GetNextDeadline() < deadline);
      clock_.Set(timers_.GetNextDeadline());
      timers_.FireDueTimers();
    }
  }

  void RunFor(Duration duration) {
    Timer timer(timers_, [] {});
    timer.StartAfter(duration);
    RunUntil([&] { return !timer.IsActive(); });
  }

  // Calls `method` of `object` with a callback as its last argument, and waits for that.
  template <typename Result, typename Object, typename Method, typename... Arguments>
  Result Await(Object& object, Method method, const Arguments&... arguments) {
    std::optional<Result> result;
    RequestHandle request;
    request = (object.*method)(arguments..., [&](Result value) {
      request.reset();
      result.emplace(std::move(value));
    });
    EXPECT_FALSE(result.has_value()) << "the callback ran from within the call";
    RunUntil([&] { return result.has_value(); });
    return *std::move(result);
  }

  absl::Status CreateVm(TestHost& host, VmId vm, const std::string& name) {
    return Await<absl::Status>(host.GetVms(), &VmDirectory::CreateVm, CreateSpec(vm, name));
  }

  absl::StatusOr<VmView> ReadVm(TestHost& host, VmId vm) {
    return Await<absl::StatusOr<VmView>>(host.GetVms(), &VmDirectory::ReadVm, vm);
  }

  VmView Apply(TestHost& host, const TransitionRequest& request) {
    return Await<VmView>(host.GetVms(), &VmDirectory::Apply, request);
  }

  void Migrate(AttemptId attempt, TestHost& source, TestHost& destination) {
    Apply(source, {Transition::kBegin, attempt, destination.session->GetSelf()});
    ASSERT_EQ(Apply(destination, {Transition::kSettle, attempt}).record.epoch(), attempt.epoch);
  }

  absl::Status Fence(TestHost& requester, const TestHost& host) {
    const HostRef ref = host.session->GetSelf();
    return Await<absl::StatusOr<HostView>>(requester.GetFleet(), &FleetDirectory::FenceHost,
                                           ref.name, ref.incarnation)
        .status();
  }

  absl::StatusOr<VmView> FindVm(TestHost& host, const std::string& name) {
    return Await<absl::StatusOr<VmView>>(host.GetFleet(), &FleetDirectory::FindVm, name);
  }

  ManualClock clock_;
  TimerQueue timers_{clock_};
  MemoryDatabase database_;
  std::vector<std::unique_ptr<TestHost>> hosts_;
};

}  // namespace cutover
