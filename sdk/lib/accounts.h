// Counts the unfinished calls to each remote VM.
#pragma once

#include "cutover.h"

// The number of a VM's account, which exists while its size is above 0. 0 is no account.
typedef uint16_t account_index;

bool cutover_has_account(cutover_vm remote);

// A call may charge two accounts, if neither is full before the first charge.
account_index cutover_charge_account(cutover_vm remote, uint32_t size_bytes);
void cutover_refund_account(account_index index, uint32_t size_bytes);
