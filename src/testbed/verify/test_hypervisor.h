#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "host/host.h"
#include "workload/topology.h"

// For tests: the simplest hypervisor that keeps the contract of Vcpu, with no streams or migration.
// A call takes effect one delay after it is made and completes one delay later.

namespace cutover::test {

class VectorMemory final : public GuestMemory {
 public:
  explicit VectorMemory(uint64_t size_bytes) : bytes_(size_bytes) {}

  uint64_t GetSizeBytes() const override { return bytes_.size(); }
  uint8_t* GetData() const override { return const_cast<uint8_t*>(bytes_.data()); }

  void Read(uint64_t address, MutableByteSpan output) const override {
    std::memcpy(output.data(), &bytes_.at(address), output.size());
  }

  void Write(uint64_t address, ByteSpan bytes) override {
    std::memcpy(&bytes_.at(address), bytes.data(), bytes.size());
  }

  void Fill(uint64_t address, uint32_t length, uint64_t seed) override {
    GeneratePattern(seed, {&bytes_.at(address), length});
  }

 private:
  std::vector<uint8_t> bytes_;
};

enum class CallType : uint8_t { kBind, kRebind, kClose, kNotify, kMap, kWrite, kRead };

struct RemoteCall {
  CallType type{};
  VmIndex sender = 0;
  VmIndex target = 0;
  // The target's port, or 0 for an access to a page.
  PortNumber port = 0;
  size_t size_bytes = 0;
};

class TestVm;

struct TestWorld {
  ManualClock clock;
  Duration delay = 100us;
  // The calls of one stream that may be outstanding.
  uint32_t stream_capacity = 100000;
  uint64_t would_block_count = 0;
  // If it returns true, the call is acknowledged and has no effect.
  std::function<bool(const RemoteCall&)> should_drop;
  std::vector<std::unique_ptr<TestVm>> vms;
  std::multimap<TimePoint, std::function<void()>> events;

  void Post(Duration after, std::function<void()> event) {
    events.emplace(clock.Now() + after, std::move(event));
  }

  void RunFor(Duration duration) {
    const TimePoint end = clock.Now() + duration;
    while (!events.empty() && events.begin()->first <= end) {
      auto event = events.extract(events.begin());
      clock.Set(event.key());
      event.mapped()();
    }
    clock.Set(end);
  }
};

class TestVm final : public Vcpu {
 public:
  TestVm(TestWorld& world, VmIndex index, uint64_t memory_bytes)
      : memory(std::make_shared<VectorMemory>(memory_bytes)), world_(world), index_(index) {}

  // While a VM is frozen, its callbacks and the calls to it wait, in order.
  void Freeze() { is_frozen_ = true; }

  void Thaw() {
    is_frozen_ = false;
    for (const auto& action : std::exchange(waiting_actions_, {})) action();
  }

  // Its callbacks stop, and calls to it fail.
  void Destroy() {
    is_destroyed_ = true;
    Thaw();
  }

  void Signal(Cookie value) {
    PostCallback({}, [this, value] { program->OnSignal(*this, value); });
  }

  VmInspection Inspect() const {
    return {memory, registers, epoch, ports, unfinished_count_, grants, mappings};
  }

  VmId GetVmId() const override { return Topology::GetVmId(index_); }
  Epoch GetEpoch() const override { return epoch; }
  TimePoint GetTime() const override { return world_.clock.Now(); }
  bool IsMigrating() const override { return is_migrating; }
  bool IsGated() const override { return false; }
  bool IsThrottled() override { return is_throttled; }
  VcpuRegisters& GetRegisters() override { return registers; }
  void Load(uint64_t address, MutableByteSpan output) const override {
    memory->Read(address, output);
  }
  const uint8_t* GetMemoryData() const override { return memory->GetData(); }
  void Store(uint64_t address, ByteSpan bytes) override { memory->Write(address, bytes); }
  PortStatus GetPort(PortNumber port) const override { return ports.at(port); }
  CallResult Revoke(GrantRef) override { return {ResultCode::kGrantInUse}; }
  CallResult Unmap(MappingHandle, Cookie) override { return {ResultCode::kInvalidHandle}; }

  void Fill(uint64_t address, uint32_t length, uint64_t seed) override {
    memory->Fill(address, length, seed);
  }

