#include "migration/witness_holds.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "directory/records/names.h"

namespace cutover {
namespace {

// A side that is cut off from the directory repeats its hold after the attempt has ended there. So
// an inactive hold keeps its entry until its messages have stopped for this long.
constexpr Duration kInactiveRetention = 5s;

bool HasAttemptEnded(const VmView& view, Epoch epoch) {
  const Epoch recorded_epoch = view.record.attempt_epoch();
  return view.IsGone() || recorded_epoch > epoch ||
         (recorded_epoch == epoch && !view.IsInHandoff());
}

}  // namespace

WitnessHolds::Side* WitnessHolds::Hold::FindSide(const HostRef& host) {
  for (Side& side : sides) {
    if (side.host.IsSameIncarnation(host)) return &side;
  }
  return nullptr;
}

bool WitnessHolds::Hold::IsActive() const {
  return !has_ended_in_directory && !std::ranges::all_of(sides, &Side::is_released);
}

WitnessHolds::WitnessHolds(MigrationContext& context)
    : context_(context), poll_timer_(context.timers, [this] { Poll(); }) {}

void WitnessHolds::OnHold(const HostRef& from, const wire::WitnessHold& message) {
  Hold received{.vm_name = message.vm_name(),
                .sides = {Side{.host = HostRef::FromProto(message.source())},
                          Side{.host = HostRef::FromProto(message.destination())}}};
  if (received.FindSide(from) == nullptr) return;
  const AttemptId id{VmId{message.vm()}, message.epoch()};
  Hold& hold = holds_.try_emplace(id, std::move(received)).first->second;
  hold.last_message_time = context_.timers.Now();
  poll_timer_.StartNoLaterThan(hold.last_message_time + kWitnessHoldInterval);
}

void WitnessHolds::OnRelease(const HostRef& from, const wire::WitnessRelease& message) {
  const auto found = holds_.find({VmId{message.vm()}, message.epoch()});
  Side* const sender = found == holds_.end() ? nullptr : found->second.FindSide(from);
  if (sender == nullptr) return;
  // A destination that has not run the guest has decided nothing for the source.
  const bool is_decided = sender == &found->second.sides.front() || message.has_run();
  for (Side& side : found->second.sides) side.is_released |= is_decided || &side == sender;
}

void WitnessHolds::Poll() {
  const TimePoint now = context_.timers.Now();
  std::erase_if(holds_, [now](const auto& entry) {
    return !entry.second.IsActive() && now - entry.second.last_message_time >= kInactiveRetention;
  });
  for (auto& [id, hold] : holds_) {
    if (std::ranges::all_of(hold.sides, &Side::is_released)) continue;
    for (Side& side : hold.sides) QuerySide(id, side);
    ReadRecord(id, hold);
  }
  if (!holds_.empty()) poll_timer_.StartAfter(kWitnessHoldInterval);
}

void WitnessHolds::QuerySide(AttemptId id, Side& side) {
  if (side.is_released) return;
  wire::Control control;
  control.mutable_witness_hold_query()->set_vm(static_cast<uint64_t>(id.vm));
  control.mutable_witness_hold_query()->set_epoch(id.epoch);
  context_.router.GetLinks().GetLink(side.host).SendControl(control, Urgency::kBatched);
  if (side.fence_read != nullptr) return;
  side.fence_read = context_.directory.ReadFence(side.host, [&side](bool is_fenced) {
    const RequestHandle finished = std::exchange(side.fence_read, nullptr);
    side.is_released |= is_fenced;
  });
}

void WitnessHolds::ReadRecord(AttemptId id, Hold& hold) {
  if (hold.vm_read != nullptr) return;
  hold.vm_read = context_.directory.LookUpVm(id.vm, [id, &hold](const auto& view) {
    const RequestHandle finished = std::exchange(hold.vm_read, nullptr);
    if (view.ok()) hold.has_ended_in_directory = HasAttemptEnded(*view, id.epoch);
  });
}

std::string WitnessHolds::GetWaitReason() const {
  std::set<std::string> handoffs;
  for (const auto& [id, hold] : holds_) {
    if (!hold.IsActive()) continue;
    handoffs.insert(fmt::format("VM {} from {} to {}", hold.vm_name, hold.sides[0].host.name,
                                hold.sides[1].host.name));
  }
  if (handoffs.empty()) return "";
  return fmt::format("the host is a witness of an undecided handoff ({})", JoinNames(handoffs));
}

}  // namespace cutover
