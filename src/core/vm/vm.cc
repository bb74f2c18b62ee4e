#include "vm/vm.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "vm/vm_set.h"

namespace cutover {
namespace {

// Signals are best effort, so they must not grow the events of a paused VM without bound.
constexpr uint32_t kMaxEventBytesForSignal = 16 << 20;

bool ImportMemory(ByteSpan input, TrackedMemory& memory) {
  for (ByteReader reader(input); !reader.IsEmpty();) {
    Extent extent;
    ByteSpan bytes;
    if (!reader.Read(extent) || !reader.ReadBytes(extent.length, bytes) ||
        extent.page >= memory.GetPageCount() || !IsWithinPage(extent.offset, extent.length)) {
      return false;
    }
    memory.Store(extent.GetAddress(), bytes);
  }
  return true;
}

bool AreEventsValid(ByteSpan events) {
  ByteReader reader(events);
  GuestEvent event;
  ByteSpan data;
  while (!reader.IsEmpty()) {
    if (!ReadGuestEvent(reader, event, data)) return false;
  }
  return true;
}

// Reads the program's completions up to the next other event, and returns their count.
size_t ReadCompletions(ByteReader& reader, std::span<Completion> completions) {
  ByteReader next = reader;
  size_t count = 0;
  GuestEvent event;
  ByteSpan data;
  for (ByteReader ahead = next; count < completions.size() && ReadGuestEvent(ahead, event, data);
       next = ahead) {
    if (event.caller.kind == Caller::Kind::kApi || event.caller.kind == Caller::Kind::kSignal)
      break;
    const CallResult result{static_cast<ResultCode>(event.code), event.value};
    completions[count++] = {event.caller.cookie, result, data, event.remote_epoch};
  }
  reader = next;
  return count;
}

}  // namespace

Vm::Vm(VmSet& set, v1::VmSpec spec, std::shared_ptr<GuestMemory> memory)
    : set_(set),
      timer_(set.router_.GetContext().timers, [this] { Wake(); }),
      domain_(set.router_, VmId{spec.id()}, std::move(memory), *this),
      sessions_(domain_, set.router_.GetContext().counters),
      spec_(std::move(spec)),
      hypervisor_(set.CreateHypervisor({spec_, domain_, clock_, *this})) {}

Vm::~Vm() {
  if (is_queued_) set_.Dequeue(*this);
}

void Vm::Run(Epoch epoch) {
  on_fenced_ = nullptr;
  GetEndpoint().Open(epoch);
  Unpause();
}

void Vm::RunGated(Epoch epoch) {
  GetEndpoint().OpenGated(epoch);
  Unpause();
}

bool Vm::Pause(std::function<void()> on_paused) {
  if (hypervisor_->Pause()) {
    OnVcpuStopped();
  } else {
    on_paused_ = std::move(on_paused);
  }
  return IsPaused();
}

void Vm::OnVcpuStopped() {
  if (std::exchange(is_running_, false)) set_.on_vcpu_change_(*this);
  if (on_paused_) std::exchange(on_paused_, nullptr)();
}

void Vm::Unpause() {
  if (!std::exchange(is_running_, true)) set_.on_vcpu_change_(*this);
  on_paused_ = nullptr;
  hypervisor_->Run();
  Wake();
}

void Vm::SetDirtyRateLimit(double pages_per_second) {
  domain_.GetMemory().SetDirtyRateLimit(pages_per_second, GetHostTime());
  Wake();
}

void Vm::FenceDirectMappings(std::function<void()> on_fenced) {
  if (hypervisor_->FenceMappings()) {
    domain_.FenceDirectMappings();
  } else {
    on_fenced_ = std::move(on_fenced);
  }
}

void Vm::OnMappingsFenced() {
  if (!IsFencing()) return;
  domain_.FenceDirectMappings();
  std::exchange(on_fenced_, nullptr)();
}

void Vm::Seal() {
  on_paused_ = on_fenced_ = nullptr;
  hypervisor_->Halt();
  OnVcpuStopped();
  GetEndpoint().Close();
}

void Vm::Call(const v1::GuestCall& call, VmId remote, GuestSessions::Callback done,
              std::function<bool()> is_abandoned) {
  sessions_.AddCall(call, remote, GetEndpoint().GetContext().timers.Now(), std::move(done),
                    std::move(is_abandoned));
  Wake();
}

void Vm::AddStream(std::shared_ptr<GuestStream> stream) {
  stream->SetWakeCallback([this] { Wake(); });
  sessions_.AddStream(std::move(stream));
  Wake();
}

void Vm::Signal(Cookie value) {
  if (GetEndpoint().IsClosed() || domain_.GetEvents().GetSize() > kMaxEventBytesForSignal) return;
  domain_.QueueEvent({value, Caller::Kind::kSignal}, {}, 0);
}

void Vm::ForgetGonePeers() {
  // An export cannot say that a stream was dropped.
  const bool is_exporting = domain_.GetMemory().HasDirtyLog();
  if (is_exporting || !GetEndpoint().IsOpen() || !GetEndpoint().HasExcessGoneStreams()) return;
  absl::flat_hash_set<VmId> port_remotes;
  for (PortNumber port = 0; port < domain_.GetPorts().GetSize(); ++port) {
    const PortStatus status = domain_.GetPorts().GetStatus(port);
    if (status.state != PortState::kFree) port_remotes.insert(status.remote);
  }
  for (const VmId peer : GetEndpoint().ForgetGoneStreams(port_remotes)) sessions_.ForgetPeer(peer);
}

void Vm::UpdateSpec(const v1::VmSpec& spec) {
  if (spec.revision() <= spec_.revision()) return;
  spec_ = spec;
  is_spec_updated_ = true;
}

void Vm::ExportFinal(wire::VmState& state) const {
  state.set_is_final(true);
  state.set_source_epoch(GetEpoch());
  if (is_spec_updated_) *state.mutable_spec() = spec_;
  hypervisor_->Export(state);
  domain_.GetPorts().ExportFinal(*state.mutable_connections(), *state.mutable_changed_ports());
  clock_.Export(GetHostTime(), state);
  state.set_events(std::string(AsText(domain_.GetEvents().GetBytes())));
  sessions_.Export(*state.mutable_sessions());
}

bool Vm::Import(const wire::VmState& state) {
  if (state.has_only_writes())
    return !state.is_final() && ImportMemory(AsBytes(state.memory()), domain_.GetMemory());
  if (!domain_.ImportChanges(state) ||
      !ImportMemory(AsBytes(state.memory()), domain_.GetMemory())) {
    return false;
  }
  sessions_.Import(state);
  if (!state.is_final()) return hypervisor_->ImportEvents(state);
  if (!hypervisor_->Import(state, GetHostTime()) || !AreEventsValid(AsBytes(state.events())) ||
      !domain_.GetPorts().ImportFinal(AsBytes(state.connections()),
                                      AsBytes(state.changed_ports()))) {
    return false;
  }
  domain_.GetEvents().Append(AsBytes(state.events()));
  if (state.has_spec()) {
    if (state.spec().id() != spec_.id() || state.spec().memory_bytes() != spec_.memory_bytes() ||
        state.spec().has_native() != spec_.has_native()) {
      return false;
    }
    UpdateSpec(state.spec());
  }
  // The source may have refused a call, and its streams' record of that does not migrate.
  domain_.SetWritable();
  return true;
}

void Vm::Wake() {
  if (is_running_ && !std::exchange(is_queued_, true)) set_.run_queue_.push_back(this);
}

Domain* Vm::FindLocalDomain(VmId vm) {
  Vm* other = set_.Find(vm);
  return other == nullptr ? nullptr : &other->domain_;
}

void Vm::RunSlice(TimePoint now) {
  is_queued_ = false;
  if (!is_running_) return;
  GetEndpoint().SetSliceTime(now);
  // A gated run may yet be discarded, so it must not learn that a call has ended.
  const bool is_open = GetEndpoint().IsOpen();
  if (is_open) DeliverEvents(now);
  TimePoint deadline = hypervisor_->RunSlice(now);
  if (is_open && sessions_.HasCalls()) {
    deadline = std::min(deadline, sessions_.ServeCalls(now));
    deadline = std::min(deadline, domain_.GetMemory().GetStoreRetryTime(now));
  }
  if (deadline <= now) {
    Wake();
  } else if (deadline == kNever) {
    timer_.Stop();
  } else if (deadline != timer_.GetDeadline()) {
    timer_.StartAt(deadline);
  }
}

void Vm::DeliverEvents(TimePoint now) {
  if (domain_.GetEvents().IsEmpty()) return;
  // The callbacks queue further events, which wait for the next slice.
  ByteQueue batch = std::exchange(domain_.GetEvents(), {});
  for (ByteReader reader(batch.GetBytes()); !reader.IsEmpty();) {
    GuestEvent event;
    ByteSpan data;
    if (const size_t count = ReadCompletions(reader, set_.completions_); count > 0) {
      hypervisor_->DeliverCompletions(std::span(set_.completions_).first(count), now);
      continue;
    }
    CUTOVER_CHECK(ReadGuestEvent(reader, event, data));
    if (event.caller.kind == Caller::Kind::kApi) {
      sessions_.OnCompletion(event, data);
    } else {
      hypervisor_->DeliverSignal(event.caller.cookie, now);
    }
  }
  if (!domain_.GetEvents().IsEmpty()) return;
  batch.ConsumeAndShrink(batch.GetSize());
  domain_.GetEvents() = std::move(batch);
}

}  // namespace cutover
