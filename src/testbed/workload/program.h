#pragma once

#include "workload/guest.h"

// The program of every guest and backend: one function for each callback of a GuestProgram.

namespace cutover {

void HandleTimer(Guest& guest);
void HandleInterrupt(Guest& guest);
void HandleCompletions(Guest& guest, std::span<const Completion> completions);
void HandleWritable(Guest& guest);
void HandleSignal(Guest& guest, Cookie value);

}  // namespace cutover
