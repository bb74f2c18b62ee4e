#include "block_channel.h"

#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

// More than the calls of any step, or of one response, need.
#define STEP_BYTES (2 * BLOCK_BYTES)

typedef enum { ACCEPTED, MAPPING_OFFER, MAPPING_PAGES, SERVING, CLOSING } channel_state;

struct block_channel {
  channel_state state;
  cutover_port port;
  uint32_t remote_port;
  block_disk* disk;
  // The one call whose output is in this struct. The channel runs only once that has ended.
  cutover_request request;
  cutover_duplex_ring ring;
  block_offer offer;
  cutover_mapping offer_page;
  uint32_t mapped_count;
  int64_t revoke_time;
  // In these three, the ring page precedes the data pages. A handle or reference of 0 is unused.
  block_page* own_pages;
  uint32_t own_refs[1 + BLOCK_MAX_DEPTH];
  cutover_mapping peer_pages[1 + BLOCK_MAX_DEPTH];
};

block_channel* create_channel(const cutover_connection* connection, block_disk* disk) {
  block_channel* channel = malloc(sizeof(*channel));
  if (channel == NULL) return NULL;
  *channel = (block_channel){.port = connection->port,
                             .remote_port = connection->remote_port,
                             .disk = disk,
                             .request = {.is_done = true}};
  return channel;
}

void disconnect_channel(block_channel* channel) { channel->state = CLOSING; }

static bool has_capacity(const block_channel* channel) {
  return cutover_get_call_capacity(channel->port.remote) >= STEP_BYTES;
}

static size_t get_page_count(const block_channel* channel) {
  return 1 + (size_t)channel->offer.depth;
}

static void unmap_page(cutover_mapping* mapping) {
  if (mapping->handle != 0) cutover_unmap_grant(*mapping, NULL);
  mapping->handle = 0;
}

static bool grant_own_pages(block_channel* channel) {
  void* pages = mmap(NULL, get_page_count(channel) * BLOCK_BYTES, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) return false;
  channel->own_pages = pages;
  block_setup setup = {0};
  for (size_t index = 0; index < get_page_count(channel); ++index) {
    if (cutover_grant_page(channel->port.remote, channel->own_pages[index], true,
                           &channel->own_refs[index]) != CUTOVER_OK) {
      return false;
    }
    *(index == 0 ? &setup.ring_ref : &setup.data_refs[index - 1]) = channel->own_refs[index];
  }
  cutover_init_duplex_ring(&channel->ring, pages, channel->peer_pages[0], sizeof(block_request),
                           channel->port);
  cutover_write_grant(channel->peer_pages[1], 0, &setup, sizeof(setup), NULL);
  cutover_notify_port(channel->port, NULL);
  return true;
}

// Returns false if the offer is invalid, the peer is gone, or memory is exhausted.
static bool continue_setup(block_channel* channel) {
  if (channel->request.result != CUTOVER_OK) return false;
  const cutover_vm peer = channel->port.remote;
  if (channel->state == ACCEPTED) {
    channel->state = MAPPING_OFFER;
    cutover_map_grant(peer, BLOCK_OFFER_PAGE_REF, &channel->offer_page, &channel->request);
  } else if (channel->state == MAPPING_OFFER) {
    channel->state = MAPPING_PAGES;
    cutover_read_grant(channel->offer_page, channel->remote_port * sizeof(block_offer),
                       &channel->offer, sizeof(block_offer), &channel->request);
  } else if (channel->offer.depth == 0 || channel->offer.depth > BLOCK_MAX_DEPTH) {
    return false;
  } else if (channel->mapped_count < get_page_count(channel)) {
    unmap_page(&channel->offer_page);
    const uint32_t index = channel->mapped_count++;
    cutover_map_grant(peer, channel->offer.first_ref + index, &channel->peer_pages[index],
                      &channel->request);
  } else {
    channel->state = SERVING;
    return grant_own_pages(channel);
  }
  return true;
}

// Calls to one VM take effect in order, so the response cannot overtake the block.
static bool execute_request(block_channel* channel, block_request request) {
  if (request.page_index >= channel->offer.depth) return false;
  const size_t page_index = 1 + request.page_index;
  if (request.is_write) {
    return write_disk(channel->disk, request.block, channel->own_pages[page_index]);
  }
  block_page bytes;
  return read_disk(channel->disk, request.block, bytes) &&
         cutover_write_grant(channel->peer_pages[page_index], 0, bytes, BLOCK_BYTES, NULL) ==
             CUTOVER_OK;
}

// At most `depth` requests precede a notification, so the limit delays only a misbehaving peer.
static channel_status serve_requests(block_channel* channel) {
  block_request request;
  for (uint32_t count = 0; count < channel->offer.depth && has_capacity(channel) &&
                           cutover_receive_slot(&channel->ring, &request);
       ++count) {
    request.is_failed = !execute_request(channel, request);
    cutover_send_slot(&channel->ring, &request);
  }
  const channel_status status = has_capacity(channel) ? CHANNEL_IDLE : CHANNEL_BLOCKED;
  cutover_flush_slots(&channel->ring);
  return status;
}

// A page may be reused only once its grant is revoked, which fails while the peer maps it.
static channel_status free_channel(block_channel* channel) {
  if (cutover_get_time() < channel->revoke_time) return CHANNEL_BLOCKED;
  channel->revoke_time = cutover_get_time() + CHANNEL_RETRY_NS;
  unmap_page(&channel->offer_page);
  for (size_t index = 0; index <= BLOCK_MAX_DEPTH; ++index) unmap_page(&channel->peer_pages[index]);
  for (size_t index = 0; index <= BLOCK_MAX_DEPTH; ++index) {
    uint32_t* ref = &channel->own_refs[index];
    if (*ref != 0 && cutover_revoke_grant(*ref) != CUTOVER_OK) return CHANNEL_BLOCKED;
    *ref = 0;
  }
  if (channel->own_pages != NULL) munmap(channel->own_pages, get_page_count(channel) * BLOCK_BYTES);
  cutover_close_port(channel->port, NULL);
  release_disk(channel->disk);
  free(channel);
  return CHANNEL_FREED;
}

channel_status run_channel(block_channel* channel) {
  while (channel->request.is_done && has_capacity(channel)) {
    if (channel->state == SERVING) return serve_requests(channel);
    if (channel->state == CLOSING) return free_channel(channel);
    if (continue_setup(channel)) continue;
    printf("refused port %u: the offer is invalid, or memory is exhausted\n", channel->port.number);
    channel->state = CLOSING;
  }
  return CHANNEL_BLOCKED;
}
