# A host advertised a peer address on which nothing listened

**Found by** an independent, model-run test that was drawn from a public report.

**Symptom.** With `listen.peer` on a migration network and a wildcard `listen.api`, the host was `ready` and no VM could move to it.

**Cause.** The wildcard requires `listen.advertise_host`, which then replaced the address of every listener.

**Fix.** A listener that is bound to one address advertises it, if `listen.advertise_host` is another address of the same machine. An address of no interface still replaces it, since it may be translated.

**Test.** `test_listener_on_another_local_address_advertises_that_address` in `tests/e2e/test_startup_checks.py`.
