# A host advertised a peer address on which nothing listened

**Found by** an independent, model-run test that was drawn from a public report.

**Symptom.** With `listen.peer` on a migration network and a wildcard `listen.api`, the host was `ready` and no VM could move to it.

**Cause.** The wildcard requires `listen.advertise_host`, which then replaced the address of every listener.

**Fix.** If a wildcard has forced `listen.advertise_host`, and that is another address of the machine, `listen.peer` advertises its own. An address of no interface still replaces it, since it may be translated. The first fix did this for every listener, which broke a proxy in front of the API.

**Test.** `test_listener_on_another_local_address_advertises_that_address` in `tests/e2e/test_startup_checks.py`.
