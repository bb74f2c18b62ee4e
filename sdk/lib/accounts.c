#include "accounts.h"

// Half of a stream's send log, so that the daemon need not hold up the queue for one slow peer.
#define MAX_UNFINISHED_BYTES (512U << 10)
#define MAX_ACCOUNT_COUNT 8192
#define BUCKET_COUNT 2048

struct account {
  cutover_vm remote;
  uint32_t size_bytes;
  // In its bucket, or in the free list.
  account_index next;
};

// Index 0 is unused, and a rebind may exceed MAX_ACCOUNT_COUNT by one.
static struct account accounts[MAX_ACCOUNT_COUNT + 2];
static account_index buckets[BUCKET_COUNT];
static account_index first_free_index;
static uint32_t account_count;

// Returns the link to the account of `remote`, or else the last link of its bucket, which is 0.
static account_index* find_link(cutover_vm remote) {
  account_index* link = &buckets[remote % BUCKET_COUNT];
  while (*link != 0 && accounts[*link].remote != remote) link = &accounts[*link].next;
  return link;
}

bool cutover_has_account(cutover_vm remote) { return *find_link(remote) != 0; }

uint32_t cutover_get_call_capacity(cutover_vm remote) {
  const account_index index = *find_link(remote);
  if (index == 0) return account_count < MAX_ACCOUNT_COUNT ? MAX_UNFINISHED_BYTES : 0;
  const uint32_t size_bytes = accounts[index].size_bytes;
  return size_bytes < MAX_UNFINISHED_BYTES ? MAX_UNFINISHED_BYTES - size_bytes : 0;
}

account_index cutover_charge_account(cutover_vm remote, uint32_t size_bytes) {
  account_index* link = find_link(remote);
  if (*link == 0) {
    ++account_count;
    const account_index index = first_free_index != 0 ? first_free_index : account_count;
    first_free_index = accounts[first_free_index].next;
    accounts[index] = (struct account){.remote = remote};
    *link = index;
  }
  accounts[*link].size_bytes += size_bytes;
  return *link;
}

void cutover_refund_account(account_index index, uint32_t size_bytes) {
  if (index == 0) return;
  struct account* account = &accounts[index];
  account->size_bytes -= size_bytes;
  if (account->size_bytes > 0) return;
  *find_link(account->remote) = account->next;
  account->next = first_free_index;
  first_free_index = index;
  --account_count;
}
