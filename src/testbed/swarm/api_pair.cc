#include "swarm/api_pair.h"

#include <algorithm>
#include <cstring>

#include "swarm/draw.h"

namespace cutover::swarm {
namespace {

namespace calls = simulator::calls;

constexpr double kReplyLossProbability = 0.2;
constexpr std::string_view kAnyError = "any";

// The lowest free index, or 0.
template <typename Table>
uint32_t FindFreeIndex(const Table& table) {
  for (uint32_t index = 1; index < table.size(); ++index) {
    if (!table[index]) return index;
  }
  return 0;
}

std::string EncodeWord(uint64_t word) {
  std::string bytes(sizeof(word), '\0');
  std::memcpy(bytes.data(), &word, sizeof(word));
  return bytes;
}

v1::GuestReply CreateFailure() {
  v1::GuestReply reply;
  reply.set_error(std::string(kAnyError));
  return reply;
}

bool MatchesExpected(v1::GuestReply reply, const v1::GuestReply& expected) {
  if (!reply.error().empty()) return expected.error() == kAnyError;
  std::ranges::sort(*reply.mutable_ports());
  reply.clear_remote();
  return reply.SerializeAsString() == expected.SerializeAsString();
}

}  // namespace

ApiPair::ApiPair(simulator::Testbed& testbed, std::array<VmId, 2> vms, uint64_t seed,
                 std::function<bool(VmId)> is_gone)
    : testbed_(testbed), vms_(vms), random_(seed), is_gone_(std::move(is_gone)) {
  for (const VmId vm : vms) {
    clients_.emplace_back(testbed.GetWorld(), vm, random_.DrawBits() | 1, kReplyLossProbability);
  }
}

void ApiPair::ScheduleCall() {
  testbed_.GetWorld().GetOperator().Post([this] { MakeCall(); },
                                         is_slow_ ? 100ms : DrawLogDuration(random_, 50us, 5ms));
}

void ApiPair::MakeCall() {
  if (is_stopped_) return;
  const size_t side = random_.DrawBelow(2);
  std::optional<Step> step;
  while (!step) {
    step = random_.DrawBool(0.5) ? DrawPortStep(models_[side], models_[1 - side], vms_[1 - side])
                                 : DrawMemoryStep(models_[side], models_[1 - side], vms_[1 - side]);
  }
  is_calling_ = true;
  clients_[side].Call(step->call.call, step->call.remote,
                      [this, step = *step](const auto& reply) { CheckReply(step, reply); });
}

void ApiPair::CheckReply(const Step& step, const absl::StatusOr<v1::GuestReply>& reply) {
  is_calling_ = false;
  ++reply_count_;
  simulator::Fabric& fabric = testbed_.GetFabric();
  const auto describe_exchange = [&] {
    return fmt::format("API call {{{}}} gave {{{}}}, expected {{{}}}",
                       step.call.call.ShortDebugString(),
                       reply.ok() ? reply->ShortDebugString() : reply.status().ToString(),
                       step.expected.ShortDebugString());
  };
  if (fabric.IsTracing()) {
    fabric.Trace(testbed_.GetWorld().GetOperator().GetMachine(), "{}", describe_exchange());
  }
  if (reply.ok() && MatchesExpected(*reply, step.expected)) {
    ScheduleCall();
  } else if (std::ranges::none_of(vms_, is_gone_)) {
    testbed_.GetViolations().Add("{}", describe_exchange());
  }
}

bool ApiPair::BindInModel(VmModel& own, uint32_t port, VmModel& remote, uint32_t remote_port) {
  std::optional<Port>& offered = remote.ports[remote_port];
  if (!offered || offered->remote_port != 0) {
    own.ports[port].reset();
    return false;
  }
  offered->remote_port = port;
  ++offered->bind_count;
  own.ports[port] = Port{remote_port, own.ports[port].value_or(Port()).bind_count + 1, true};
  return true;
}

v1::GuestReply ApiPair::TakePendingInModel(VmModel& own) {
  v1::GuestReply reply;
  for (uint32_t index = 1; index <= kTableSize; ++index) {
    std::optional<Port>& port = own.ports[index];
    if (port && std::exchange(port->is_pending, false)) reply.add_ports(index);
  }
  return reply;
}

std::optional<ApiPair::Step> ApiPair::DrawPortStep(VmModel& own, VmModel& remote, VmId remote_vm) {
  const uint32_t free_port = FindFreeIndex(own.ports);
  const uint32_t port = DrawIndex();
  const uint32_t remote_port = DrawIndex();
  const Port entry = own.ports[port].value_or(Port());
  Port unused;
  Port& other_end = entry.remote_port == 0 ? unused : remote.ports[entry.remote_port].value();
  v1::GuestReply expected;
  switch (random_.DrawBelow(7)) {
    case 0:
      if (free_port == 0) return std::nullopt;
      own.ports[free_port] = Port();
      expected.set_port(free_port);
      return Step{calls::AllocatePort(remote_vm), expected};
    case 1:
      if (free_port == 0) return std::nullopt;
      expected.set_port(free_port);
      return Step{calls::Bind(remote_vm, remote_port),
                  BindInModel(own, free_port, remote, remote_port) ? expected : CreateFailure()};
    case 2:
      if (entry.remote_port == 0) return std::nullopt;
      other_end.remote_port = 0;
      return Step{calls::Rebind(port, remote_vm, remote_port),
                  BindInModel(own, port, remote, remote_port) ? expected : CreateFailure()};
    case 3:
      other_end.remote_port = 0;
      return Step{calls::Close(port),
                  std::exchange(own.ports[port], std::nullopt) ? expected : CreateFailure()};
    case 4:
      other_end.is_pending = true;
      return Step{calls::Notify(port), entry.remote_port != 0 ? expected : CreateFailure()};
    case 5:
      return Step{calls::TakePending(), TakePendingInModel(own)};
    default:
      if (!own.ports[port]) return std::nullopt;
      expected.set_state(entry.remote_port == 0 ? "unbound" : "bound");
      expected.set_remote_port(entry.remote_port);
      expected.set_bind_count(entry.bind_count);
      return Step{calls::GetPort(port), expected};
  }
}

std::optional<ApiPair::Step> ApiPair::DrawMemoryStep(VmModel& own, VmModel& remote,
                                                     VmId remote_vm) {
  const uint32_t index = DrawIndex();
  const auto page = static_cast<uint32_t>(random_.DrawBelow(kPageCount));
  const uint64_t word = random_.DrawBits();
  const std::optional<uint32_t> mapped_ref = own.mappings[index];
  uint64_t* mapped_word =
      mapped_ref ? &remote.pages.at(remote.grants[*mapped_ref].value_or(0)) : nullptr;
  v1::GuestReply expected;
  switch (random_.DrawBelow(10)) {
    case 0:
      expected.set_ref(FindFreeIndex(own.grants));
      if (expected.ref() == 0) return std::nullopt;
      own.grants[expected.ref()] = page;
      return Step{calls::Grant(remote_vm, page), expected};
    case 1:
      if (!own.grants[index]) return std::nullopt;
      if (std::ranges::count(remote.mappings, std::optional(index)) > 0) {
        return Step{calls::Revoke(index), CreateFailure()};
      }
      own.grants[index].reset();
      return Step{calls::Revoke(index), expected};
    case 2:
    case 3:
      expected.set_handle(FindFreeIndex(own.mappings));
      if (expected.handle() == 0 || !remote.grants[index]) return std::nullopt;
      own.mappings[expected.handle()] = index;
      return Step{calls::Map(remote_vm, index), expected};
    case 4:
      if (!std::exchange(own.mappings[index], std::nullopt)) return std::nullopt;
      return Step{calls::Unmap(index), expected};
    case 5:
    case 6:
      if (mapped_word == nullptr) return std::nullopt;
      *mapped_word = word;
      return Step{calls::WriteGrant(index, 0, EncodeWord(word)), expected};
    case 7:
      if (mapped_word == nullptr) return std::nullopt;
      expected.set_data(EncodeWord(*mapped_word));
      return Step{calls::ReadGrant(index, 0, sizeof(word)), expected};
    case 8:
      own.pages[page] = word;
      return Step{calls::WriteMemory(uint64_t{page} * kPageSize, EncodeWord(word)), expected};
    default:
      expected.set_data(EncodeWord(own.pages[page]));
      return Step{calls::ReadMemory(uint64_t{page} * kPageSize, sizeof(word)), expected};
  }
}

}  // namespace cutover::swarm
