#pragma once

#include <string>
#include <vector>

#include "event_loop/mailbox.h"
#include "native_guest/native_context.h"
#include "native_guest/shared_memory_allocator.h"
#include "vm/hypervisor.h"

namespace cutover {

// Starts a runner with no guest, to learn whether this processor, kernel and sandbox allow one.
absl::Status CheckNativeGuestSupport();

// Runs native guests as Linux processes. It belongs to the thread of `loop`, and must outlive the
// host. Runners use the cores that the constructing thread has.
class LinuxPlatform final : public NativePlatform {
 public:
  LinuxPlatform(EventLoop& loop, NameResolver resolve_name,
                std::shared_ptr<HostMemoryAccount> account = std::make_shared<HostMemoryAccount>(),
                MemoryReserve* reserve = nullptr,
                std::span<const std::string> hidden_features = {});

  void StartLoading(v1::VmSpec spec, std::string file, std::vector<std::string> arguments,
                    ImageCallback done) override;
  void ObserveTraces(TraceObserver observer) override {
    context_.trace_observer = std::move(observer);
  }
  absl::StatusOr<std::shared_ptr<GuestMemory>> AllocateMemory(const v1::VmSpec& spec) override;
  std::unique_ptr<Hypervisor> CreateHypervisor(const HypervisorContext& context) override;
  std::unique_ptr<PageTransport> WrapPageTransport(PageTransport& transport) override;

 private:
  absl::Status StartThreads();

  uint64_t processor_features_;
  uint64_t new_guest_features_;
  Mailbox mailbox_;
  NativeContext context_;
  SharedMemoryAllocator allocator_;
  // Loads large images, which would delay the runners of arriving guests.
  LoopThread image_thread_{"images", ThreadPriority::kNormal};
};

}  // namespace cutover
