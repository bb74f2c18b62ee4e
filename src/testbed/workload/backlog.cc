#include "workload/backlog.h"

namespace cutover {

void EnqueueEnd(Guest& guest, uint32_t end) {
  if (guest.LoadBacklog(end).Has(Backlog::kIsQueued)) return;
  guest.ModifyBacklog(end, [](Backlog& backlog) { backlog.flags |= Backlog::kIsQueued; });
  GuestRegisters& registers = guest.registers;
  if (registers.queue_length++ == 0) {
    registers.queue_head = end;
  } else {
    guest.ModifyBacklog(registers.queue_tail, [&](Backlog& backlog) { backlog.next = end; });
  }
  registers.queue_tail = end;
}

uint32_t DequeueEnd(Guest& guest) {
  GuestRegisters& registers = guest.registers;
  const uint32_t end = registers.queue_head;
  --registers.queue_length;
  guest.ModifyBacklog(end, [&](Backlog& backlog) {
    registers.queue_head = backlog.next;
    backlog.flags &= ~Backlog::kIsQueued;
  });
  return end;
}

void RequestRetries(Guest& guest) {
  guest.registers.retry_count = guest.registers.queue_length;
  if (guest.registers.retry_count > 0) guest.vcpu.SetTimer(guest.vcpu.GetTime());
}

}  // namespace cutover
