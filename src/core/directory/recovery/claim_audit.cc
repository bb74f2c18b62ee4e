#include "directory/recovery/claim_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "directory/recovery/bulk_claim.h"

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 10s;

}  // namespace

ClaimAudit::ClaimAudit(StoreClient& client, StoreVmDirectory& vms, ReportSource& source,
                       HostRef self, std::function<void(const absl::Status&)> on_duplicate)
    : client_(client),
      vms_(vms),
      source_(source),
      self_(std::move(self)),
      on_duplicate_(std::move(on_duplicate)),
      checked_generation_(client.GetStore().GetAttachment().generation),
      timer_(client.GetTimers(), [this] { CheckNextVm(); }),
      attachment_watch_(client.GetStore().WatchAttachment([this] { OnAttachmentChange(); })) {
  timer_.StartAfter(kCheckInterval);
}

void ClaimAudit::OnAttachmentChange() {
  const Generation generation = client_.GetStore().GetAttachment().generation;
  if (!generation.is_open) scan_ = nullptr;
  if (!generation.is_open || std::exchange(checked_generation_, generation) == generation) return;
  scan_ = ListUnclaimedVms(client_, source_, self_, [this](std::vector<VmId> vms) {
    pending_vms_ = std::move(vms);
    CheckPendingVms();
  });
}

void ClaimAudit::CheckPendingVms() {
  while (checks_.size() < kMaxConcurrentClaims && !pending_vms_.empty()) {
    const VmId vm = pending_vms_.back();
    pending_vms_.pop_back();
    CheckVm(vm);
  }
}

void ClaimAudit::CheckNextVm() {
  timer_.StartAfter(kCheckInterval);
  std::vector<VmId> vms = source_.ListCopies();
  if (vms.empty() || !client_.GetStore().GetAttachment().generation.is_open) return;
  std::ranges::sort(vms);
  const auto next = std::ranges::upper_bound(vms, last_checked_vm_);
  last_checked_vm_ = next == vms.end() ? vms.front() : *next;
  if (!checks_.contains(last_checked_vm_)) CheckVm(last_checked_vm_);
}

// The plain read keeps the usual case out of the consensus log.
void ClaimAudit::CheckVm(VmId vm) {
  if (!IsRunning(vm)) return;
  checks_[vm] = vms_.LookUpVm(vm, [this, vm](const absl::StatusOr<VmView>& view) {
    const auto finished = checks_.extract(vm);
    if (!IsRunning(vm) ||
        (view.ok() && IsOwner(*view) &&
         view->record.spec().revision() >= source_.GetClaim(vm)->spec.revision())) {
      return CheckPendingVms();
    }
    checks_[vm] = vms_.ApplyLatest(
        [this, vm] {
          return IsRunning(vm) ? *source_.GetClaim(vm)
                               : TransitionRequest{Transition::kNone, {vm, 0}};
        },
        [this, vm](const VmView& result) { OnClaimResult(vm, result); });
  });
}

// The claim has replaced any record that is unclaimed or behind.
void ClaimAudit::OnClaimResult(VmId vm, const VmView& view) {
  const auto finished = checks_.extract(vm);
  if (IsRunning(vm) && view.record.state() != records::VmRecord::DESTROYED && !IsOwner(view)) {
    on_duplicate_(absl::DataLossError(
        fmt::format("VM {} also runs on host {} at epoch {}, so this host drops its copy",
                    view.record.spec().name(), view.record.owner().name(), view.record.epoch())));
    source_.StopDuplicate(vm, view);
  }
  CheckPendingVms();
}

bool ClaimAudit::IsRunning(VmId vm) const {
  const std::optional<TransitionRequest> claim = source_.GetClaim(vm);
  return claim && claim->transition == Transition::kClaimOwnership;
}

bool ClaimAudit::IsOwner(const VmView& view) const {
  return view.HasOwnerClaim() && HostRef::FromProto(view.record.owner()).IsSameIncarnation(self_);
}

}  // namespace cutover
