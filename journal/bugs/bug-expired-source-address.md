# Channels stalled for good when a host's temporary address expired

- **Found by** an independent, model-run test of the clients.
- **Symptom.** With `listen.peer = "[::]:7400"` and IPv6 privacy extensions, or a floating address, notifications between two `ready` hosts waited
  without limit.
- **Cause.** A wildcard socket sends from an address of the kernel's choice, and the accepting host kept that address for the session's lifetime.
- **Fix.** Once the handshake has authenticated the client, the session sends to the address that the client advertises. Following the source of its
  packets was rejected, since an idle client sends none.
- **Cost.** A host that advertises a name costs its peer one look-up for each session.
- **Test.** `test_channels_outlive_the_source_address_of_their_handshake` in `tests/e2e/test_host_addresses.py`.
