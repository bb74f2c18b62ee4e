#include "native_guest/grant_window.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "system/system_error.h"

namespace cutover {
namespace {

uint64_t GetWindowAddress(MappingHandle handle) {
  return ABI_WINDOW_ADDRESS + (uint64_t{handle} * kPageSize);
}

std::shared_ptr<SharedMemory> FindSharedMemory(const std::optional<DirectPage>& page) {
  if (!page) return nullptr;
  return std::dynamic_pointer_cast<SharedMemory>(page->granter->GetMemory().GetMemory());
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
                         Domain& domain)
    : context_(context), control_(control), vcpu_(vcpu), domain_(domain) {
  context_.windows.insert(this);
}

GrantWindow::~GrantWindow() {
  FenceMappings();
  context_.windows.erase(this);
}

void GrantWindow::OnProcessStarted() {
  watch_.emplace(context_.loop, vcpu_.GetProcess()->GetListener(), [this] { OnNotification(); });
}

void GrantWindow::Offer(MappingHandle handle) {
  if (handle >= ABI_WINDOW_PAGES) return;
  abi_window_entry& shared = control_.window[handle];
  if (LoadShared(shared.state) != ABI_WINDOW_CLOSED) return;
  const std::optional<DirectPage> page = domain_.FindDirectPage(handle);
  if (FindSharedMemory(page) == nullptr) return;
  shared.page = page->page;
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
    Release(handle);
  }
  if (memory == nullptr) return RefuseCall(readiness.fd, request.id);
  context_.runner_thread.Post(
      [process, memory, id = request.id] { AllowCall(process->GetListener(), id, *memory); });
}

std::shared_ptr<SharedMemory> GrantWindow::ApproveMapping(MappingHandle handle,
                                                          const seccomp_notif& request) {
  StoreShared(control_.window[handle].state, ABI_WINDOW_CLOSED);
  const std::optional<DirectPage> page = domain_.FindDirectPage(handle);
  std::shared_ptr<SharedMemory> memory = FindSharedMemory(page);
  if (memory == nullptr) return nullptr;
  const uint64_t protection = page->is_writable ? PROT_READ | PROT_WRITE : PROT_READ;
  const std::array<uint64_t, 6> expected = {
      GetWindowAddress(handle), kPageSize,      protection,
      MAP_SHARED | MAP_FIXED,   ABI_GRANTER_FD, uint64_t{page->page} * kPageSize};
  if (!std::ranges::equal(request.data.args, expected)) return nullptr;
  entries_[handle] = *page;
  StoreShared(control_.window[handle].state, ABI_WINDOW_MAPPED);
  return memory;
}

// The runner is in this system call, so no approved mmap is still to be executed.
void GrantWindow::Release(MappingHandle handle) {
  const auto entry = entries_.find(handle);
  if (entry == entries_.end()) return;
  Fence(handle, entry->second);
  if (vcpu_.GetProcess()->RegisterPage(GetWindowAddress(handle)) == EINVAL) entries_.erase(entry);
}

void GrantWindow::FenceMappings() {
  for (GrantWindow* window : context_.windows) {
    for (auto& [handle, entry] : window->entries_) {
      if (window == this || entry.granter == &domain_) window->Fence(handle, entry);
    }
  }
}

// If the approved mmap has not been executed, there is nothing to protect yet. The SDK checks the
// state after that call, and so makes no store.
void GrantWindow::Fence(MappingHandle handle, DirectPage& entry) {
  Domain* granter = std::exchange(entry.granter, nullptr);
  if (granter == nullptr) return;
  StoreShared(control_.window[handle].state, ABI_WINDOW_CLOSED);
  if (!entry.is_writable) return;
  const RunnerProcess& process = *vcpu_.GetProcess();
  const uint64_t address = GetWindowAddress(handle);
  const int registration_error = process.RegisterPage(address);
  const int error = process.WriteProtect(address, kPageSize);
  const bool is_unmapped =
      error == ENOENT && (registration_error == 0 || registration_error == EINVAL);
  if (error != 0 && error != ESRCH && !is_unmapped) {
    vcpu_.Crash(std::string(MakeSystemError("fence its mapping of a grant", error).message()));
  }
  granter->GetMemory().MapDirectly(entry.page);
}

}  // namespace cutover
