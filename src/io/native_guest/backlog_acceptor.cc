#include "native_guest/backlog_acceptor.h"

#include "channel/router.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

constexpr size_t kMaxCachedNameCount = ConnectionBacklog::kMaxSize;
constexpr Duration kRetryInterval = 20ms;

static_assert(sizeof(abi_connection::name) == kMaxNameBytes + 1);

}  // namespace

BacklogAcceptor::BacklogAcceptor(Domain& domain, DomainOwner& owner)
    : domain_(domain),
      owner_(owner),
      notify_timer_(domain.GetEndpoint().GetContext().timers, [this] { NotifyListeners(); }) {}

CallResult BacklogAcceptor::Accept(PortNumber listener, abi_connection& output) {
  if (const Connection* next = domain_.GetPorts().GetBacklog().FindNext(listener)) {
    const auto name = names_.find(next->remote);
    if (name == names_.end()) {
      StartLookup(next->remote);
      return {ResultCode::kWouldBlock};
    }
    output = {.remote = static_cast<uint64_t>(next->remote), .remote_port = next->remote_port};
    name->second.copy(output.name, kMaxNameBytes);
  }
  const CallResult port = domain_.Accept(listener);
  output.port = port.value;
  return port;
}

void BacklogAcceptor::StartLookup(VmId vm) {
  if (lookup_ != nullptr || notify_timer_.IsActive()) return;
  if (names_.size() >= kMaxCachedNameCount) names_.clear();
  VmDirectory& directory = domain_.GetEndpoint().GetRouter().GetRoutes().GetDirectory();
  lookup_ = directory.LookUpVm(vm, [this, vm](const absl::StatusOr<VmView>& view) {
    const RequestHandle finished = std::exchange(lookup_, nullptr);
    // A destroyed VM's name may be another's by now.
    if (view.ok()) names_[vm] = view->IsGone() ? "" : view->record.spec().name();
    notify_timer_.StartAfter(view.ok() ? Duration::zero() : kRetryInterval);
  });
}

void BacklogAcceptor::NotifyListeners() {
  // A sealed copy must not change, and may yet resume.
  if (!domain_.GetEndpoint().IsOpen()) return notify_timer_.StartAfter(kRetryInterval);
  domain_.GetPorts().NotifyListeners();
  owner_.Wake();
}

}  // namespace cutover
