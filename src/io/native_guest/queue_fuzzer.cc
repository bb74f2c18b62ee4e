#include "base/check.h"
#include "native_guest/byte_ring.h"
#include "native_guest/guest_queues.h"

namespace cutover {
namespace {

// What a guest stores between two slices. `byte_count` bytes of its call queue follow.
struct GuestStep {
  uint32_t call_tail;
  uint32_t event_head;
  uint16_t offset;
  uint16_t byte_count;
};

void RunSlice(GuestQueues& queues) {
  QueuedCall call;
  for (int count = 0; count < 128 && queues.PeekCall(call).value_or(false); ++count) {
    CUTOVER_CHECK(abi_is_call(call.message.kind) != 0 &&
                  call.message.payload_bytes <= ABI_PAGE_SIZE);
    queues.PushEvent(call.message, call.GetPayload());
    queues.PopCall(call);
  }
  queues.Publish();
}

void RunSteps(ByteReader reader) {
  static std::array<abi_queue, 4> shared;
  shared[0] = shared[1] = {};
  GuestQueues queues(shared[0], shared[1]);
  GuestStep step{};
  ByteSpan bytes;
  while (reader.Read(step) && reader.ReadBytes(step.byte_count, bytes)) {
    WriteRing(shared[0].bytes, shared[0].head + step.offset, bytes);
    shared[0].tail += step.call_tail;
    shared[1].head += step.event_head;
    RunSlice(queues);
  }
  // No guest may make its own state unacceptable to a destination, and so hold up a drain.
  wire::NativeState state;
  queues.Export(state);
  CUTOVER_CHECK(GuestQueues(shared[2], shared[3]).Import(state));
}

}  // namespace
}  // namespace cutover

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cutover::RunSteps(cutover::ByteReader({data, size}));
  return 0;
}
