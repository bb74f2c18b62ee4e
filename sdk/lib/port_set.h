// A set of port numbers. No operation reads more than 35 words, however many ports exist.
#pragma once

#include <stdint.h>

#define PORT_WORD_COUNT (131072 / 64)
#define PORT_SUMMARY_WORD_COUNT (PORT_WORD_COUNT / 64)

struct port_set {
  uint32_t count;
  uint32_t last_taken_port;
  // A bit for each word that is not 0.
  uint64_t summary[PORT_SUMMARY_WORD_COUNT];
  uint64_t words[PORT_WORD_COUNT];
};

static inline void insert_port(struct port_set* set, uint32_t port) {
  const uint64_t mask = 1UL << port % 64;
  set->count += (set->words[port / 64] & mask) == 0;
  set->words[port / 64] |= mask;
  set->summary[port / 4096] |= 1UL << port / 64 % 64;
}

static inline void erase_port(struct port_set* set, uint32_t port) {
  const uint64_t mask = 1UL << port % 64;
  set->count -= (set->words[port / 64] & mask) != 0;
  set->words[port / 64] &= ~mask;
  if (set->words[port / 64] == 0) set->summary[port / 4096] &= ~(1UL << port / 64 % 64);
}

// Returns 0 if the set is empty. Round-robin, so that a busy port cannot starve a higher one.
static inline uint32_t take_port(struct port_set* set) {
  if (set->count == 0) return 0;
  uint32_t index = set->last_taken_port / 64;
  uint64_t word = set->words[index] & (~1UL << set->last_taken_port % 64);
  if (word == 0) {
    uint32_t summary_index = index / 64;
    uint64_t summary = set->summary[summary_index] & (~1UL << index % 64);
    while (summary == 0) {
      summary_index = (summary_index + 1) % PORT_SUMMARY_WORD_COUNT;
      summary = set->summary[summary_index];
    }
    index = summary_index * 64 + __builtin_ctzl(summary);
    word = set->words[index];
  }
  set->last_taken_port = index * 64 + __builtin_ctzl(word);
  erase_port(set, set->last_taken_port);
  return set->last_taken_port;
}
