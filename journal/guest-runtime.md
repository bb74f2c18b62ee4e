# Mappings, random bytes and large images

A program that links OpenSSL needs anonymous `mmap` and `getrandom`, and has 4.4 MB of segments, where one request held 4,000 KiB.

## Mappings

The SDK allocates them from the top of guest memory, with a bitmap in its last pages, so they migrate and the host knows nothing of them. Free pages are zero, which also keeps them out of a copy.
`malloc` is told to stay on the heap: with allocation from the top, `mremap` could seldom grow a block in place.

Protections are not enforced, since they would be state of the runner that has to migrate. So `mprotect` refuses to remove an access, instead of reporting a protection that does not exist.

## Random bytes

| option | why not |
| --- | --- |
| A generator in the guest, seeded on each host | A move between its check and its output repeats bytes |
| `RDRAND` | A fleet may lack or hide it |
| **The host's `getrandom`, into the control page** | |

The kernel cannot store to a write-protected page, hence the buffer. It does not migrate, so a copy during which the host changed is repeated.
The first test passed without that check: its guest dirtied 512 KiB, and each pause found it in a write fault.

The runner of 0.6.0 traps the call, so new images have version 2 of the ABI. At first only the destination knew that, and dry runs said that such guests fitted on old hosts. The version is now a bit of the processor features, which the planners of both releases compare.

## Images

Raising the limit on a request would let any client make a host buffer 256 MiB. `UploadImage` takes parts of 4,000 KiB on the control thread, and charges each to the memory account. A thread of its own copies the image into guest memory, since the runners' thread also serves arriving guests.
Clients read the program headers, so they omit symbols and refuse a larger image before they send anything.
