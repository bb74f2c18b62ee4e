#include "native_guest/linux_platform.h"

#include <fmt/core.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "base/guest_abi_feature.h"
#include "memory/thread_start.h"
#include "native_guest/image_limits.h"
#include "native_guest/image_loader.h"
#include "native_guest/native_hypervisor.h"
#include "native_guest/processor_features.h"
#include "native_guest/protecting_transport.h"
#include "native_guest/runner_process.h"
#include "native_guest/shared_memory.h"

namespace cutover {

absl::Status CheckNativeGuestSupport() {
  const auto reclaim_thread =
      std::make_shared<LoopThread>("runner-reclaim", ThreadPriority::kNormal);
  const FileDescriptor doorbell(eventfd(0, EFD_CLOEXEC));
  const auto memory = SharedMemory::Create(kPageSize, reclaim_thread);
  const auto control = SharedMemory::Create(sizeof(abi_control), reclaim_thread);
  CUTOVER_RETURN_IF_ERROR(memory.status());
  CUTOVER_RETURN_IF_ERROR(control.status());
  auto& parameters = *reinterpret_cast<abi_control*>((*control)->GetData());
  parameters.memory_bytes = parameters.text_bytes = kPageSize;
  parameters.text_address = ABI_MEMORY_ADDRESS;
  parameters.daemon_pid = getpid();
  return RunnerProcess::Spawn(
             {doorbell.Get(), (*memory)->GetDescriptor(), (*control)->GetDescriptor()},
             reclaim_thread)
      .status();
}

LinuxPlatform::LinuxPlatform(EventLoop& loop, NameResolver resolve_name,
                             std::shared_ptr<HostMemoryAccount> account, MemoryReserve* reserve,
                             std::span<const std::string> hidden_features)
    : processor_features_(ReadProcessorFeatures()),
      new_guest_features_(ReadProcessorFeatures(hidden_features)),
      mailbox_(loop),
      context_{loop, std::move(resolve_name)},
      allocator_(std::move(account), reserve, context_.reclaim_thread) {
  // If the daemon's parent ignored this signal, the kernel would reap runners and reuse their ids.
  std::signal(SIGCHLD, SIG_DFL);
}

// A task that is posted to a thread that cannot be created would wait without bound.
absl::Status LinuxPlatform::StartThreads() {
  absl::Status status = StartThreadWithinLimits(context_.runner_thread);
  if (status.ok()) status = StartThreadWithinLimits(*context_.reclaim_thread);
  if (status.ok()) return status;
  return absl::ResourceExhaustedError("cannot create the threads for native guests: " +
                                      std::string(status.message()));
}

void LinuxPlatform::StartLoading(v1::VmSpec spec, std::string file,
                                 std::vector<std::string> arguments, ImageCallback done) {
  LoopThread& thread = file.size() > kMaxImagePartBytes ? image_thread_ : context_.runner_thread;
  absl::Status status = StartThreads();
  if (status.ok()) status = StartThreadWithinLimits(thread);
  if (!status.ok()) {
    return mailbox_.Post([done = std::move(done), status] { done(status); });
  }
  const absl::StatusOr<std::shared_ptr<SharedMemory>> memory =
      allocator_.Allocate(spec.memory_bytes());
  auto load = [this, memory, spec = std::move(spec), file = std::move(file),
               arguments = std::move(arguments)]() -> absl::StatusOr<LoadedImage> {
    if (!memory.ok()) return memory.status();
    absl::StatusOr<v1::NativeImage> image = LoadImage(AsBytes(file), arguments, **memory);
    if (!image.ok()) return image.status();
    image->set_processor_features(new_guest_features_ &
                                  ~(image->abi_version() == 1 ? kGuestAbi2Feature : 0));
    LoadedImage loaded{spec, *memory};
    *loaded.spec.mutable_native() = *std::move(image);
    return loaded;
  };
  thread.Post([this, load = std::move(load), done = std::move(done)] {
    mailbox_.Post([done, loaded = load()] { done(loaded); });
  });
}

absl::StatusOr<std::shared_ptr<GuestMemory>> LinuxPlatform::AllocateMemory(const v1::VmSpec& spec) {
  CUTOVER_RETURN_IF_ERROR(ValidateImage(spec.native(), spec.memory_bytes()));
  if (const uint64_t missing = spec.native().processor_features() & ~processor_features_) {
    return absl::FailedPreconditionError(
        fmt::format("{} started on a processor with features that this host lacks: {}", spec.name(),
                    FormatProcessorFeatures(missing)));
  }
  CUTOVER_RETURN_IF_ERROR(StartThreads());
  // A destination reports no phase of a migration until the handoff.
  allocator_.PostponeRefill();
  return allocator_.Allocate(spec.memory_bytes());
}

std::unique_ptr<Hypervisor> LinuxPlatform::CreateHypervisor(const HypervisorContext& context) {
  return CreateNativeHypervisor(context_, context);
}

std::unique_ptr<PageTransport> LinuxPlatform::WrapPageTransport(PageTransport& transport) {
  return CreateProtectingTransport(context_.loop, transport);
}

}  // namespace cutover
