#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "daemon/host_loop.h"
#include "directory/host_session.h"
#include "directory/store/memory_store.h"
#include "memory/mapped_memory.h"
#include "native_guest/linux_platform.h"
#include "transport/test_hosts.h"

namespace cutover {

inline constexpr Duration kLoopbackTimeout = 120s;

inline bool WaitUntil(const std::function<bool()>& condition) {
  const SteadyClock clock;
  for (const TimePoint deadline = clock.Now() + kLoopbackTimeout; clock.Now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

// What the threads of several LoopbackHosts share. It must outlive them.
struct LoopbackFleet {
  const KeyPair authority = CreateCertificateAuthority("loopback CA").value();
  std::mutex database_mutex;
  MemoryDatabase database;
};

// One thread's connection to the fleet's database. Its watches report nothing: a host watches only
// for its own fence, and none is fenced.
class LockingStore final : public KeyValueStore {
 public:
  LockingStore(LoopbackFleet& fleet, TimerQueue& timers)
      : mutex_(fleet.database_mutex), store_(fleet.database, timers) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    const std::lock_guard lock(mutex_);
    return store_.Commit(std::move(transaction), std::move(done));
  }
  RequestHandle Watch(std::string /*key*/, WatchCallback /*on_change*/) override { return nullptr; }

 private:
  std::mutex& mutex_;
  MemoryStore store_;
};

inline v1::VmSpec CreateSpec(VmId vm, uint64_t memory_bytes, bool has_program) {
  v1::VmSpec spec;
  spec.set_id(static_cast<uint64_t>(vm));
  spec.set_name("vm" + std::to_string(spec.id()));
  spec.set_memory_bytes(memory_bytes);
  spec.set_has_program(has_program);
  return spec;
}

// A registered host with the real transport on loopback. It belongs to the thread of `cluster`.
class LoopbackStack final : private Admission, private MigrationObserver {
 public:
  LoopbackStack(LoopbackFleet& fleet, TestCluster& cluster, const std::string& name,
                GuestProgram* program, const HostOptions& host_options = {},
                bool runs_native_guests = true)
      : loop_(cluster.GetLoop()), store_(fleet, loop_.GetTimers()) {
    if (runs_native_guests) {
      platform_ =
          std::make_unique<LinuxPlatform>(loop_, [this](const std::string& name, const auto& done) {
            return session_->GetFleetDirectory().ResolveVmName(name, done);
          });
    }
    auto credentials = std::make_shared<CredentialStore>(
        CredentialFiles{}, IssueCredentials(fleet.authority, {.identity = {Role::kHost, name}}));
    network_ = cluster.StartHost({.name = name, .credentials = credentials});
    HostSessionOptions options;
    *options.record.mutable_ref() = network_->self.ToProto();
    bool is_registered = false;
    options.on_registered = [&](const absl::Status& status) { is_registered = status.ok(); };
    session_.emplace(client_, std::move(options));
    CUTOVER_CHECK(cluster.RunUntil([&] { return is_registered; }));
    host_ = Host::Create(
        network_->self, host_options,
        {loop_.GetTimers(), network_->GetNetwork(), network_->GetPages(),
         session_->GetVmDirectory(), *allocator_, *this, *this, program, platform_.get()});
    network_->transport->SetReceiver(host_.get());
  }

  Host& GetHost() const { return *host_; }
  Network& GetNetwork() const { return network_->GetNetwork(); }
  LinuxPlatform& GetPlatform() { return *platform_; }
  void ObserveMigrations(std::function<void(const MigrationEvent&)> callback) {
    on_migration_event_ = std::move(callback);
  }

 private:
  absl::Status Admit(const v1::VmSpec& /*spec*/) override { return absl::OkStatus(); }
  void OnMigrationEvent(const MigrationEvent& event) override {
    if (on_migration_event_) on_migration_event_(event);
  }

  std::function<void(const MigrationEvent&)> on_migration_event_;
  EventLoop& loop_;
  std::unique_ptr<MemoryAllocator> allocator_ = CreateMappedMemoryAllocator();
  LockingStore store_;
  StoreClient client_{store_, loop_.GetTimers(), 1};
  std::optional<HostSession> session_;
  std::unique_ptr<TestHost> network_;
  std::unique_ptr<LinuxPlatform> platform_;
  std::unique_ptr<Host> host_;
};

// A host on its own thread, with the daemon's loop and the real transport on loopback, for tests
// and benchmarks. It links no gRPC. Other threads call its methods, and block until they are done.
class LoopbackHost final {
 public:
  LoopbackHost(LoopbackFleet& fleet, const std::string& name, GuestProgram& program)
      : LoopbackHost(fleet, name, &program, {}) {}
  LoopbackHost(LoopbackFleet& fleet, const std::string& name, GuestProgram* program,
               const HostOptions& host_options)
      : stack_(fleet, cluster_, name, program, host_options), thread_([this] {
          LoopCore core;
          RunHostLoop(cluster_.GetLoop(), stack_.GetHost(), core);
        }) {}
  LoopbackHost(const LoopbackHost&) = delete;
  LoopbackHost& operator=(const LoopbackHost&) = delete;
  ~LoopbackHost() {
    cluster_.GetLoop().Stop();
    thread_.join();
  }

  const HostRef& GetRef() const { return stack_.GetHost().GetSelf(); }

  // Runs `function` on the host's thread, and returns its result.
  template <typename Function>
  auto Call(const Function& function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function(stack_.GetHost()))()>>(
        [&] { return function(stack_.GetHost()); });
    auto result = task->get_future();
    cluster_.GetLoop().Post([task] { (*task)(); });
    return result.get();
  }

  // `callback` runs on the host's thread.
  void ObserveMigrations(std::function<void(const MigrationEvent&)> callback) {
    Call([&](Host& /*host*/) { stack_.ObserveMigrations(std::move(callback)); });
  }

  // The VM's program first runs when it is signalled.
  void CreateVm(VmId vm, uint64_t memory_bytes) {
    StartVm({CreateSpec(vm, memory_bytes, /*has_program=*/true), nullptr});
  }

  // The VM's name is "vm" and its id.
  void CreateNativeVm(VmId vm, const std::string& file, const std::vector<std::string>& arguments) {
    const auto image = std::make_shared<std::promise<LoadedImage>>();
    std::future<LoadedImage> result = image->get_future();
    Call([&](Host& /*host*/) {
      stack_.GetPlatform().StartLoading(
          CreateSpec(vm, 3 << 20, /*has_program=*/false), file, arguments,
          [image](const auto& loaded) { image->set_value(loaded.value()); });
    });
    StartVm(result.get());
  }

 private:
  void StartVm(const LoadedImage& image) {
    const auto is_created = std::make_shared<std::promise<bool>>();
    std::future<bool> result = is_created->get_future();
    Call([&](Host& host) {
      host.CreateVm(image.spec, image.memory, [is_created](const absl::Status& status) {
        is_created->set_value(status.ok());
      });
    });
    CUTOVER_CHECK(result.get());
  }

  TestCluster cluster_;
  LoopbackStack stack_;
  std::thread thread_;
};

}  // namespace cutover
