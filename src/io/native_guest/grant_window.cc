#include "native_guest/grant_window.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace cutover {
namespace {

uint64_t GetWindowAddress(MappingHandle handle) {
  return ABI_WINDOW_ADDRESS + (uint64_t{handle} * kPageSize);
}

uint64_t GetFileOffset(const DirectPage& page) {
  return GetSharedMemory(*page.granter)->GetFileOffset() + (uint64_t{page.page} * kPageSize);
}

void RefuseCall(int listener, uint64_t id) {
  seccomp_notif_resp response{.id = id, .error = -EPERM};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

// Continuing the call is safe, because its arguments are registers of the runner's only thread.
void AllowCall(int listener, uint64_t id, const SharedMemory& memory) {
  seccomp_notif_addfd addition{.id = id,
                               .flags = SECCOMP_ADDFD_FLAG_SETFD,
                               .srcfd = static_cast<uint32_t>(memory.GetDescriptor()),
                               .newfd = ABI_GRANTER_FD};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &addition) < 0) return RefuseCall(listener, id);
  seccomp_notif_resp response{.id = id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

}  // namespace

GrantWindow::GrantWindow(NativeContext& context, abi_control& control, NativeVcpu& vcpu,
                         Domain& domain, HypervisorOwner& owner)
    : context_(context),
      control_(control),
      vcpu_(vcpu),
      domain_(domain),
      owner_(owner),
      watchdog_(
          context.loop.GetTimers(),
          [this] { vcpu_.Crash("it kept a revoked mapping of a granted page"); },
          [this] { DetachRevokedPages(); }),
      fence_timer_(context.loop.GetTimers(), [this] { CheckFence(); }) {
  context_.windows[&domain_] = this;
}

GrantWindow::~GrantWindow() {
  OnProcessEnded();
  RevokeMappings();
  context_.windows.erase(&domain_);
  for (const auto& [domain, window] : context_.windows) {
    for (auto& [handle, entry] : window->entries_) {
      if (entry.page.granter == &domain_) entry.page.granter = nullptr;
    }
  }
}

void GrantWindow::OnProcessEnded() {
  watch_.reset();
  watchdog_.Stop();
  watched_revocation_ = 0;
  while (!entries_.empty()) Release(entries_.begin()->first);
}

std::optional<DirectPage> GrantWindow::FindMappablePage(MappingHandle handle) {
  const std::optional<DirectPage> page = domain_.FindDirectPage(handle);
  if (!page || is_fencing_) return std::nullopt;
  const auto granter = context_.windows.find(page->granter);
  return granter == context_.windows.end() || granter->second->is_fencing_ ? std::nullopt : page;
}

void GrantWindow::OnProcessStarted() {
  watch_.emplace(context_.loop, vcpu_.GetProcess()->GetListener(), [this] { OnNotification(); });
}

void GrantWindow::Offer(MappingHandle handle) {
  if (handle >= ABI_WINDOW_PAGES) return;
  abi_window_entry& shared = control_.window[handle];
  if (LoadShared(shared.state) != ABI_WINDOW_CLOSED) return;
  const std::optional<DirectPage> page = FindMappablePage(handle);
  if (!page) return;
  shared.file_offset = GetFileOffset(*page);
  shared.is_writable = page->is_writable ? 1 : 0;
  StoreShared(shared.state, ABI_WINDOW_OFFERED);
}

bool GrantWindow::Withdraw(MappingHandle handle) {
  if (handle < ABI_WINDOW_PAGES) StoreShared(control_.window[handle].state, ABI_WINDOW_CLOSED);
  return !entries_.contains(handle);
}

void GrantWindow::OnNotification() {
  const std::shared_ptr<RunnerProcess>& process = vcpu_.GetProcess();
  // The watch also fires once the runner has ended, and receiving would then block.
  pollfd readiness{.fd = process->GetListener(), .events = POLLIN};
  poll(&readiness, 1, 0);
  if ((readiness.revents & POLLHUP) != 0) return watch_.reset();
  seccomp_notif request{};
  if ((readiness.revents & POLLIN) == 0 ||
      ioctl(readiness.fd, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) {
    return;
  }
  const uint64_t handle = (request.data.args[0] - ABI_WINDOW_ADDRESS) / kPageSize;
  std::shared_ptr<SharedMemory> memory;
  if (handle < ABI_WINDOW_PAGES && request.data.nr == SYS_mmap) {
    memory = ApproveMapping(handle, request);
  } else if (handle < ABI_WINDOW_PAGES) {
    ReleaseUnmappedPages(handle);
  }
  if (memory == nullptr) return RefuseCall(readiness.fd, request.id);
  context_.runner_thread.Post(
      [process, memory, id = request.id] { AllowCall(process->GetListener(), id, *memory); });
}

std::shared_ptr<SharedMemory> GrantWindow::ApproveMapping(MappingHandle handle,
                                                          const seccomp_notif& request) {
  const auto entry = entries_.find(handle);
  if (entry != entries_.end() && entry->second.revocation != 0) return nullptr;
  StoreShared(control_.window[handle].state, ABI_WINDOW_CLOSED);
  const std::optional<DirectPage> page = FindMappablePage(handle);
  if (!page) return nullptr;
  const uint64_t protection = page->is_writable ? PROT_READ | PROT_WRITE : PROT_READ;
  const std::array<uint64_t, 6> expected = {
      GetWindowAddress(handle), kPageSize,      protection,
      MAP_SHARED | MAP_FIXED,   ABI_GRANTER_FD, GetFileOffset(*page)};
  if (!std::ranges::equal(request.data.args, expected)) return nullptr;
  entries_[handle] = {*page};
  StoreShared(control_.window_limit, entries_.rbegin()->first + 1);
  StoreShared(control_.window[handle].state, ABI_WINDOW_MAPPED);
  return GetSharedMemory(*page->granter);
}

// The runner is in this system call, so no approved mmap is still to be executed.
void GrantWindow::ReleaseUnmappedPages(MappingHandle handle) {
  const RunnerProcess& process = *vcpu_.GetProcess();
  if (entries_.contains(handle) && process.IsPageUnmapped(GetWindowAddress(handle)))
    Release(handle);
  if (watched_revocation_ == 0) return;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto [other_handle, entry] = *next++;
    if (entry.revocation == 0) continue;
    // It was revoked after the handler had passed it, so the handler runs again.
    if (!process.IsPageUnmapped(GetWindowAddress(other_handle))) break;
    Release(other_handle);
  }
  WatchOldestRevocation();
}

void GrantWindow::Release(MappingHandle handle) {
  DirectPage page = entries_.extract(handle).mapped().page;
  StoreShared(control_.window[handle].state, ABI_WINDOW_CLOSED);
  if (is_fencing_) fence_timer_.StartAfter(Duration::zero());
  DetachFromGranter(page);
}

void GrantWindow::DetachFromGranter(DirectPage& page) {
  if (page.granter == nullptr) return;
  if (page.is_writable) page.granter->GetMemory().MapDirectly(page.page);
  GrantWindow& granter = *context_.windows.at(std::exchange(page.granter, nullptr));
  if (granter.is_fencing_) granter.fence_timer_.StartAfter(Duration::zero());
}

// A suspended runner unmaps them before its guest continues, so their granters need not wait for
// that. The watchdog still verifies it.
void GrantWindow::DetachRevokedPages() {
  for (auto& [handle, entry] : entries_) {
    if (entry.revocation != 0) DetachFromGranter(entry.page);
  }
}

void GrantWindow::WatchOldestRevocation() {
  uint64_t oldest = 0;
  for (const auto& [handle, entry] : entries_) {
    if (entry.revocation != 0 && (oldest == 0 || entry.revocation < oldest))
      oldest = entry.revocation;
  }
  if (std::exchange(watched_revocation_, oldest) == oldest) return;
  if (oldest == 0) return watchdog_.Stop();
  watchdog_.Start(*vcpu_.GetProcess());
}

bool GrantWindow::FenceMappings() {
  RevokeMappings();
  is_fencing_ = HasMappings();
  return !is_fencing_;
}

void GrantWindow::RevokeMappings() {
  for (const auto& [domain, window] : context_.windows) {
    bool has_revoked = false;
    for (auto& [handle, entry] : window->entries_) {
      if (entry.revocation != 0 || (window != this && entry.page.granter != &domain_)) continue;
      entry.revocation = window->revocation_count_ + 1;
      StoreShared(window->control_.window[handle].state, ABI_WINDOW_REVOKED);
      has_revoked = true;
    }
    if (!has_revoked) continue;
    ++window->revocation_count_;
    window->vcpu_.GetProcess()->SendSignal(ABI_REVOKE_SIGNAL);
    window->WatchOldestRevocation();
  }
}

bool GrantWindow::HasMappings() const {
  for (const auto& [domain, window] : context_.windows) {
    for (const auto& [handle, entry] : window->entries_) {
      if (window == this || entry.page.granter == &domain_) return true;
    }
  }
  return false;
}

void GrantWindow::CheckFence() {
  if (!is_fencing_ || HasMappings()) return;
  is_fencing_ = false;
  owner_.OnMappingsFenced();
}

}  // namespace cutover