  void SetTimer(TimePoint deadline) override {
    PostCallback(std::max(deadline - GetTime(), Duration(1)), [this, number = ++timer_number_] {
      if (number == timer_number_) program->OnTimer(*this);
    });
  }

  CallResult AllocatePort(VmId remote) override {
    PortNumber port = 1;
    while (port < ports.size() && ports[port].state != PortState::kFree) ++port;
    ports.resize(std::max<size_t>(ports.size(), port + 1));
    ports[port] = {PortState::kUnbound, remote};
    return {ResultCode::kOk, port};
  }

  CallResult SetMasked(PortNumber port, bool is_masked) override {
    ports.at(port).is_masked = is_masked;
    if (std::exchange(ports[port].is_pending, false)) SetPending(port);
    return {};
  }

  uint64_t TakePending(std::vector<PortNumber>& pending,
                       std::vector<uint32_t>* notify_counts) override {
    uint64_t notify_count = 0;
    pending.clear();
    for (PortNumber port = 1; port < ports.size(); ++port) {
      if (ports[port].is_masked) continue;
      if (!std::exchange(ports[port].is_pending, false)) continue;
      pending.push_back(port);
      if (notify_counts != nullptr) notify_counts->push_back(ports[port].notify_count);
      notify_count += std::exchange(ports[port].notify_count, 0);
    }
    return notify_count;
  }

  CallResult Grant(VmId remote, PageIndex page, bool) override {
    grants.push_back({remote, 0, page, GrantEntry::Access::kWritable});
    return {ResultCode::kOk, static_cast<uint32_t>(grants.size() - 1)};
  }

  CallResult Bind(VmId remote, PortNumber remote_port, Cookie cookie) override {
    if (IsFull(remote)) return {ResultCode::kWouldBlock};
    const CallResult result = AllocatePort(remote);
    SendBind(CallType::kBind, result.value, remote, remote_port, cookie);
    return result;
  }

  CallResult Rebind(PortNumber port, VmId remote, PortNumber remote_port, Cookie cookie) override {
    if (IsFull(remote)) return {ResultCode::kWouldBlock};
    SendBind(CallType::kRebind, port, remote, remote_port, cookie);
    return {};
  }

  CallResult Close(PortNumber port, Cookie cookie) override {
    const PortStatus status = ports.at(port);
    if (IsFull(status.remote)) return {ResultCode::kWouldBlock};
    ports[port] = {};
    Send(CallType::kClose, status.remote, status.remote_port, 0, cookie,
         [=](TestVm& target, auto&) {
           target.ports.at(status.remote_port).state = PortState::kUnbound;
           return ResultCode::kOk;
         });
    return {};
  }

  CallResult Notify(PortNumber port, Cookie cookie) override {
    const PortStatus status = ports.at(port);
    if (status.state != PortState::kBound) return {ResultCode::kPortNotBound};
    if (IsFull(status.remote)) return {ResultCode::kWouldBlock};
    Send(CallType::kNotify, status.remote, status.remote_port, 0, cookie,
         [=, this](TestVm& target, auto&) {
           const PortStatus& remote = target.ports.at(status.remote_port);
           if (remote.state != PortState::kBound || remote.remote != GetVmId() ||
               remote.remote_port != port) {
             return ResultCode::kPortNotBound;
           }
           target.AddNotifications(status.remote_port, 1);
           return ResultCode::kOk;
         });
    return {};
  }

  void AddNotifications(PortNumber port, uint32_t count) {
    ports[port].notify_count += count;
    SetPending(port);
  }

  CallResult Map(VmId remote, GrantRef ref, Cookie cookie) override {
    if (IsFull(remote)) return {ResultCode::kWouldBlock};
    mappings.push_back({remote, ref, Mapping::State::kMapped});
    Send(CallType::kMap, remote, 0, 0, cookie, [ref](TestVm& target, auto&) {
      ++target.grants.at(ref).map_count;
      return ResultCode::kOk;
    });
    return {ResultCode::kOk, static_cast<uint32_t>(mappings.size() - 1)};
  }

