# Open: one host's overhead reached 510 MiB

- **Found by** a model-run benchmark of `fleet-wide-2000`.
- **Cause.** Unknown, as is the host. [Sessions to every host explain at most 160 MiB](../incast.md#open).
- **Not fixed.** No run of that size was tried for it.
- **Test.** None.
