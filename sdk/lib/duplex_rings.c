// A slot is followed by its number, which starts at 1. The two are written in one ascending copy,
// so a receiver that finds the number finds the whole slot (journal/one-round-trip-rings.md).

#include <string.h>

#include "machine.h"
#include "queues.h"

// With larger batches, the two ends would take turns instead of working at the same time.
#define MAX_UNFLUSHED_COUNT 8

_Static_assert(CUTOVER_MAX_DUPLEX_SLOT_BYTES + sizeof(uint64_t) <= ABI_MAX_ORDERED_BYTES,
               "a slot and its number must be copied in order");

// The index of the number in a slot's words.
static uint32_t count_payload_words(const cutover_duplex_ring* ring) {
  return (ring->slot_bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

static uint32_t count_slots(const cutover_duplex_ring* ring) {
  return CUTOVER_PAGE_SIZE / sizeof(uint64_t) / (count_payload_words(ring) + 1);
}

static uint32_t get_word_index(const cutover_duplex_ring* ring, uint64_t slot_index) {
  return slot_index % count_slots(ring) * (count_payload_words(ring) + 1);
}

cutover_result cutover_init_duplex_ring(cutover_duplex_ring* ring, const void* own_page,
                                        cutover_mapping peer_page, uint32_t slot_bytes,
                                        cutover_port port) {
  if (slot_bytes > CUTOVER_MAX_DUPLEX_SLOT_BYTES) return CUTOVER_OUT_OF_BOUNDS;
  *ring = (cutover_duplex_ring){
      .own_page = own_page, .peer_page = peer_page, .port = port, .slot_bytes = slot_bytes};
  return CUTOVER_OK;
}

// Each slot that has arrived shows that the peer has taken one, so its page has room.
bool cutover_send_slot(cutover_duplex_ring* ring, const void* slot) {
  if (ring->sent_count == ring->received_count + count_slots(ring)) return false;
  const uint32_t word_count = count_payload_words(ring);
  const uint32_t word_index = get_word_index(ring, ring->sent_count);
  uint64_t words[ABI_MAX_ORDERED_BYTES / sizeof(uint64_t)];
  words[ring->slot_bytes / sizeof(*words)] = 0;
  memcpy(words, slot, ring->slot_bytes);
  words[word_count] = ++ring->sent_count;
  cutover_wait_until_unblocked(ring->peer_page.remote);
  cutover_write_grant(ring->peer_page, word_index * sizeof(*words), words,
                      (word_count + 1) * sizeof(*words), NULL);
  if (++ring->unflushed_count == MAX_UNFLUSHED_COUNT) cutover_flush_slots(ring);
  return true;
}

void cutover_flush_slots(cutover_duplex_ring* ring) {
  if (ring->unflushed_count == 0) return;
  ring->unflushed_count = 0;
  cutover_submit_unordered_notify(ring->port);
}

bool cutover_receive_slot(cutover_duplex_ring* ring, void* slot) {
  const uint64_t* words = ring->own_page + get_word_index(ring, ring->received_count);
  if (LOAD(words[count_payload_words(ring)]) != ring->received_count + 1) return false;
  memcpy(slot, words, ring->slot_bytes);
  ++ring->received_count;
  return true;
}
