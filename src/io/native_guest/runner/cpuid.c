// Gives a guest the same instruction set extensions on every host.

#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <ucontext.h>

#include "runner.h"

#define CPUID_BYTES 2
#define STRUCTURED_LEAF 7

enum { EAX, EBX, ECX, EDX, OUTPUT_COUNT };

static const struct {
  uint32_t leaf;
  uint32_t subleaf;
  uint32_t output_index;
} words[ABI_CPUID_WORD_COUNT] = {
    [ABI_CPUID_1_ECX] = {1, 0, ECX},
    [ABI_CPUID_7_EBX] = {STRUCTURED_LEAF, 0, EBX},
    [ABI_CPUID_7_ECX] = {STRUCTURED_LEAF, 0, ECX},
    [ABI_CPUID_7_EDX] = {STRUCTURED_LEAF, 0, EDX},
    [ABI_CPUID_7_1_EAX] = {STRUCTURED_LEAF, 1, EAX},
    [ABI_CPUID_EXTENDED_ECX] = {0x80000001, 0, ECX},
};

// Returns true if it has cleared a bit.
static bool read_masked_cpuid(uint32_t leaf, uint32_t subleaf, uint32_t output[OUTPUT_COUNT]) {
  __cpuid_count(leaf, subleaf, output[EAX], output[EBX], output[ECX], output[EDX]);
  uint32_t cleared_bits = 0;
  for (int index = 0; index < ABI_CPUID_WORD_COUNT; ++index) {
    if (words[index].leaf != leaf || (leaf == STRUCTURED_LEAF && words[index].subleaf != subleaf))
      continue;
    cleared_bits |= output[words[index].output_index] & CONTROL->hidden_cpuid_bits[index];
    output[words[index].output_index] &= ~CONTROL->hidden_cpuid_bits[index];
  }
  return cleared_bits != 0;
}

void enable_cpuid_trap(void) {
  for (int index = 0; index < ABI_CPUID_WORD_COUNT; ++index) {
    uint32_t output[OUTPUT_COUNT];
    if (!read_masked_cpuid(words[index].leaf, words[index].subleaf, output)) continue;
    // Where this fails, the daemon hides nothing from a new guest.
    call_kernel(SYS_arch_prctl, ARCH_SET_CPUID, 0, 0, 0);
    return;
  }
}

bool emulate_cpuid(long long* registers) {
  const uint8_t* code = (const uint8_t*)registers[REG_RIP];
  if (registers[REG_RIP] - CONTROL->text_address > CONTROL->text_bytes - CPUID_BYTES ||
      code[0] != 0x0f || code[1] != 0xa2) {
    return false;
  }
  uint32_t output[OUTPUT_COUNT];
  call_kernel(SYS_arch_prctl, ARCH_SET_CPUID, 1, 0, 0);
  read_masked_cpuid(registers[REG_RAX], registers[REG_RCX], output);
  call_kernel(SYS_arch_prctl, ARCH_SET_CPUID, 0, 0, 0);
  registers[REG_RAX] = output[EAX];
  registers[REG_RBX] = output[EBX];
  registers[REG_RCX] = output[ECX];
  registers[REG_RDX] = output[EDX];
  registers[REG_RIP] += CPUID_BYTES;
  return true;
}
