// The runner is the process of one native guest. It has no C library. It shares its address space
// with the guest, so once the guest has run, only the kernel's restrictions on it can be trusted.
#pragma once

#include <stdbool.h>

#include "machine.h"

// Returns `result`, unless it is an error. Then it reports `operation` to the daemon and exits.
long require_success(long result, const char* operation);

// `fault_descriptor` is the userfaultfd with which guest memory is registered.
void install_signal_handlers(int fault_descriptor);

// The first precedes the other two, which copy between a signal frame and the control block.
struct ucontext_t;
void find_xsave_components(void);
void save_registers(struct ucontext_t* context);
void restore_registers(struct ucontext_t* context);

// Returns the descriptor on which the daemon approves or refuses each change to the window.
int install_window_filter(void);
void install_confinement_filter(int fault_descriptor);

// Makes CPUID fault if the processor has a feature that the guest must not see.
void enable_cpuid_trap(void);
// `registers` are a ucontext_t's. Returns false if the faulting instruction is not CPUID.
bool emulate_cpuid(long long* registers);