  CallResult WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                        Cookie cookie) override {
    const Mapping mapping = mappings.at(handle);
    if (IsFull(mapping.remote)) return {ResultCode::kWouldBlock};
    Send(CallType::kWrite, mapping.remote, 0, bytes.size(), cookie,
         [=, copy = std::vector(bytes.begin(), bytes.end())](TestVm& target, auto&) {
           target.memory->Write(target.GetGrantAddress(mapping.ref) + offset, copy);
           return ResultCode::kOk;
         });
    return {};
  }

  CallResult ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                       Cookie cookie) override {
    const Mapping mapping = mappings.at(handle);
    if (IsFull(mapping.remote)) return {ResultCode::kWouldBlock};
    Send(CallType::kRead, mapping.remote, 0, length, cookie, [=](TestVm& target, auto& data) {
      data.resize(length);
      target.memory->Read(target.GetGrantAddress(mapping.ref) + offset, data);
      return ResultCode::kOk;
    });
    return {};
  }

  GuestProgram* program = nullptr;
  std::shared_ptr<VectorMemory> memory;
  VcpuRegisters registers{};
  std::vector<PortStatus> ports;
  std::vector<GrantEntry> grants = {GrantEntry()};
  std::vector<Mapping> mappings = {Mapping()};
  Epoch epoch = 1;
  bool is_migrating = false;
  bool is_throttled = false;

 private:
  using Effect = std::function<ResultCode(TestVm& target, std::vector<uint8_t>& data)>;

  uint64_t GetGrantAddress(GrantRef ref) const { return uint64_t{grants.at(ref).page} * kPageSize; }

  void PostAction(Duration after, std::function<void()> action) {
    world_.Post(after, [this, action = std::move(action)] {
      is_frozen_ ? waiting_actions_.push_back(action) : action();
    });
  }

  void PostCallback(Duration after, std::function<void()> callback) {
    PostAction(after, [this, callback = std::move(callback)] {
      if (!is_destroyed_) callback();
    });
  }

  void SetPending(PortNumber port) {
    if (std::exchange(ports[port].is_pending, true)) return;
    PostCallback({}, [this] { program->OnInterrupt(*this); });
  }

  bool IsFull(VmId remote) {
    const bool is_full = outstanding_counts_[remote] >= world_.stream_capacity;
    world_.would_block_count += is_full ? 1 : 0;
    return is_full;
  }

  void SendBind(CallType type, PortNumber port, VmId remote, PortNumber remote_port,
                Cookie cookie) {
    ports.at(port) = {PortState::kBound, remote, remote_port, ports[port].bind_count + 1};
    SetPending(port);
    Send(type, remote, remote_port, 0, cookie, [=, this](TestVm& target, auto&) {
      PortStatus& status = target.ports.at(remote_port);
      if (status.remote != GetVmId() ||
          (type == CallType::kBind && status.state != PortState::kUnbound)) {
        return ResultCode::kPortNotOffered;
      }
      status.state = PortState::kBound;
      status.remote_port = port;
      ++status.bind_count;
      return ResultCode::kOk;
    });
  }

  void Send(CallType type, VmId remote, PortNumber port, size_t size_bytes, Cookie cookie,
            const Effect& effect) {
    TestVm* target = world_.vms.at(static_cast<uint64_t>(remote) - 1).get();
    const RemoteCall call{type, index_, target->index_, port, size_bytes};
    ++unfinished_count_;
    ++outstanding_counts_[remote];
    target->PostAction(world_.delay, [=, this] {
      std::vector<uint8_t> data;
      ResultCode code = target->is_destroyed_ ? ResultCode::kOutcomeUnknown : ResultCode::kOk;
      if (code == ResultCode::kOk && !(world_.should_drop && world_.should_drop(call))) {
        code = effect(*target, data);
      }
      PostCallback(world_.delay, [=, this, remote_epoch = target->epoch] {
        --unfinished_count_;
        const bool was_full = outstanding_counts_[remote]-- == world_.stream_capacity;
        program->OnCompletions(*this, std::array{Completion{cookie, {code}, data, remote_epoch}});
        if (was_full) program->OnWritable(*this);
      });
    });
  }

  TestWorld& world_;
  const VmIndex index_;
  bool is_frozen_ = false;
  bool is_destroyed_ = false;
  uint64_t timer_number_ = 0;
  uint64_t unfinished_count_ = 0;
  std::vector<std::function<void()>> waiting_actions_;
  std::map<VmId, uint32_t> outstanding_counts_;
};

}  // namespace cutover::test
