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
#include "directory/memory_store.h"
#include "transport/mapped_memory.h"
#include "transport/test_hosts.h"

namespace cutover {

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

// A host on its own thread, with the daemon's loop and the real transport on loopback, for tests
// and benchmarks. It links no gRPC. Other threads call its methods, and block until they are done.
class LoopbackHost final : private Admission, private MigrationObserver {
 public:
  LoopbackHost(LoopbackFleet& fleet, const std::string& name, GuestProgram& program)
      : store_(fleet, cluster_.GetLoop().GetTimers()) {
    auto credentials = std::make_shared<CredentialStore>(
        CredentialFiles{}, IssueCredentials(fleet.authority, {.identity = {Role::kHost, name}}));
    network_ = cluster_.StartHost({.name = name, .credentials = credentials});
    HostSessionOptions options;
    *options.record.mutable_ref() = network_->self.ToProto();
    bool is_registered = false;
    options.on_registered = [&](const absl::Status& status) { is_registered = status.ok(); };
    session_.emplace(client_, std::move(options));
    CUTOVER_CHECK(cluster_.RunUntil([&] { return is_registered; }));
    host_ =
        Host::Create(network_->self, {},
                     {cluster_.GetLoop().GetTimers(), network_->GetNetwork(), network_->GetPages(),
                      session_->GetVmDirectory(), *allocator_, *this, *this, &program});
    network_->transport->SetReceiver(host_.get());
    thread_ = std::thread([this] {
      LoopCore core;
      RunHostLoop(cluster_.GetLoop(), *host_, core);
    });
  }
  LoopbackHost(const LoopbackHost&) = delete;
  LoopbackHost& operator=(const LoopbackHost&) = delete;
  ~LoopbackHost() override {
    cluster_.GetLoop().Stop();
    thread_.join();
  }

  const HostRef& GetRef() const { return network_->self; }

  // Runs `function` on the host's thread, and returns its result.
  template <typename Function>
  auto Call(const Function& function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function(*host_))()>>(
        [&] { return function(*host_); });
    auto result = task->get_future();
    cluster_.GetLoop().Post([task] { (*task)(); });
    return result.get();
  }

  // The VM's program first runs when it is signalled.
  void CreateVm(VmId vm, uint64_t memory_bytes) {
    v1::VmSpec spec;
    spec.set_id(static_cast<uint64_t>(vm));
    spec.set_name("vm" + std::to_string(spec.id()));
    spec.set_memory_bytes(memory_bytes);
    spec.set_has_program(true);
    const auto is_created = std::make_shared<std::promise<bool>>();
    std::future<bool> result = is_created->get_future();
    Call([&](Host& host) {
      host.CreateVm(spec, nullptr, [is_created](const absl::Status& status) {
        is_created->set_value(status.ok());
      });
    });
    CUTOVER_CHECK(result.get());
  }

 private:
  absl::Status Admit(const v1::VmSpec& /*spec*/) override { return absl::OkStatus(); }

  TestCluster cluster_;
  std::unique_ptr<MemoryAllocator> allocator_ = CreateMappedMemoryAllocator();
  LockingStore store_;
  StoreClient client_{store_, cluster_.GetLoop().GetTimers(), 1};
  std::optional<HostSession> session_;
  std::unique_ptr<TestHost> network_;
  std::unique_ptr<Host> host_;
  std::thread thread_;
};

}  // namespace cutover
