// Saves and restores all of the processor's state that a guest can set.

#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <ucontext.h>

#include "runner.h"

#define XSAVE_HEADER_OFFSET 512
#define LEGACY_COMPONENTS 3
#define PKRU_COMPONENT 9
#define COMPONENT_COUNT 20
// The values with which Linux starts a process.
#define INITIAL_CS 0x33
#define INITIAL_PKRU 0x55555554
#define SELECTOR_MASK 0xffff

// The XSAVE components in the `extended` field of abi_registers and of abi_extra_registers.
static const uint8_t vector_components[] = {2, 5, 6, 7};
static const uint8_t extra_components[] = {3, 4, 19};
static const uint16_t component_sizes[COMPONENT_COUNT] = {
    [2] = 256, [3] = 64, [4] = 64, [5] = 64, [6] = 512, [7] = 1024, [PKRU_COMPONENT] = 8,
    [19] = 128};

// The offsets of the components in a signal frame differ between processors. 0 if unsupported.
static uint32_t frame_offsets[COMPONENT_COUNT];

void find_xsave_components(void) {
  uint32_t enabled, size, offset, unused;
  __asm__("xgetbv" : "=a"(enabled), "=d"(unused) : "c"(0));
  for (uint32_t number = 0; number < COMPONENT_COUNT; ++number) {
    if (component_sizes[number] == 0 || (enabled >> number & 1) == 0) continue;
    __cpuid_count(0xd, number, size, offset, unused, unused);
    if (size == component_sizes[number]) frame_offsets[number] = offset;
  }
}

// XSTATE_BV: the components of `frame` that are not in their initial state.
static uint64_t* get_used_components(uint8_t* frame) {
  return (uint64_t*)(frame + XSAVE_HEADER_OFFSET);
}

static bool is_component_used(uint8_t* frame, uint32_t number) {
  return frame_offsets[number] != 0 && (*get_used_components(frame) >> number & 1) != 0;
}

// Returns the bits of those that are in use. The others are saved as zeros, their initial state.
static uint64_t save_components(uint8_t* frame, const uint8_t* numbers, size_t count,
                                uint8_t* output) {
  uint64_t used_components = 0;
  for (; count > 0; --count, output += component_sizes[*numbers++]) {
    if (is_component_used(frame, *numbers)) {
      used_components |= 1UL << *numbers;
      copy_bytes(output, frame + frame_offsets[*numbers], component_sizes[*numbers]);
    } else {
      clear_bytes(output, component_sizes[*numbers]);
    }
  }
  return used_components;
}

static void restore_components(uint8_t* frame, const uint8_t* numbers, size_t count,
                               const uint8_t* input, uint64_t used_components) {
  for (; count > 0; --count, input += component_sizes[*numbers++]) {
    if (frame_offsets[*numbers] == 0) continue;
    const uint64_t bit = 1UL << *numbers;
    *get_used_components(frame) = (*get_used_components(frame) & ~bit) | (used_components & bit);
    copy_bytes(frame + frame_offsets[*numbers], input, component_sizes[*numbers]);
  }
}

static uint32_t read_pkru(uint8_t* frame) {
  if (frame_offsets[PKRU_COMPONENT] == 0) return INITIAL_PKRU;
  if (!is_component_used(frame, PKRU_COMPONENT)) return 0;
  return *(uint32_t*)(frame + frame_offsets[PKRU_COMPONENT]);
}

static void write_pkru(uint8_t* frame, uint32_t value) {
  if (frame_offsets[PKRU_COMPONENT] == 0) return;
  *get_used_components(frame) |= 1UL << PKRU_COMPONENT;
  *(uint32_t*)(frame + frame_offsets[PKRU_COMPONENT]) = value;
}

// A signal handler runs with the guest's data segments.
static void save_segments(struct abi_registers* saved, struct abi_extra_registers* extra) {
  __asm__ volatile("mov %%ds, %0; mov %%es, %1; mov %%fs, %2; mov %%gs, %3"
                   : "=m"(extra->ds), "=m"(extra->es), "=m"(extra->fs), "=m"(extra->gs));
  call_kernel(SYS_arch_prctl, ARCH_GET_FS, (long)&saved->fs_base, 0, 0);
  call_kernel(SYS_arch_prctl, ARCH_GET_GS, (long)&extra->gs_base, 0, 0);
}

// Loading a selector changes its base. arch_prctl clears the selector, and refuses half of the
// bases that the instructions accept.
static void restore_segments(const struct abi_registers* saved,
                             const struct abi_extra_registers* extra) {
  __asm__ volatile("mov %0, %%ds; mov %1, %%es; mov %2, %%fs; mov %3, %%gs"
                   :
                   : "m"(extra->ds), "m"(extra->es), "m"(extra->fs), "m"(extra->gs));
  if (CONTROL->has_fsgsbase != 0) {
    __asm__ volatile("wrfsbase %0; wrgsbase %1" : : "r"(saved->fs_base), "r"(extra->gs_base));
    return;
  }
  if (extra->fs == 0) call_kernel(SYS_arch_prctl, ARCH_SET_FS, saved->fs_base, 0, 0);
  if (extra->gs == 0) call_kernel(SYS_arch_prctl, ARCH_SET_GS, extra->gs_base, 0, 0);
}

void save_registers(ucontext_t* context) {
  struct abi_registers* saved = &CONTROL->registers;
  struct abi_extra_registers* extra = &CONTROL->extra_registers;
  uint8_t* frame = (uint8_t*)context->uc_mcontext.fpregs;
  copy_bytes(saved->general, context->uc_mcontext.gregs, sizeof(saved->general));
  copy_bytes(saved->legacy, frame, sizeof(saved->legacy));
  saved->components =
      (*get_used_components(frame) & LEGACY_COMPONENTS) |
      save_components(frame, vector_components, sizeof(vector_components), saved->extended);
  save_components(frame, extra_components, sizeof(extra_components), extra->extended);
  extra->pkru = read_pkru(frame) ^ INITIAL_PKRU;
  extra->cs = (context->uc_mcontext.gregs[REG_CSGSFS] & SELECTOR_MASK) ^ INITIAL_CS;
  save_segments(saved, extra);
}

void restore_registers(ucontext_t* context) {
  const struct abi_registers* saved = &CONTROL->registers;
  const struct abi_extra_registers* extra = &CONTROL->extra_registers;
  uint8_t* frame = (uint8_t*)context->uc_mcontext.fpregs;
  copy_bytes(context->uc_mcontext.gregs, saved->general, sizeof(saved->general));
  copy_bytes(frame, saved->legacy, sizeof(saved->legacy));
  *get_used_components(frame) =
      (*get_used_components(frame) & ~LEGACY_COMPONENTS) | (saved->components & LEGACY_COMPONENTS);
  restore_components(frame, vector_components, sizeof(vector_components), saved->extended,
                     saved->components);
  restore_components(frame, extra_components, sizeof(extra_components), extra->extended,
                     UINT64_MAX);
  write_pkru(frame, extra->pkru ^ INITIAL_PKRU);
  greg_t* selectors = &context->uc_mcontext.gregs[REG_CSGSFS];
  *selectors = (*selectors & ~SELECTOR_MASK) | ((extra->cs ^ INITIAL_CS) & SELECTOR_MASK);
  restore_segments(saved, extra);
}
