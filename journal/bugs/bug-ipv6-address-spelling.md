# No client could call a host whose IPv6 address had leading zeros

- **Found by** an independent, model-run test of the clients.
- **Symptom.** The host passed its checks and took VMs from a drain, and every TLS client rejected its certificate. The same spelling in
  `directory.endpoints` kept a host from starting.
- **Cause.** The check at the start compares addresses in binary form, and gRPC compares the target's text with the canonical form of the
  certificate's address.
- **Fix.** Each parsed IPv6 address, and each endpoint of the Python client, is spelled in canonical form.
- **Test.** `test_ipv6_address_need_not_be_in_canonical_form` in `tests/e2e/test_host_addresses.py`.
